package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/replica"
)

func TestAChangeOfAliasesWaitsForFormat8(t *testing.T) {
	format := replica.Format070
	g := &Server{config: Config{Format: func() replica.Format { return format }}}
	m := &kestrelv1.Mutation{Key: "h/a", Aliases: &kestrelv1.AliasChange{Remove: []string{"h/guti"}}}
	batch := &kestrelv1.BatchRequest{Mutations: []*kestrelv1.Mutation{m}}
	require.ErrorContains(t, g.checkAliases(caller{}, batch, m), "finish-upgrade")
	format = replica.Format080
	require.NoError(t, g.checkAliases(caller{}, batch, m))
}

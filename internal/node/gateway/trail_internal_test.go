package gateway

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/node/trail"
	"example.com/kestrel/internal/wire"
)

func TestTheTrailNamesEachRecordThatComesToAnOperatorUnnamed(t *testing.T) {
	log := &bytes.Buffer{}
	g := &Server{config: Config{Trail: trail.New(slog.New(slog.NewTextHandler(log, nil)), prometheus.NewRegistry())}}
	who := caller{Identity: auth.Identity{Role: auth.RoleOperator, Withdrawn: func() bool { return false }}}
	for _, grant := range []*wire.Grant{{Key: "h/inherited"}, {Key: "h/mate", Bundle: "b", Acquire: 7}, {Key: "h/recalled", Recalled: true}} {
		g.notePushed(who, grant)
		require.Contains(t, log.String(), "receive "+grant.Key)
	}
}

package admin

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/net/route"
)

func TestApplyRefusesAddressesThatCostAGroupItsMajority(t *testing.T) {
	for name, test := range map[string]struct {
		// The sites whose names begin with changed get the port 9, and all nodes listen on one port.
		changed, listening string
		want               error
	}{
		"all wrong":             {"r", ":7401", route.ErrRefused},
		"one region beforehand": {"r1", ":7401", nil},
		"all have moved":        {"r", ":9", nil},
		"nothing gets worse":    {"r", ":8", nil},
	} {
		file := allAnswer().Edited(func(site *topology.Site) bool {
			if strings.HasPrefix(site.Name, test.changed) {
				site.PeerAddr = site.Name + ".test:9"
			}
			return true
		})
		s := &Server{AnswersAt: func(_ context.Context, _, addr string) bool { return strings.HasSuffix(addr, test.listening) }}
		require.ErrorIs(t, s.checkAddresses(t.Context(), foundedAtlas(), file), test.want, name)
	}
}

package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
)

func TestASessionIsToldOfAKeyThatItMayRead(t *testing.T) {
	table := route.NewTable()
	table.SetHome("nyc", 1, 1)
	table.SetHome("bos", 2, 1)
	require.Equal(t, "nyc/-", readableKey(auth.Anyone, "nyc", table))
	for prefixes, want := range map[string]string{
		"":             "nyc/-",
		"*/radios/":    "nyc/radios/",
		"bos/ nyc/a":   "nyc/a",
		"gone/ bos/":   "bos/-",
		"bos":          "bos/-",
		"far/a/":       "far/a/",
		"subscribers.": limits.SpaceHome("subscribers", 0) + "/-",
	} {
		id := auth.Identity{Role: auth.RoleController, Prefixes: strings.Split(prefixes, " ")}
		key := readableKey(id, "nyc", table)
		require.Equal(t, want, key, prefixes)
		_, err := caller{Identity: id}.home(key)
		require.NoError(t, err, prefixes)
	}
}

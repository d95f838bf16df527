package reservation

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEveryKeyParsesBackToItsHostAndAmounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		someHost := rapid.StringMatching(`(a|é|/|%|%2F|%25|,|=|1| ){1,6}`)
		host, other := someHost.Draw(t, "host"), someHost.Draw(t, "other")
		amounts := Amounts(rapid.MapOfN(rapid.StringMatching(`[a-zA-Z_][a0_./-]{0,6}`), rapid.Int64Range(1, MaxAmount), 1, 3).Draw(t, "amounts"))
		prefix, parsed := Parse(Key("nyc", host, rapid.Uint64().Draw(t, "nonce"), amounts))
		require.Equal(t, amounts, parsed)
		require.Equal(t, HostPrefix("nyc", host), prefix)
		require.Equal(t, host == other, prefix == HostPrefix("nyc", other))
	})
}

func TestANameThatAKeyRepeatsIsAddedUp(t *testing.T) {
	_, amounts := Parse("nyc/reserved/web-7/5f3a,cores=3,cores=1")
	require.Equal(t, Amounts{"cores": 4}, amounts)
}

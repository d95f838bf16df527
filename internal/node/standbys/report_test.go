package standbys

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAReportFitsItsMessagesWhateverThePrefixes(t *testing.T) {
	prefixes := func(identity int) (list []string) {
		for i := range 400 {
			list = append(list, fmt.Sprintf("edge-%03d/radios-%d/", i, identity))
		}
		return list
	}
	// One identity has most sessions, and each of the rest its own list.
	identity := func(session int) int { return max(session-3000, 0) }
	var members []*wire.PoolMember
	for i := range 3200 {
		members = append(members, &wire.PoolMember{Prefixes: prefixes(identity(i))})
	}
	total, next := 0, 0
	for part := range reportParts(members) {
		size := (&wire.StandbyMessage{Members: part}).SizeVT()
		require.Less(t, size, 2*reportBytes)
		require.False(t, part[0].SamePrefixes)
		var latest []string
		for _, member := range part {
			if !member.SamePrefixes {
				latest = member.Prefixes
			}
			require.Equal(t, prefixes(identity(next)), latest)
			next++
		}
		total += size
	}
	require.Len(t, members, next)
	require.Less(t, total, 2<<20)
}

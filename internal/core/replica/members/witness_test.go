package members

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// witnessed makes every replica from 10 on a witness. Desired has a digit for each site.
func witnessed(voters, learners []uint64, desired string) Set {
	m := setOf(slices.Concat(voters, learners), nil).Membership
	m.Voters, m.Learners, m.Desired = voters, learners, &wire.DesiredVoters{Sites: strings.Split(desired, "")}
	for _, member := range m.Members {
		member.Witness = member.Replica >= 10
	}
	return New(m)
}

func TestOnlyFiveFullVotersGetAWitness(t *testing.T) {
	for name, test := range map[string]struct {
		voters, learners []uint64
		desired          string
		want             []uint64
	}{
		"it returns":                    {[]uint64{1, 2, 3, 4, 5}, []uint64{16}, "123456", []uint64{1, 2, 3, 4, 5, 16}},
		"it waits for a fifth":          {[]uint64{1, 2, 3, 4}, []uint64{16}, "123456", []uint64{1, 2, 3, 4}},
		"it returns with a fifth":       {[]uint64{1, 2, 3, 4}, []uint64{16, 5}, "123456", []uint64{1, 2, 3, 4, 5, 16}},
		"it takes no full voter's seat": {[]uint64{1, 2, 3, 4, 5, 16}, []uint64{18}, "123478", []uint64{1, 2, 3, 4, 5, 18}},
		"it takes a sixth one's":        {[]uint64{1, 2, 3, 4, 5, 6}, []uint64{17}, "123457", []uint64{1, 2, 3, 4, 5, 17}},
		"a full voter takes its seat":   {[]uint64{1, 2, 3, 4, 5, 16}, []uint64{7}, "123475", []uint64{1, 2, 3, 4, 5, 7}},
		"it leaves a group of five":     {[]uint64{1, 2, 3, 4, 5, 16}, nil, "12346", []uint64{1, 2, 3, 4, 5}},
	} {
		plan := Planner{
			Set: witnessed(test.voters, test.learners, test.desired), Sound: func(uint64, string) bool { return true },
			Promotable: func(uint64) bool { return true }, SameRegion: func(a, b string) bool { return a == b },
		}
		require.ElementsMatch(t, test.want, plan.Moves().Voters, name)
	}
}

func TestAWitnessBacksNothing(t *testing.T) {
	m := witnessed([]uint64{1, 2, 3, 4, 5, 16}, nil, "123456")
	require.Equal(t, []string{"1", "2", "3", "4", "5"}, m.FullSites)
	require.EqualValues(t, 3, m.Backed(func(replica uint64, _ string) uint64 { return replica }))
}

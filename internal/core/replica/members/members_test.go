package members

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// setOf puts replica n at the site that has its last digit.
func setOf(voters, outgoing []uint64) Set {
	m := &wire.Membership{Voters: voters, Outgoing: outgoing}
	for _, replica := range slices.Concat(voters, outgoing) {
		m.Members = append(m.Members, &wire.Member{Replica: replica, Site: fmt.Sprint(replica % 10)})
	}
	return New(m)
}

func among(replicas ...uint64) func(uint64, string) bool {
	return func(replica uint64, _ string) bool { return slices.Contains(replicas, replica) }
}

func TestAJointMembershipNeedsBothMajorities(t *testing.T) {
	m := setOf([]uint64{3, 4, 5}, []uint64{1, 2, 3})
	require.Equal(t, []string{"1", "2", "3", "4", "5"}, m.VoterSites)
	require.False(t, m.Majority(among(1, 2, 3)))
	require.False(t, m.Majority(among(3, 4, 5)))
	require.True(t, m.Majority(among(2, 3, 4)))
}

func TestATwinCountsOnceInEachHalf(t *testing.T) {
	m := setOf([]uint64{1, 2, 13}, []uint64{1, 2, 3})
	require.EqualValues(t, 13, m.Seat("3"))
	require.True(t, m.Majority(among(1, 13)))
	require.False(t, m.Majority(among(3, 13)))

	vote := &raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(uint64(13))}
	require.EqualValues(t, 3, m.Twins.Echo(vote).GetFrom())
	vote.Reject = new(true)
	require.Nil(t, m.Twins.Echo(vote))
	require.Zero(t, setOf([]uint64{1, 2, 4}, []uint64{1, 2, 3}).Twins, "another site takes the seat")
}

// Each voter is absent, proven, unproven, rolled back or empty.
func TestEveryRecoveryQuorumHasAnIntactCopyOfEachCommit(t *testing.T) {
	const absent, proven, unproven, rolledBack, empty, kinds = 0, 1, 2, 3, 4, 5
	var voters []uint64
	for n, cases := 1, kinds; n <= 6; n, cases = n+1, cases*kinds {
		voters = append(voters, uint64(n))
		m, quorums := setOf(voters, nil), 0
		for number := range cases {
			disks, count := map[string]Disk{}, [kinds]int{}
			for _, voter := range voters {
				disks[m.Site(voter)] = [kinds]Disk{
					absent:     {},
					proven:     {Replica: voter, HasState: true, Trust: wire.Trust_PROVEN},
					unproven:   {Replica: 100 + voter, HasState: true, Trust: wire.Trust_UNPROVEN},
					rolledBack: {Replica: 100 + voter, HasState: true, Trust: wire.Trust_UNPROVEN},
					empty:      {Replica: 100 + voter},
				}[number%kinds]
				count[number%kinds]++
				number /= kinds
			}
			enough, _ := m.Enough(func(site string) Disk { return disks[site] })
			if enough && 2*(count[rolledBack]+count[empty]) < n {
				quorums++
				require.Greater(t, count[proven]+count[unproven]+n/2+1, n, "%v", count)
			}
		}
		require.Positive(t, quorums)
	}
}

// Sites 1 and 4 share a region, and each other has its own.
func TestANewcomerReplacesTheVoterOfItsRegionIfAMajorityStaysSound(t *testing.T) {
	m := setOf([]uint64{2, 1, 3}, nil).Membership
	m.Members = append(m.Members, &wire.Member{Replica: 4, Site: "4"})
	m.Learners = []uint64{4}
	m.Desired = &wire.DesiredVoters{Sites: []string{"3", "4", "5"}}
	plan := Planner{
		Set: New(m), Leader: "3", Sound: among(1, 2, 3, 4), Promotable: func(uint64) bool { return true },
		SameRegion: func(a, b string) bool { return a == b || a+b == "14" || a+b == "41" },
	}
	next := plan.Moves()
	require.Equal(t, []uint64{2, 3, 4}, next.Voters)
	require.True(t, plan.Prudent(next))
	plan.Sound = among(1, 3)
	require.False(t, plan.Prudent(next))
}

func TestOneVoterIsBenchedOnlyIfTwoOfFiveAreSilent(t *testing.T) {
	for silent, left := range map[string][]uint64{"2": {1, 2, 3, 4, 5}, "24": {1, 2, 3, 5}} {
		plan := Planner{Set: setOf([]uint64{1, 2, 3, 4, 5}, nil), Silent: func(site string) bool { return strings.Contains(silent, site) }}
		plan.Durable = func(string) bool { return false }
		require.Equal(t, left, plan.Bench().Voters)
	}
}

func TestNoVoterIsBenchedIfEverySurvivorOutlivesAReboot(t *testing.T) {
	for durable, voters := range map[string]int{"135": 5, "1234": 4} {
		plan := Planner{Set: setOf([]uint64{1, 2, 3, 4, 5}, nil), Silent: func(site string) bool { return site == "2" || site == "4" }}
		plan.Durable = func(site string) bool { return strings.Contains(durable, site) }
		require.Len(t, plan.Bench().Voters, voters, durable)
	}
}

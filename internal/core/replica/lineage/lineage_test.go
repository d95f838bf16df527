package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

func started(site string, exposures *Exposures) *Evidence {
	e := New(site, &wire.Identity{}, exposures.Add)
	e.AddPeer("b")
	e.Begin(7, 1000)
	return e
}

func runOf(site string, born, number uint64) *wire.Run {
	return SenderOf(site, &wire.Envelope{Born: born, Lineage: number})
}

func TestTheLatestRunSupersedesTheOthersInAnyOrder(t *testing.T) {
	runs := []*wire.Run{runOf("b", 1, 9), runOf("b", 2, 3), runOf("b", 2, 4)}
	rapid.Check(t, func(t *rapid.T) {
		e := started("a", new(Exposures))
		for _, run := range rapid.Permutation(runs).Draw(t, "order") {
			e.Learn(run)
			e.Forget()
		}
		require.True(t, e.Superseded("b", runs[0]) && e.Superseded("b", runs[1]))
		require.False(t, e.Superseded("b", runs[2]))
		e.RemovePeer("b")
		e.Forget()
		require.Nil(t, e.Latest("b"))
	})
}

func TestANewRunIsTheLatestWhateverTheClockSays(t *testing.T) {
	e := started("a", new(Exposures))
	e.Learn(runOf("a", 5000, 9))
	require.True(t, e.Superseded("a", e.Own()))
	e.Begin(1, -1)
	require.False(t, e.Superseded("a", e.Own()))
}

func TestAWriteUnderWayKeepsItsRunsAndMarks(t *testing.T) {
	e := started("a", new(Exposures))
	e.Learn(runOf("b", 1, 1))
	e.RaiseHighWater("b", runOf("b", 1, 1), &wire.Heartbeat{Applied: 10})
	runs, marks := e.identity.Runs, e.identity.HighWaters
	e.Learn(runOf("b", 2, 2))
	e.RaiseHighWater("b", runOf("b", 2, 2), &wire.Heartbeat{Applied: 20})
	require.EqualValues(t, 1, runs[0].GetBorn())
	require.EqualValues(t, 10, marks[0].GetApplied())
}

func TestAMarkFallsOnlyForAnotherRunThatHasCaughtUp(t *testing.T) {
	e := started("a", new(Exposures))
	after := func(number uint64, said *wire.Heartbeat) uint64 {
		e.RaiseHighWater("b", runOf("b", 1, number), said)
		return e.HighWater("b").GetApplied()
	}
	require.EqualValues(t, 90, after(1, &wire.Heartbeat{Applied: 90}))
	require.EqualValues(t, 90, after(1, &wire.Heartbeat{Applied: 70, Trust: wire.Trust_PROVEN}))
	require.EqualValues(t, 90, after(2, &wire.Heartbeat{Applied: 70, Trust: wire.Trust_UNPROVEN}))
	require.EqualValues(t, 90, after(2, &wire.Heartbeat{Applied: 500, Unconfirmed: true}))
	require.EqualValues(t, 80, after(2, &wire.Heartbeat{Applied: 80, Trust: wire.Trust_PROVEN}))
}

func TestWhatExposesOneReplicaExposesAllOfItsNode(t *testing.T) {
	node, proven := new(Exposures), func() bool { return true }
	first, other := started("a", node), started("a", node)
	require.False(t, first.Expose(&wire.HighWater{Lineage: 6}, true), "an earlier run's mark says nothing against proof")

	require.True(t, first.Expose(&wire.HighWater{Lineage: 6}, false))
	require.False(t, other.HeedExposures(func() bool { return false }))
	require.True(t, other.WentBack())
	require.False(t, other.HeedExposures(proven))
	require.False(t, other.WentBack())

	require.True(t, first.Expose(&wire.HighWater{Lineage: first.Own().Lineage}, true))
	require.True(t, other.HeedExposures(proven))
	other.Begin(8, 2000)
	require.False(t, other.HeedExposures(proven))
}

func TestAnExposureOutlastsARestartUntilTheReplicaHasVoted(t *testing.T) {
	unproven := func() bool { return false }
	for _, heededBefore := range []bool{false, true} {
		node := new(Exposures)
		first, other := started("a", node), started("a", node)
		first.Disprove()
		if heededBefore {
			other.HeedExposures(unproven)
			// Its own identity is enough by now.
			node = new(Exposures)
		}
		other = New("a", other.identity, node.Add)
		other.HeedExposures(unproven)
		require.True(t, other.WentBack())
		other.HeedExposures(func() bool { return true })
		other = New("a", other.identity, node.Add)
		other.HeedExposures(unproven)
		require.False(t, other.WentBack())
	}
}

func TestADiskIsSuspectInAnotherMachineUntilItHasVoted(t *testing.T) {
	e := started("a", new(Exposures))
	e.StartIn(1, false, false)
	e.StartIn(2, true, true)
	require.Zero(t, e.identity.Suspicion)
	for range 2 {
		e.StartIn(3, false, false)
		require.Equal(t, wire.Suspicion_OTHER_MACHINE, e.identity.Suspicion)
	}
	e.HeedExposures(func() bool { return true })
	require.Zero(t, e.identity.Suspicion)
}

func TestOfTwoUnnumberedRunsTheOneLearnedFirstStands(t *testing.T) {
	for _, stray := range []uint64{4, 6} {
		peer := started("a", new(Exposures))
		peer.Learn(runOf("b", 0, 5))
		peer.Learn(runOf("b", 0, stray))
		require.True(t, peer.Superseded("b", runOf("b", 0, stray)))
		require.False(t, peer.Superseded("b", runOf("b", 0, 5)))

		left := New("b", &wire.Identity{Lineage: stray}, new(Exposures).Add)
		left.Learn(left.Own())
		left.Learn(peer.Latest("b"))
		left.Learn(left.Own())
		require.True(t, left.Superseded("b", left.Own()))
	}
}

// One name stands for all that a replica has learned of a site, from its own elections or from a peer that has merged some.
func TestOnlyAnOfferFromBeforeItsSeatSparesAnEarlierRun(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		small := rapid.Uint64Range(0, 4)
		run := runOf("b", 1+small.Draw(t, "born"), 1)
		run.SeatedIn = small.Draw(t, "seated in")
		e, peer := started("a", new(Exposures)), started("c", new(Exposures))
		void, allBefore := false, true
		for range 1 + small.Draw(t, "names") {
			name := Offer(runOf("b", 1+small.Draw(t, "born"), 1), small.Draw(t, "term"))
			allBefore = allBefore && name.OfferedIn <= run.SeatedIn
			void = void || name.Born > run.Born && (name.OfferedIn == 0 || name.OfferedIn > run.SeatedIn)
			rapid.SampledFrom([]*Evidence{e, peer}).Draw(t, "hearer").Learn(name)
		}
		e.Learn(peer.Latest("b"))
		require.False(t, e.Learn(peer.Latest("b")))
		if void || allBefore {
			require.Equal(t, void, e.Superseded("b", run))
		}
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Each test here stages a bug that another system has had.

// etcd-io/etcd#15247: a leader with a stalled disk revoked every lease.
func TestStalledLeaderRevokesNothing(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.waiter("C2")
		stalled := s.cell.leader()
		s.stall(stalled, 20*time.Second)
		s.write(owner, h)
		s.runFor(10 * time.Second)
		s.write(owner, h)
		require.NotContains(t, []*site{nil, stalled}, s.cell.leader())
		s.runFor(15 * time.Second)
		s.keeps(owner, h)
	})
}

// etcd-io/etcd#9395: each election gave every lease its full TTL again.
func TestElectionsDoNotRestartTheTTL(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", limits.MaximumTTL)
		waiter := s.waiter("C2")
		owner.die()
		for range 2 {
			s.runFor(3500 * time.Millisecond)
			s.cell.leader().crash()
		}
		s.await(5*time.Second, "the grant", func() bool { return waiter.holds(key) })
	})
}

// etcd-io/etcd#9496: a new leader did work for each lease, and timed out.
func TestElectionDoesNoWorkPerLease(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.hoard(owner, 3000)
		s.runFor(2 * time.Second)
		old, before := s.cell.leader(), s.cell.last()
		old.crash()
		s.await(3*time.Second, "a new leader", func() bool { return s.cell.leader() != nil })
		s.runFor(3 * time.Second)
		require.Empty(t, s.cell.pages[before+1].entry.Data)
		require.LessOrEqual(t, s.cell.last(), before+3, "one touch is due, and another names a new sponsor")
		for index := before + 2; index <= s.cell.last(); index++ {
			command := decode[wire.Command](decode[wire.Proposal](s.cell.pages[index].entry.Data).Command)
			require.Len(t, command.Operations, 1)
			require.NotNil(t, command.Operations[0].GetTouch(), "an election costs one entry")
		}
		s.keeps(owner, h)
	})
}

// etcd-io/etcd#11456: a lock went to a waiter whose session had expired.
func TestExpiredWaiterGetsNothing(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		frozen, next := s.waiter("C2"), s.waiter("D2")
		frozen.pause(8 * time.Second)
		s.await(5*time.Second, "the waiter to expire", func() bool { return s.counts.Expiries == 1 })
		owner.release(h, &wire.Release{})
		require.Equal(t, h.fence+1, s.take(next).fence, "the record went to someone else first")
		s.runFor(10 * time.Second)
		require.Nil(t, frozen.holding(key))
	})
}

// etcd-io/etcd#20418: a leader that had been paused answered reads from its old state.
func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		paused, reader := s.cell.leader(), s.addOperator(s.byName["A2"])
		// This read leaves confirmations of the old term waiting for the leader when it wakes.
		reader.readAt(paused.name, 0, key, func(*wire.Answer) {})
		s.runFor(20 * time.Millisecond)
		s.pauseSite(paused, time.Minute)
		s.await(5*time.Second, "a new leader", func() bool { return s.cell.leader() != nil })
		s.write(owner, h)

		repair := s.network.split([]*site{paused}, s.cell.voters())
		var answers []*wire.Answer
		read := func() {
			reader.readAt(paused.name, 0, key, func(answer *wire.Answer) { answers = append(answers, answer) })
			s.runFor(50 * time.Millisecond)
		}
		read()
		paused.resume()
		s.runFor(3 * time.Second)
		repair()
		s.runFor(3 * time.Second)
		read()
		s.runFor(2 * time.Second)
		require.Len(t, answers, 2)
		require.Nil(t, answers[0], "a replica that was cut off answered")
		require.EqualValues(t, 1, answers[1].Records[0].Version)
	})
}

// etcd-io/etcd#10166: a member that had lost its log panicked at every start.
func TestEmptyDiskCatchesUp(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		s.write(owner, h)
		emptied := s.byName["C1"]
		before := emptied.images[0].identity.Replica
		emptied.crash()
		emptied.damageDisk(wiped)
		emptied.start()
		// At a site that stays up, so that any expiry is a false one.
		s.addController(s.byName["E2"], &wire.Controller{Name: "heir", Pool: "pool"}, 100)
		s.runFor(time.Second)
		s.settle()
		require.NotEqual(t, before, emptied.images[0].identity.Replica)
		// The cell now needs the replica that was empty.
		s.byName["A1"].crash()
		s.byName["B1"].crash()
		s.write(owner, h)
		s.keeps(owner, h)
	})
}

// etcd-io/etcd#16028: a restore from a backup lowered revisions.
func TestRestoredDiskLowersNothing(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		restored := s.cell.leader()
		restored.takeBackup()
		// The later grant and write reach only the leader and two more.
		s.network.split(s.at("D1", "E1"), s.at("A1", "B1", "C1"))
		owner.release(h, &wire.Release{})
		later := s.take(owner)
		s.write(owner, later)
		owner.die()

		restored.crash()
		restored.damageDisk(rolledBack)
		s.network.heal()
		s.byName["B1"].crash()
		s.powerCut(s.except(s.byName["B1"])...)
		// Nothing shows these four that C1 has not gone back too.
		require.False(t, s.runUntil(grantWithin, s.leads(s.sites)))
		s.byName["B1"].start()
		last := s.take(s.addController(s.byName["C2"], &wire.Controller{Name: "next"}, 0))
		require.Greater(t, last.fence, later.fence)
		require.EqualValues(t, 1, last.version)
	})
}

// kubernetes/kubernetes#96836: revoking one lease with very many keys blocked the store.
func TestHugeExpiryIsDoneInSteps(t *testing.T) {
	script(t, func(s scene) {
		const leases = 2*lease.DealRecords + 500
		owner, h := s.owner("B2", 0)
		hoarder := s.addController(s.byName["C2"], &wire.Controller{Name: "hoarder"}, 0)
		s.hoard(hoarder, leases)
		hoarder.die()
		before := s.entries()
		s.await(5*time.Second, "the expiry", func() bool { return s.cell.stats().FailoverRecords == leases })
		require.Equal(t, leases, int(s.cell.stats().FailoverRecords), "one entry fences them all")
		s.await(time.Second, "the records to be freed", func() bool { return s.cell.stats().Orphans == 0 })
		require.EqualValues(t, 3, s.entries()-before, "each entry frees a bounded share")
		s.write(owner, h)
	})
}

// kubernetes/kubernetes#44887: a renewal hung past its lease, and the holder went on acting.
func TestHungRenewalEndsBelief(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		waiter := s.waiter("C2")
		s.pauseSite(owner.site, 10*time.Second)
		s.await(limits.DefaultTTL, "doubt", func() bool { return !owner.holds(key) })
		require.Equal(t, h.fence, s.model.records[key].fence, "the grant came before the doubt")
		s.take(waiter)
		s.await(12*time.Second, "the owner to learn", func() bool { return owner.holding(key) == nil })
	})
}

// cockroachdb/cockroach#93903: a holder that was partly cut off kept a lease that it could not use.
func TestPartlyCutOffOwnerWritesOrLosesItsLease(t *testing.T) {
	for name, cut := range map[string]func(scene, []*site){
		"it reaches two voters": func(s scene, region []*site) { s.network.split(region, s.at("C1", "D1", "E1")) },
		"it hears nobody":       func(s scene, region []*site) { s.network.cut(s.except(region...), region) },
		"it hears two voters":   func(s scene, region []*site) { s.network.cut(s.at("C1", "D1", "E1"), region) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s scene) {
				owner, h := s.owner("B2", 0)
				waiter := s.waiter("C2")
				cut(s, s.region(owner.site.region))
				s.writesOrIsReplaced(owner, h, waiter)
			})
		})
	}
}

// cockroachdb/cockroach#81100: a stalled disk blocked the takeover of its node's leases.
func TestStalledDiskBlocksNoTakeover(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner(s.cell.leader().name, 0)
		waiter := s.waiter("C2")
		s.stall(owner.site, time.Minute)
		owner.die()
		s.write(waiter, s.take(waiter))
	})
}

// apache/curator#1211: there were two leaders after the old one reconnected.
func TestReconnectedOwnerStaysOut(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		waiter := s.waiter("C2")
		region := s.region(owner.site.region)
		repair := s.network.split(region, s.except(region...))
		s.take(waiter)
		repair()
		// Its new attachment is confirmed again, which must not revive the old lease.
		owner.acquire("a/2", false, "")
		s.await(10*time.Second, "a new lease", func() bool {
			require.False(t, owner.holds(key))
			owner.acquire("a/2", false, "")
			return owner.holds("a/2")
		})
		require.Equal(t, wire.Code_FENCED, s.writeUnder(h.fence))
		require.True(t, waiter.holds(key))
	})
}

// apache/bookkeeper#4462: a deleted ledger accepted its old writer.
func TestDeletedRecordRefusesItsOldWriter(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		require.Equal(t, wire.Code_OK, s.outcome(func() *operation { return owner.write(true, h) }))
		require.Equal(t, wire.Code_NOT_FOUND, s.writeUnder(h.fence))
		s.powerCut(s.sites...)
		require.Greater(t, s.take(owner).fence, h.fence)
		require.Equal(t, wire.Code_FENCED, s.writeUnder(h.fence))
	})
}

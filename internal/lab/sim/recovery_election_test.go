package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

func (s scene) identity(site string) *wire.Identity { return s.byName[site].images[0].identity }

func (s scene) newcomer(site string) *controller {
	return s.addController(s.byName[site], &wire.Controller{Name: "newcomer"}, 0)
}

func (s scene) awaitLeader(limit time.Duration) {
	s.t.Helper()
	s.await(limit, "a leader", func() bool { return s.cell.leader() != nil })
}

// failRecovery has A1 and B1, which have proof, pledge to a recovery election that D1 and E1 then desert. C1, the
// third with proof, is cut off. An operator has vouched for D1.
func (s scene) failRecovery() {
	floor := s.identity("A1").Floor
	s.network.split(s.at("C1"), s.sites)
	s.byName["A1"].crash()
	s.powerCut(s.at("D1", "E1")...)
	s.byName["A1"].start()
	s.byName["D1"].members[0].receive("D2", &wire.Envelope{Request: &wire.Request{Vouch: true}})
	s.awaitMoment(5*time.Second, "a recovery election", func() bool { return s.identity("A1").Floor > floor })
	s.network.split(s.at("D1", "E1"), s.sites)
	s.await(time.Second, "a pledge", func() bool { return s.identity("B1").Floor > floor })
}

func TestSplitDuringARecoveryElectionLeavesTheMajority(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(2 * time.Second)
		s.failRecovery()
		s.network.heal()
		s.network.split(s.at("D1", "E1"), s.sites)
		s.awaitLeader(3 * time.Second)
		s.take(s.newcomer("C2"))
	})
}

// A candidate from before the pledge may hold a vote that a disk in the recovery election has forgotten.
func TestPledgedVoterVotesOnlyForALaterCandidate(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(2 * time.Second)
		s.failRecovery()
		pledged := s.identity("B1")
		vote := func(term, quoted uint64) uint64 {
			request := &wire.RaftMessage{Type: int32(raftpb.MsgVote), From: 3, To: 2, Term: term, LogTerm: pledged.Floor - 1, Index: 1000}
			if quoted != 0 {
				request.Context = binary.BigEndian.AppendUint64(nil, quoted)
			}
			s.byName["B1"].members[0].receive("C1", &wire.Envelope{Raft: []*wire.RaftMessage{request}})
			s.runFor(50 * time.Millisecond)
			return s.identity("B1").Vote
		}
		require.Zero(t, vote(pledged.Floor+1, 0))
		require.Zero(t, vote(pledged.Floor+1, pledged.Kept+1))
		require.Zero(t, vote(pledged.Floor, pledged.Kept), "the pledge was its vote in that term")
		require.EqualValues(t, 3, vote(pledged.Floor+1, pledged.Kept))
	})
}

// pledge answers A1's recovery election in a site's name.
func (s scene) pledge(site string, pledge *wire.Pledge) {
	pledge.Nonce, pledge.HasState = s.identity("A1").Kept, true
	s.byName["A1"].members[0].receive(site, &wire.Envelope{Pledge: pledge})
}

// The other recovery election may count a disk that has forgotten its pledge to this one.
func TestPledgeToALaterRecoveryElectionMakesNoBareMajority(t *testing.T) {
	for _, kept := range []uint64{0, 1} {
		script(t, func(s scene) {
			s.runFor(2 * time.Second)
			s.failRecovery()
			s.runFor(150 * time.Millisecond)
			s.pledge("E1", &wire.Pledge{Replica: s.identity("E1").Replica})
			s.pledge("D1", &wire.Pledge{Replica: s.identity("D1").Replica, Trust: wire.Trust_VOUCHED, Kept: kept})
			require.Equal(t, kept == 0, s.runUntil(2*time.Second, s.byName["A1"].members[0].core.Leading))
		})
	}
}

// A disk that goes back during a recovery election may have voted since the other pledges were made.
func TestRecoveryElectionCountsOnlyIdentitiesOlderThanItself(t *testing.T) {
	for _, reborn := range []uint64{0, 1} {
		script(t, func(s scene) {
			s.runFor(2 * time.Second)
			s.failRecovery()
			s.runFor(150 * time.Millisecond)
			s.pledge("E1", &wire.Pledge{Replica: s.identity("E1").Replica})
			s.pledge("D1", &wire.Pledge{Replica: s.identity("D1").Replica + reborn, Trust: wire.Trust_VOUCHED})
			require.Equal(t, reborn == 0, s.runUntil(2*time.Second, s.byName["A1"].members[0].core.Leading))
		})
	}
}

// Only A1, B1 and C1 have the write. C1 is emptied and copies an older checkpoint, A1 goes back, and
// B1 stays away. C1 must not pass for a fourth disk that remembers.
func TestHalfFilledDiskCountsAsEmpty(t *testing.T) {
	fleet := plainShape()
	fleet.checkpointBytes = 1 << 20
	scriptIn(t, fleet, 1, func(s scene) {
		owner, h := s.owner("A2", 0)
		restored, emptied := s.byName["A1"], s.byName["C1"]
		restored.takeBackup()
		s.network.split(s.at("D1", "E1"), s.sites)
		s.write(owner, h)
		emptied.crash()
		emptied.damageDisk(wiped)
		s.network.heal()
		s.clog(s.byName["D1"], time.Minute)
		s.clog(s.byName["E1"], time.Minute)
		s.powerCut(s.sites...)
		s.await(10*time.Second, "a snapshot", func() bool { return emptied.images[0] != nil && emptied.images[0].checkpoint() != nil })
		s.byName["B1"].crash()
		restored.crash()
		restored.damageDisk(rolledBack)
		s.powerCut(s.at("A1", "C1", "D1", "E1")...)
		s.network.breakStreams(restored)
		s.repair(s.except(s.byName["B1"]))
		s.runFor(10 * time.Second)
		require.Nil(t, s.cell.leader())
		s.healAll()
		require.EqualValues(t, 1, s.model.records[key].version)
	})
}

// B1 stands in the same term as A1, and C1 pledges to B1, so neither can win that term.
func TestRivalRecoveryElectionsAreSettledAtOnce(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(2 * time.Second)
		floor := s.identity("A1").Floor
		s.powerCut(s.sites...)
		s.awaitMoment(5*time.Second, "a recovery election", func() bool { return s.identity("A1").Floor > floor })
		require.Equal(t, floor, s.identity("C1").Floor)
		status := s.byName["A1"].members[0].core.Status()
		rival := &wire.RecoveryElection{Nonce: 1, Term: status.Term, LastTerm: status.LastTerm, LastIndex: status.LastIndex}
		for _, site := range s.at("A1", "C1", "D1") {
			site.members[0].receive("B1", &wire.Envelope{RecoveryElection: rival})
		}
		s.awaitLeader(600 * time.Millisecond)
		require.Equal(t, rival.Term+1, s.cell.leader().members[0].core.Term())
	})
}

// The voters' timers take up to 9 s after a power cut, on the slowest clocks, so the recovery election must be brief.
func TestRecoveryElectionIsBriefDespiteLossAndWildClocks(t *testing.T) {
	for seed := range uint64(60) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			s.runFor(2 * time.Second)
			for _, site := range s.sites {
				site.reboot()
				site.drift = s.random.Int64N(2*wildDrift) - wildDrift
			}
			s.loss = 0.1
			s.repair(s.sites)
			s.awaitLeader(4 * time.Second)
		})
	}
}

// With a voter absent the others wait for an operator's word, and must then be as quick.
func TestVouchedRecoveryElectionIsBriefWithAVoterAbsent(t *testing.T) {
	for seed := range uint64(60) {
		scriptIn(t, plainShape(), seed, func(s scene) {
			s.runFor(2 * time.Second)
			for _, site := range s.sites {
				site.reboot()
				site.drift = s.random.Int64N(2*wildDrift) - wildDrift
			}
			s.loss = 0.1
			s.repair(s.except(s.byName["E1"]))
			for _, site := range s.at("A1", "B1", "C1", "D1") {
				site.members[0].receive("D2", &wire.Envelope{Request: &wire.Request{Vouch: true}})
			}
			s.awaitLeader(4 * time.Second)
		})
	}
}

// Just as A1 stands, C1 and D1 pledge to a rival that it never hears of. With E1 absent it cannot win that term.
func TestASpoiledRecoveryElectionIsHeldAgainAtOnce(t *testing.T) {
	for name, termsBehind := range map[string]uint64{"a rival in the same term": 0, "late pledges": 1} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s scene) {
				s.runFor(2 * time.Second)
				s.byName["E1"].crash()
				s.powerCut(s.at("A1", "B1", "C1", "D1")...)
				s.runFor(2 * time.Second)
				status := s.byName["A1"].members[0].core.Status()
				rival := func(term uint64, sites ...string) {
					for _, site := range s.at(sites...) {
						site.members[0].receive("E1", &wire.Envelope{RecoveryElection: &wire.RecoveryElection{Nonce: 1, Term: term, LastTerm: status.LastTerm, LastIndex: status.LastIndex}})
					}
				}
				rival(status.Term+1, "B1")
				for _, site := range s.at("A1", "B1", "C1", "D1") {
					site.members[0].receive("D2", &wire.Envelope{Request: &wire.Request{Vouch: true}})
				}
				s.awaitMoment(5*time.Second, "a recovery election", func() bool { return s.identity("A1").Floor >= status.Term+2 })
				rival(s.identity("A1").Floor-termsBehind, "C1", "D1")
				s.awaitLeader(time.Second)
			})
		})
	}
}

// The winner allows for slow disks while its voters take their seats. That must not delay the next recovery election.
func TestASlowDiskInOneRecoveryElectionDelaysNoOther(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(2 * time.Second)
		s.powerCut(s.sites...)
		usual := s.syncTime
		s.syncTime, s.steadySyncs = 3*time.Second, true
		s.awaitMoment(time.Minute, "a winner", func() bool {
			return slices.ContainsFunc(s.at("A1", "B1", "C1", "D1", "E1"), func(site *site) bool { return site.members[0].core.Leading() })
		})
		s.syncTime = usual
		s.awaitLeader(15 * time.Second)
		c := s.newcomer("A2")
		s.take(c)
		others := slices.DeleteFunc(s.cell.voters(), func(site *site) bool { return site == s.cell.leader() })
		for _, site := range others {
			site.reboot()
		}
		// Only the leader has this entry, so nobody else can win.
		c.acquire("a/2", true, "")
		s.runFor(2 * time.Second)
		s.repair(others)
		s.awaitLeader(3 * time.Second)
	})
}

// With three voters of five left, two candidates in one term both lose.
func TestRivalCandidatesDoNotSplitTheVotes(t *testing.T) {
	for leap := range 20 {
		t.Run(fmt.Sprint(leap), func(t *testing.T) {
			script(t, func(s scene) {
				s.runFor(2 * time.Second)
				term := s.identity("B1").Term
				s.byName["A1"].crash()
				s.byName["E1"].crash()
				// The second in line comes to its turn early.
				for range 4 {
					s.runFor(150 * time.Millisecond)
					s.byName["C1"].offset += time.Duration(leap) * 20 * time.Millisecond
				}
				s.awaitLeader(3 * time.Second)
				require.Equal(t, term+1, s.cell.leader().members[0].core.Term())
			})
		})
	}
}

package route_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/wire"
)

func TestOperationsShareOneCommandToTheLeader(t *testing.T) {
	withFleet(t, func(f *fleet) {
		first, firstDone := write(1, 0, nil)
		second, secondDone := write(2, 1, nil)
		started := time.Now()
		f.Submit(first, second)
		require.NoError(t, (<-firstDone).err)
		require.NoError(t, (<-secondDone).err)
		require.Zero(t, time.Since(started), "an idle caller waits for no timer")
		require.Equal(t, 1, f.commands)
		require.Equal(t, oldLeader, f.seen[0].site)
		require.Greater(t, f.seen[0].Since, uint64(100))
	})
}

func TestNewerTermMovesAStuckCommandAtOnce(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.answerWith(nil, &wire.Result{})
		done := f.start(1, 0)
		synctest.Wait()
		f.hub.Leave(oldLeader)
		f.change(func() { f.leader, f.term, f.query = newLeader, 2, func(string) bool { return true } })
		elected := time.Now()
		_, err := f.QueryCell(f.t.Context(), cell, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{}}, Stale: true})
		require.NoError(t, err)
		require.NoError(t, (<-done).err)
		require.Zero(t, time.Since(elected))
		require.Equal(t, newLeader, f.seen[1].site)
		require.Equal(t, f.seen[0].Id, f.seen[1].Id)
		require.Equal(t, f.seen[0].Since, f.seen[1].Since)
	})
}

func TestSilentLeaderIsGoneRoundAndReturnedTo(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		f.hub.Drop(func(m transporttest.Message) bool { return m.From == self && m.To == oldLeader })
		started := time.Now()
		require.NoError(t, f.write(2).err)
		require.Less(t, time.Since(started), time.Second)
		require.Contains(t, voters[1:], f.seen[1].from)

		f.hub.Drop(nil)
		time.Sleep(2 * time.Second)
		require.NoError(t, f.write(3).err)
		synctest.Wait()
		require.NoError(t, f.write(4).err)
		require.Equal(t, self, f.seen[3].from)
	})
}

func TestALeaderThatSlowsDownGetsNoCopies(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const writes = 10
		for i := range writes {
			f.change(func() { f.delay = time.Millisecond + time.Duration(i)*300*time.Millisecond })
			require.NoError(t, f.write(uint64(i+1)).err)
		}
		require.Equal(t, writes, f.commands)

		f.hub.Drop(func(m transporttest.Message) bool { return m.From == self && m.To == oldLeader })
		require.NoError(t, f.write(writes+1).err, "a slow leader that falls silent is still gone round")
	})
}

func TestRequestGoesThroughANeighbourWhenNoVoterIsReachable(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.hub.Drop(func(m transporttest.Message) bool { return m.From == self && slices.Contains(voters, m.To) })
		require.NoError(t, f.write(1).err)
		require.Equal(t, "r1-s2", f.seen[0].from)
	})
}

func TestRefusedOnlyIfNoAttemptCanApply(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*fleet)
		want  error
	}{
		"no leader":        {func(f *fleet) { f.leader, f.outcome = "", wire.Reply_UNAVAILABLE }, route.ErrRefused},
		"overloaded":       {func(f *fleet) { f.outcome = wire.Reply_BUSY }, route.ErrRefused},
		"malformed":        {func(f *fleet) { f.outcome = wire.Reply_INVALID }, route.ErrInvalid},
		"replica unsure":   {func(f *fleet) { f.outcome = wire.Reply_UNKNOWN }, route.ErrUnknown},
		"replies get lost": {func(f *fleet) { f.result = func(delivery) *wire.Result { return nil } }, route.ErrUnknown},
		"one reply is lost, the rest refuse": {func(f *fleet) {
			f.result = func(delivery) *wire.Result {
				f.outcome = wire.Reply_BUSY
				return nil
			}
		}, route.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				require.NoError(t, f.write(1).err)
				f.change(func() { c.fault(f) })
				started := time.Now()
				require.ErrorIs(t, f.write(2).err, c.want)
				require.Less(t, time.Since(started), 15*time.Second)
			})
		})
	}
}

func TestNothingIsSentToACellThatNeverAnswered(t *testing.T) {
	withFleet(t, func(f *fleet) {
		for _, site := range voters {
			f.hub.Leave(site)
		}
		require.ErrorIs(t, f.write(1).err, route.ErrRefused)
	})
}

func TestTooOld(t *testing.T) {
	tooOld, ok := &wire.Result{Code: wire.Code_TOO_OLD}, &wire.Result{}
	withFleet(t, func(f *fleet) {
		f.answerWith(tooOld, ok)
		require.NoError(t, f.write(0).err)
		require.Greater(t, f.seen[1].Since, f.seen[0].Since)
		require.False(t, f.seen[1].Retry)

		f.answerWith(nil, tooOld, ok)
		require.NoError(t, f.write(1).err)
		require.Greater(t, f.seen[2].Since, f.seen[1].Since)
		require.True(t, f.seen[2].Retry)

		f.answerWith(nil, tooOld, ok)
		require.ErrorIs(t, f.write(0).err, route.ErrUnknown, "a write without a sequence could apply twice")
		require.Len(t, f.seen, 2)
	})
}

func TestMovingHome(t *testing.T) {
	for name, c := range map[string]struct {
		phase          wire.HomeState_Phase
		sequence       uint64
		loseFirstReply bool
		wantErr        error
		wantRetry      bool
	}{
		"moved":                         {phase: wire.HomeState_MOVED},
		"moved after a lost reply":      {phase: wire.HomeState_MOVED, loseFirstReply: true},
		"frozen, and the target serves": {phase: wire.HomeState_FROZEN},
		"frozen after a lost reply":     {phase: wire.HomeState_FROZEN, sequence: 1, loseFirstReply: true, wantRetry: true},
		"frozen, and unsafe to repeat":  {phase: wire.HomeState_FROZEN, loseFirstReply: true, wantErr: route.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				f.result = func(d delivery) *wire.Result {
					switch {
					case d.cell == otherCell:
						return &wire.Result{}
					case c.loseFirstReply && len(f.seen) == 1:
						return nil
					}
					return &wire.Result{Code: wire.Code_WRONG_CELL, Home: &wire.HomeState{Phase: c.phase, Epoch: 1, Target: uint64(otherCell), TargetVoters: voters}}
				}
				got := f.write(c.sequence)
				require.ErrorIs(t, got.err, c.wantErr)
				require.Equal(t, c.wantRetry, f.seen[len(f.seen)-1].Retry)
				home, _ := f.Table().Home("home")
				require.Equal(t, c.wantErr == nil, home == otherCell && got.cell == otherCell)
			})
		})
	}
}

func TestUnknownHome(t *testing.T) {
	withFleet(t, func(f *fleet) {
		op, done := write(1, 0, nil)
		op.Home = "nowhere"
		f.Submit(op)
		require.ErrorIs(t, (<-done).err, route.ErrUnknownHome)
	})
}

func TestEarlyWritesAreSentAgainInOrder(t *testing.T) {
	withFleet(t, func(f *fleet) {
		var applied uint64
		f.result = func(d delivery) *wire.Result {
			m := d.GetWrite().Mutations[0]
			if m.After > applied {
				return &wire.Result{Code: wire.Code_EARLY}
			}
			applied = m.Sequence
			return &wire.Result{}
		}
		var results []<-chan outcome
		for _, sequence := range []uint64{2, 3, 4, 1, 5} {
			results = append(results, f.start(sequence, sequence-1))
			synctest.Wait()
		}
		for _, done := range results {
			require.NoError(t, (<-done).err)
		}
		require.EqualValues(t, 5, applied)
		require.ErrorIs(t, (<-f.start(7, 6)).err, route.ErrRefused, "its predecessor never comes")
	})
}

func TestLostCommandsHoldUpNoLaterOne(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const takes, lost = time.Millisecond, 7
		f.result = func(d delivery) *wire.Result {
			if time.Sleep(takes); d.GetWrite().Mutations[0].Sequence == lost {
				return nil
			}
			return &wire.Result{}
		}
		for range 10 {
			began := time.Now()
			require.NoError(t, f.write(0).err)
			require.LessOrEqual(t, time.Since(began), takes+100*time.Millisecond)
			f.start(lost, 0)
			time.Sleep(120 * time.Millisecond)
		}
	})
}

func TestAnImpatientWriteCostsTheOthersInItsCommandNoCopy(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		const takes = 200 * time.Millisecond
		f.change(func() { f.delay, f.commands = takes, 0 })
		impatient, impatientDone := write(2, 0, nil)
		patient, patientDone := write(3, 2, nil)
		began := time.Now()
		impatient.Deadline = began.Add(takes / 2)
		f.Submit(impatient, patient)
		require.ErrorIs(t, (<-impatientDone).err, route.ErrUnknown)
		require.Less(t, time.Since(began), takes)
		require.NoError(t, (<-patientDone).err)
		require.Equal(t, takes, time.Since(began))
		require.Equal(t, 1, f.commands)
	})
}

func TestWritesGoOnPastOneThatRanOutOfTimeOnlyIfThatWasItsLastAttempt(t *testing.T) {
	for _, last := range []bool{true, false} {
		withFleet(t, func(f *fleet) {
			f.result = func(d delivery) *wire.Result {
				if d.GetWrite().Mutations[0].After != 0 {
					return &wire.Result{Code: wire.Code_EARLY}
				}
				return &wire.Result{}
			}
			f.leader = ""
			var impatient []<-chan outcome
			for sequence, limit := range []time.Duration{200 * time.Millisecond, 100 * time.Millisecond} {
				op, done := write(uint64(sequence+1), uint64(sequence), nil)
				op.Deadline, op.LastAttempt = time.Now().Add(limit), last
				f.Submit(op)
				impatient = append(impatient, done)
			}
			patient := f.start(3, 2)
			for _, done := range impatient {
				require.ErrorIs(t, (<-done).err, route.ErrRefused)
			}
			f.change(func() { f.leader = oldLeader })
			if err := (<-patient).err; last {
				require.NoError(t, err)
				require.Len(t, f.seen, 1)
			} else {
				require.ErrorIs(t, err, route.ErrRefused)
			}
		})
	}
}

func TestABrokenConnectionsCommandsAreSentAgainAtOnceAndInOrder(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.answerWith(nil, nil, &wire.Result{})
		var outcomes []<-chan outcome
		for sequence := range uint64(2) {
			op, done := write(sequence+1, sequence, make([]byte, 100<<10))
			f.Submit(op)
			outcomes = append(outcomes, done)
			synctest.Wait()
		}
		broke := time.Now()
		f.networks[oldLeader].Send(self, transport.LaneRequest, transport.KindBreak, nil)
		for _, done := range outcomes {
			require.NoError(t, (<-done).err)
		}
		require.Less(t, time.Since(broke), 100*time.Millisecond)
		require.Equal(t, []uint64{f.seen[0].Id, f.seen[1].Id}, []uint64{f.seen[2].Id, f.seen[3].Id})
	})
}

func TestAStreamLeavesADeposedLeaderThatStillAnswersPings(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.stalled = true
		done := f.start(1, 0)
		time.Sleep(2 * time.Second)
		f.change(func() { f.leader, f.term, f.stalled = newLeader, 2, false })
		elected := time.Now()
		require.NoError(t, (<-done).err)
		require.Less(t, time.Since(elected), 500*time.Millisecond)
	})
}

func TestALeaderThatHasAnsweredLateBeforeIsNotAskedAbout(t *testing.T) {
	withFleet(t, func(f *fleet) {
		require.NoError(t, f.write(1).err)
		f.change(func() { f.delay = 1200 * time.Millisecond })
		asked := f.dialled(func(transporttest.Message) bool { return false })
		require.NoError(t, f.write(2).err)
		require.Greater(t, len(asked()), 1, "the first delay might have been a death")
		time.Sleep(time.Second)

		asked = f.dialled(func(transporttest.Message) bool { return false })
		require.NoError(t, f.write(3).err)
		require.Equal(t, []string{oldLeader}, asked())
	})
}

func TestTheBeatEndsWithTheCrowding(t *testing.T) {
	withFleet(t, func(f *fleet) {
		const commitTime = 90 * time.Millisecond
		f.change(func() { f.delay = commitTime })
		id := uint64(0)
		periodAfterWrites := func() (period time.Duration) {
			for range 10 {
				id++
				op, done := write(id, 0, nil)
				f.Submit(op)
				require.NoError(t, (<-done).err)
				period = op.Beat.Period
				time.Sleep(beat.Widest - commitTime)
			}
			return period
		}
		f.crowding.Store(strain.MostCrowding)
		require.Equal(t, beat.Widest, periodAfterWrites())
		f.crowding.Store(0)
		require.Zero(t, periodAfterWrites())
	})
}

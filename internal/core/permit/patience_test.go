package permit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// strainedCell has ten sessions. The first is last touched at 9 s, and so are as many others as are late.
type strainedCell struct {
	starved, swamped bool
	bursting         bool
	late             int
	// The first session's last permit names no supports, or it has none at all.
	unnamed, untouched bool
	// The last touches of all that are late say that their ways lose packets.
	lossy bool
	// The nodes of so many sessions, from the first on, say that they are starved.
	starvedNodes int
	// Unless these are zero, two of its sponsors withdraw, and take that back.
	withdrawnAt, retractedAt time.Duration
	// Unless this is zero, its node then says that a touch is on its way.
	contestedAt time.Duration
	// commitTime is how long its disks may take over an expiry.
	commitTime time.Duration
}

const lastTouch = 9 * time.Second

func (c strainedCell) touches(id lease.SessionID, now time.Duration) bool {
	switch {
	case now%touchEvery != 0, id == 1 && c.untouched:
		return false
	case id == 10 && c.commitTime == 0 && 0 < now && now < lastTouch:
		// The cell has seen a touch come late.
		return false
	}
	return now <= lastTouch || int(id) > 1+c.late
}

// endsFirstAt is when the cell ends the first session. It may end no timely one.
func (c strainedCell) endsFirstAt(t *testing.T) time.Duration {
	var sessions []lease.Session
	for id := range lease.SessionID(10) {
		sessions = append(sessions, lease.Session{ID: id + 1, TTL: limits.DefaultTTL, Attachment: 1})
	}
	r := NewRegister(0)
	r.Starved, r.Swamped = c.starved || c.swamped, c.swamped
	r.Bursting = c.bursting
	r.Copy(slices.Values(sessions))
	for now := time.Duration(0); now < 2*time.Minute; now += period {
		r.SetTime(now, true, true)
		for _, session := range sessions {
			part := &wire.Touch_Session{LastsMs: uint32(permitTime.Milliseconds()), Supports: []uint64{1, 2, 3}}
			if c.unnamed && now == lastTouch {
				part.Supports = nil
			}
			part.Lossy = c.lossy && int(session.ID) <= 1+c.late && now == lastTouch
			part.Starved = int(session.ID) <= c.starvedNodes
			if c.touches(session.ID, now) {
				r.Touch(session, &wire.Touch{Holder: uint64(session.ID), Number: uint64(now)}, part, now)
			}
		}
		for support, at := range []time.Duration{now + period, now} {
			if at > 0 && (at == c.withdrawnAt || at == c.retractedAt) {
				r.Hear(&wire.Withdrawal{Sessions: []uint64{1}, Supports: []uint64{uint64(support) + 1}, LeftUs: []uint32{0}, Retracted: at == c.retractedAt})
			}
		}
		if now > 0 && now == c.contestedAt {
			r.Contest(&wire.Touch{Sessions: []*wire.Touch_Session{{Session: 1, LastsMs: 4000, Contests: true}}})
		}
		verdicts, _ := r.Judge(c.commitTime)
		for _, verdict := range verdicts {
			require.LessOrEqual(t, int(verdict.Session), 1+c.late)
		}
		if len(verdicts) > 0 && verdicts[0].Session == 1 {
			return now
		}
	}
	return Never
}

func TestPatienceEndsWithThePermitUnlessASessionShowsLife(t *testing.T) {
	const withdrawnAt, permitEnds = lastTouch + 2*time.Second, lastTouch + permitTime + period
	const lateWithdrawal = lastTouch + 6*time.Second
	for name, c := range map[string]struct {
		strainedCell
		endsAt time.Duration
	}{
		"a sound cell acts on a withdrawal":                    {strainedCell{withdrawnAt: withdrawnAt}, withdrawnAt},
		"also if most others are late":                         {strainedCell{late: 7, withdrawnAt: lateWithdrawal}, lateWithdrawal},
		"so does a starved one, if few are":                    {strainedCell{starved: true, late: 4, withdrawnAt: lateWithdrawal}, lateWithdrawal},
		"but not if most are":                                  {strainedCell{starved: true, late: 7, withdrawnAt: lateWithdrawal}, permitEnds},
		"a swamped one waits 3 s":                              {strainedCell{swamped: true, withdrawnAt: withdrawnAt}, withdrawnAt + touchEvery},
		"or for a permit that names no supports":               {strainedCell{swamped: true, unnamed: true, withdrawnAt: withdrawnAt}, permitEnds},
		"or while the sponsors hear the session":               {strainedCell{swamped: true}, permitEnds},
		"or hear it again":                                     {strainedCell{swamped: true, withdrawnAt: withdrawnAt, retractedAt: withdrawnAt + 2*time.Second}, permitEnds},
		"or while most touches wait":                           {strainedCell{swamped: true, late: 7, withdrawnAt: lateWithdrawal}, permitEnds},
		"with no withdrawal a sound cell waits for the permit": {strainedCell{late: 7}, permitEnds},
		"and a starved one no longer":                          {strainedCell{starved: true, late: 4}, permitEnds},
		"one in a burst waits 3 s more, if several are late":   {strainedCell{bursting: true, late: 4}, lastTouch + permitTime + touchEvery},
		"but not for one alone":                                {strainedCell{bursting: true}, permitEnds},
		"nor for one that its sponsors miss":                   {strainedCell{bursting: true, late: 4, withdrawnAt: lateWithdrawal}, lateWithdrawal},
		"a sound cell gives a newcomer 4 s":                    {strainedCell{untouched: true}, settleTime},
		"a starved one gives it a whole permit":                {strainedCell{starved: true, untouched: true}, permitTime - period},
		"unless its sponsors miss it":                          {strainedCell{starved: true, untouched: true, withdrawnAt: 2 * time.Second}, settleTime},
		"a swamped cell spares no sessions that lose packets":  {strainedCell{swamped: true, late: 8, lossy: true}, permitEnds},
		"nor one whose node alone is starved":                  {strainedCell{swamped: true, starvedNodes: 1}, permitEnds},
		"nor one of a starved fleet whose others are in time":  {strainedCell{swamped: true, starvedNodes: 10}, permitEnds},
		"nor one that it has never heard":                      {strainedCell{swamped: true, late: 8, untouched: true}, permitTime - period},
		"nor one that its sponsors have missed for 3 s":        {strainedCell{swamped: true, late: 8, unnamed: true, withdrawnAt: permitEnds}, permitEnds + touchEvery},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, c.endsAt, c.endsFirstAt(t)) })
	}
}

// The slow commit of an expiry is part of the failover, whatever else the cell would wait for.
func TestPatienceLeavesSlowDisksTimeForTheExpiry(t *testing.T) {
	const commitTime, bound, margin = 6 * time.Second, 15 * time.Second, 1500 * time.Millisecond
	for name, c := range map[string]strainedCell{
		"a sound cell":                      {},
		"one in a starved fleet":            {starved: true, starvedNodes: 10},
		"one on a full machine":             {swamped: true, starvedNodes: 10},
		"one that awaits a contested touch": {contestedAt: lastTouch + 6*time.Second},
	} {
		c.commitTime = commitTime
		require.LessOrEqual(t, c.endsFirstAt(t)+commitTime-lastTouch, bound-margin, name)
	}
}

func TestACellThatNoSessionReachesWaitsForAMinute(t *testing.T) {
	require.Greater(t, strainedCell{late: 9}.endsFirstAt(t), lastTouch+time.Minute)
}

// The cell is 5 s late in ending a session whose time is up, as one with a stuttering leader may be.
func TestACellThatIsOnlyLateBuysALossyOwnerNoNewTime(t *testing.T) {
	s := newStage(t)
	s.sparesAll = true
	for _, command := range []string{"start 1.7s", "run 5s", "lossy", "cut node cell", "run 16s"} {
		s.play(strings.Fields(command))
	}
	clear(s.delays)
	touched := s.session.Touched
	s.run(touchEvery + time.Second)
	require.Greater(t, s.session.Touched, touched)
	s.sparesAll = false
	s.run(period)
	require.True(t, s.ended, &s.story)
}

// The sponsor wakes every 2 s. One session renews each time, and another with a TTL of 5 s only the first.
func TestASponsorsPausesDoNotAddUp(t *testing.T) {
	s := newStage(t)
	s.start(limits.DefaultTTL)
	sponsor := s.sponsors["a"]
	renew := func(now time.Duration, session uint64, ttlMs uint32) {
		sponsor.Receive(now, "node", &wire.SponsorMessage{
			Sessions: []uint64{session}, Sequences: []uint64{1}, TtlsMs: []uint32{ttlMs}, PatienceMs: []uint32{0}, Blocked: []bool{false},
		})
	}
	renew(0, 1, 5000)
	for now := time.Duration(0); now <= 8*time.Second; now += 2 * time.Second {
		sponsor.Advance(now, Input{})
		renew(now, 2, 1000)
	}
	require.EqualValues(t, 1, sponsor.Withdrawals)
}

// Two sponsors hear the session throughout.
func TestTwoSilencesDoNotAddUpIfTheRetractionIsLost(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{
		"start 1.7s", "run 3.4s", "cut node cell,b", "run 1.8s", "heal", "cut node,b cell", "run 0.4s", "cut node c", "run 1.9s",
	} {
		s.play(strings.Fields(command))
	}
	require.False(t, s.ended, &s.story)
}

// The first sponsor's reminders end after 5 s, but the node's touches go on naming its support.
func TestAnOldWithdrawalCountsWhileTouchesNameIt(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{
		"start 1.7s", "run 3s", "cut node b,b2", "run 12s", "cut node,a,a2 c,c2,cell", "run 2s",
	} {
		s.play(strings.Fields(command))
	}
	require.True(t, s.ended, &s.story)
}

func TestOnlyACutRenewsAStarvedCellsPatience(t *testing.T) {
	for state, ended := range map[string]bool{"leaderless": true, "isolated": false} {
		s := newStage(t)
		s.start(limits.DefaultTTL)
		s.register.Starved = true
		for _, command := range []string{"run 12s", "cut node cell", "cell " + state, "run 7s", "cell serves", "run 5s"} {
			s.play(strings.Fields(command))
		}
		require.Equal(t, ended, s.ended, state)
	}
}

func TestEachNodeOfASessionIsToldOfAnOutage(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{"start 1.7s", "run 5s", "cell leaderless", "run 10s"} {
		s.play(strings.Fields(command))
	}
	for holder := range uint64(2) {
		_, downMs := s.register.Touch(s.session, &wire.Touch{Holder: holder + 1}, &wire.Touch_Session{LastsMs: 4000}, s.register.now)
		require.Greater(t, milliseconds(downMs), 2*touchEvery)
	}
}

func TestOneSponsorAtSeveralPostsEndsAPermitAlone(t *testing.T) {
	r, session := NewRegister(0), lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 1}
	r.Copy(slices.Values([]lease.Session{session}))
	r.Touch(session, &wire.Touch{Holder: 1}, &wire.Touch_Session{LastsMs: 10_000, Supports: []uint64{1, 1, 1}}, 0)
	for now := time.Duration(0); now <= 2*time.Second; now += period {
		r.SetTime(now, true, true)
	}
	r.Hear(&wire.Withdrawal{Sessions: []uint64{1}, Supports: []uint64{1}, LeftUs: []uint32{0}})
	verdicts, _ := r.Judge(0)
	require.Len(t, verdicts, 1)
}

// The controller is looking for a node, so its sponsors hear it and then miss it again.
func TestAStarvedCellGivesEachSessionAPermitFromItsReturn(t *testing.T) {
	const returnedAt = 20 * time.Second
	for starved, endsAt := range map[bool]time.Duration{false: returnedAt + settleTime, true: returnedAt + permitTime - period} {
		r, session := NewRegister(0), lease.Session{ID: 1, TTL: limits.DefaultTTL, Attachment: 1}
		r.Starved = starved
		r.Loaded(1, slices.Values([]lease.Session{session}), nil)
		now := time.Duration(0)
		for ; now < time.Minute; now += period {
			r.SetTime(now, true, now >= returnedAt)
			if since := now - returnedAt; since == period || since == 2*period {
				r.Hear(&wire.Withdrawal{Sessions: []uint64{1}, Supports: []uint64{uint64(since)}, LeftUs: []uint32{0}})
			}
			if verdicts, _ := r.Judge(0); len(verdicts) > 0 {
				break
			}
		}
		require.Equal(t, endsAt, now, "starved: %v", starved)
	}
}

// starvedStage has a starved node that drops datagrams, and whose touches have waited until its session's time is up.
func starvedStage(t *testing.T, swamped bool) *stage {
	s := newStage(t)
	s.start(limits.DefaultTTL)
	s.register.Starved, s.register.Swamped, s.holder.starvedUntil = true, swamped, Never
	for _, command := range []string{"run 5s", "lossy", "run 3s", "delay cell node 8s", "run 30s"} {
		s.play(strings.Fields(command))
	}
	require.False(t, s.believes || s.ended, &s.story)
	return s
}

func TestASessionThatASwampedCellSparesGetsTimeToWork(t *testing.T) {
	s := starvedStage(t, true)
	s.play(strings.Fields("delay cell node 1.5s"))
	s.run(2 * longestExcuse)
	require.False(t, s.ended, &s.story)
	require.True(t, s.believes, &s.story)
}

func TestACellUnderAQuotaSparesASessionOnlyWhileItsTouchesCome(t *testing.T) {
	s := starvedStage(t, false)
	s.play(strings.Fields("delay cell node 1.5s"))
	s.run(2 * longestExcuse)
	require.True(t, s.believes && !s.ended, &s.story)

	s = starvedStage(t, false)
	s.play(strings.Fields("cut node cell"))
	s.run(permitTime + touchGap)
	require.True(t, s.ended, &s.story)
}

func TestTimeToWorkDoesNotRenewASwampedCellsPatience(t *testing.T) {
	for _, swamped := range []bool{true, false} {
		s := starvedStage(t, swamped)
		s.run(longestExcuse)
		require.True(t, s.ended, &s.story)
	}
}

func TestALinkThatHasAskedForNothingLeavesTheTimeLeftAlone(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{"start 1.7s", "lossy", "run 8s"} {
		s.play(strings.Fields(command))
	}
	left := s.holder.TimeLeft(s.now, theSession)
	require.Positive(t, left)
	s.holder.Follow(theSession, theCell+1, true)
	s.holder.planChanged(s.now)
	require.Equal(t, left, s.holder.TimeLeft(s.now, theSession))
}

func TestContestsKeepASessionNoLongerThanItsPermit(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{"start 1.7s", "run 3.4s", "cut node cell,b,b2,c,c2"} {
		s.play(strings.Fields(command))
	}
	permitEnds := s.register.entries[theSession].permitsEnd()
	part := &wire.Touch_Session{Session: theSession, LastsMs: 4000, Contests: true}
	for !s.ended && s.now < time.Minute {
		s.register.Contest(&wire.Touch{Sessions: []*wire.Touch_Session{part}})
		s.run(period)
	}
	require.InDelta(t, permitEnds, s.now, float64(2*period))
}

// The session's writes are blocked from 0 s, its belief ends at 10 s, and the cell has an election just before.
func TestAnElectionBuysNoTimeForASessionThatHasLongBeenBlocked(t *testing.T) {
	const lapsesAt = 10*time.Second - period
	r, session := NewRegister(0), lease.Session{ID: 1, TTL: limits.MaximumTTL, Attachment: 1}
	r.Dark = func(lease.SessionID) bool { return false }
	r.Copy(slices.Values([]lease.Session{session}))
	r.Touch(session, &wire.Touch{Holder: 1}, &wire.Touch_Session{LastsMs: 11_000, Supports: []uint64{1, 2, 3}}, 0)
	both := []uint64{1, 1}
	for now := time.Duration(0); now <= lapsesAt; now += period {
		r.SetTime(now, true, now != lapsesAt-time.Second)
		switch now {
		case time.Second:
			r.Hear(&wire.Withdrawal{Sessions: both, Supports: []uint64{1, 2}, LeftUs: []uint32{9.5e6, 9.5e6}, Warning: true, Blocked: true})
		case lapsesAt:
			r.Hear(&wire.Withdrawal{Sessions: both, Supports: []uint64{1, 2}, LeftUs: []uint32{2e5, 2e5}})
		}
		if verdicts, _ := r.Judge(0); len(verdicts) > 0 {
			require.Equal(t, lapsesAt, now)
			return
		}
	}
	require.Fail(t, "the session was kept")
}

package probation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// rig is the replica, the disk and the network of site a, in a group of a, b and c.
type rig struct {
	replica.Network
	p       *Probation
	trust   wire.Trust
	foreign bool
	// effects lists what was saved and sent, in order.
	effects []string
}

// The site's log has birthmark own. One with birthmark alien cannot be of its group, and one with birthmark unknown may be.
const own, alien, unknown = 1, 2, 3

func newRig(unconfirmed bool) *rig {
	r := &rig{}
	r.p = New(Config{Network: r, Disk: r, Logger: slog.New(slog.DiscardHandler), Unconfirmed: unconfirmed, LeastVoters: func() int { return 3 }})
	r.p.Begin(r)
	return r
}

func (r *rig) Status() *wire.ReplicaStatus {
	return &wire.ReplicaStatus{LastTerm: 2, LastIndex: 20, Applied: 20, Trust: r.trust}
}

func (r *rig) Pedigree(bool) *wire.Pedigree {
	return &wire.Pedigree{Birthmarks: []uint64{own}, ContentTerm: 2, ContentIndex: 20}
}

func (r *rig) Alien(peer *wire.Heartbeat) bool {
	return slices.Contains(pedigree(peer).GetBirthmarks(), alien)
}

func (r *rig) Voters() ([]string, uint64) { return []string{"a", "b", "c"}, 1 }
func (r *rig) History() *wire.History     { return &wire.History{} }
func (r *rig) Foreign() bool              { return r.foreign }
func (r *rig) SetForeign()                { r.foreign = true }

func (r *rig) Confirm(wholeDisk bool) {
	r.effects = append(r.effects, map[bool]string{false: "files confirmed", true: "disk confirmed"}[wholeDisk])
}

func (r *rig) Send(string, replica.Path, *wire.Envelope) { r.effects = append(r.effects, "sent") }
func (r *rig) Reply(string, replica.Path, *wire.Reply)   {}

// word is a heartbeat from a peer whose log is shorter than the site's.
type word struct {
	from                  string
	at                    time.Duration
	birthmark             uint64
	settled, led, leading bool
}

func (r *rig) hear(words ...word) (last *wire.Envelope) {
	for _, w := range words {
		last = &wire.Envelope{Heartbeat: &wire.Heartbeat{
			HasState: true, NamesYou: true, Unconfirmed: !w.settled, Led: w.led, Leading: w.leading, LastTerm: 2, LastIndex: 10, SavedTerm: 2, SavedIndex: 5,
			History: &wire.History{Pedigree: &wire.Pedigree{Birthmarks: []uint64{w.birthmark}}},
		}}
		r.p.Screen(w.from, last, time.Second+w.at)
	}
	return last
}

func TestWhatBecomesOfUnconfirmedFiles(t *testing.T) {
	led := func(at time.Duration) word { return word{from: "b", birthmark: unknown, led: true, at: at} }
	for name, test := range map[string]struct {
		heard []word
		// shared says that another replica has found the disk foreign, and foreign that this one does.
		vouched, shared, foreign bool
		barred, unneeded         bool
		// effects are those of hearing, and then pledging.
		effects []string
	}{
		"nobody is heard":            {barred: true},
		"a log that shows nothing":   {heard: []word{{from: "b", birthmark: unknown}}, barred: true},
		"kin make a majority":        {heard: []word{{from: "b", birthmark: own}}, effects: []string{"disk confirmed", "sent"}},
		"an operator vouches":        {vouched: true, effects: []string{"disk confirmed", "sent"}},
		"kin, and a settled alien":   {heard: []word{{from: "b", birthmark: own}, {from: "c", birthmark: alien, settled: true}}, barred: true},
		"one alien":                  {heard: []word{{from: "b", birthmark: alien}}, barred: true},
		"most are alien":             {heard: []word{{from: "b", birthmark: alien}, {from: "c", birthmark: alien}}, foreign: true, barred: true, unneeded: true},
		"kin, on a foreign disk":     {heard: []word{{from: "b", birthmark: own}}, shared: true, unneeded: true},
		"most have settled":          {heard: []word{{from: "b", settled: true}, {from: "c", settled: true}}, barred: true, unneeded: true},
		"led for a moment":           {heard: []word{led(0), led(ledFor - 1)}, barred: true},
		"led for long enough":        {heard: []word{led(0), led(ledFor)}, barred: true, unneeded: true},
		"led twice, with a long gap": {heard: []word{led(0), led(3 * ledFor)}, barred: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(true)
			r.foreign = test.shared
			if test.vouched {
				r.trust = wire.Trust_VOUCHED
			}
			r.hear(test.heard...)
			require.Equal(t, test.barred, r.p.Status(time.Minute).Unconfirmed)
			require.Equal(t, test.barred, r.p.Barred())
			require.Equal(t, test.unneeded, r.p.Unneeded())
			require.Equal(t, test.foreign || test.shared, r.foreign)
			r.p.Send("b", replica.PathDatagram, &wire.Envelope{Pledge: &wire.Pledge{}})
			require.Equal(t, test.effects, r.effects)
		})
	}
}

func TestWhatPassesAtEachStage(t *testing.T) {
	for name, test := range map[string]struct {
		stamped         bool
		heard           []word
		elections, rest bool
	}{
		"in doubt":           {},
		"admitted":           {heard: []word{{from: "b", birthmark: own}}, elections: true},
		"led by its kin":     {heard: []word{{from: "b", birthmark: own, leading: true}}, elections: true, rest: true},
		"led by a stranger":  {heard: []word{{from: "b", birthmark: unknown, leading: true}}},
		"stamped from birth": {stamped: true, elections: true, rest: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(!test.stamped)
			r.hear(test.heard...)
			in := &wire.Envelope{Raft: []*wire.RaftMessage{{}}, RecoveryElection: &wire.RecoveryElection{}}
			r.p.Screen("b", in, time.Second)
			require.Equal(t, test.elections, in.RecoveryElection != nil)
			require.Equal(t, test.rest, in.Raft != nil)
			require.Equal(t, test.rest && !test.stamped, slices.Contains(r.effects, "disk confirmed"))

			r.p.Send("b", replica.PathDatagram, &wire.Envelope{DismissedAt: 7})
			require.Equal(t, test.rest, slices.Contains(r.effects, "sent"))
			reply := &wire.Reply{Voters: []string{"a"}}
			r.p.Reply("b", replica.PathRequest, reply)
			require.Equal(t, test.rest, reply.Voters != nil)
		})
	}
}

func TestAStampedReplicaShowsItsLogToAPeerInDoubtAndIgnoresItsCheckpoint(t *testing.T) {
	for _, settled := range []bool{false, true} {
		r := newRig(false)
		require.Equal(t, settled, r.hear(word{from: "b", settled: settled}).Heartbeat.SavedIndex != 0)
		out := &wire.Heartbeat{}
		r.p.Send("b", replica.PathDatagram, &wire.Envelope{Heartbeat: out})
		require.Equal(t, !settled, out.History.GetBorneOut())
		require.False(t, out.Unconfirmed)
	}
}

func TestADisputeIsToldOnlyWhileItLasts(t *testing.T) {
	r := newRig(true)
	r.hear(word{from: "b", birthmark: unknown}, word{from: "c", birthmark: unknown})
	require.False(t, r.p.Status(time.Second+disputeFor-1).Disputed)
	require.True(t, r.p.Status(time.Second+disputeFor).Disputed)
	r.hear(word{from: "c", birthmark: own, at: disputeFor})
	require.False(t, r.p.Status(time.Minute).Disputed)
}

func TestAReplicaThatLeadsIsConfirmedOnceAndSettles(t *testing.T) {
	r := newRig(true)
	for range 2 {
		r.p.Review(&wire.ReplicaStatus{Leading: true, Standing: true, Leader: "a"})
	}
	out := &wire.Heartbeat{}
	r.p.Send("b", replica.PathDatagram, &wire.Envelope{Heartbeat: out})
	require.Equal(t, []string{"disk confirmed", "sent"}, r.effects)
	require.False(t, out.Unconfirmed)
}

package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/core/group"
)

// One seed in this many runs directories.
const directoryEvery = 10

// One in this many has near regions and a short TTL.
const speedEvery = 7

// Counts says how much happened in a run.
type Counts struct {
	Messages, Entries, Faults, DamagedDisks, Returns          int
	Elections, VoterChanges, Snapshots, Dismissals            int
	Sessions, Grants, Writes, Reads, Expiries, Recalls, Moves int
	TooOld, Edits, Consignments, DrainsMoved, GrantsOvertaken int
	Abridged, Supplied                                        int
	Simulated                                                 time.Duration
	// MajoritiesLost counts the runs in which the healed sites stopped being a majority.
	MajoritiesLost int
	// Exposed is for how long voters were changing, which is when a split can do that.
	Exposed time.Duration
	// SlowestGrant is how long the newcomer waited once a majority was healed.
	SlowestGrant time.Duration
}

// Add adds another run's counts.
func (c *Counts) Add(other Counts) {
	*c = Counts{
		c.Messages + other.Messages, c.Entries + other.Entries, c.Faults + other.Faults, c.DamagedDisks + other.DamagedDisks, c.Returns + other.Returns,
		c.Elections + other.Elections, c.VoterChanges + other.VoterChanges, c.Snapshots + other.Snapshots, c.Dismissals + other.Dismissals,
		c.Sessions + other.Sessions, c.Grants + other.Grants, c.Writes + other.Writes, c.Reads + other.Reads,
		c.Expiries + other.Expiries, c.Recalls + other.Recalls, c.Moves + other.Moves, c.TooOld + other.TooOld, c.Edits + other.Edits,
		c.Consignments + other.Consignments, c.DrainsMoved + other.DrainsMoved, c.GrantsOvertaken + other.GrantsOvertaken,
		c.Abridged + other.Abridged, c.Supplied + other.Supplied,
		c.Simulated + other.Simulated, c.MajoritiesLost + other.MajoritiesLost, c.Exposed + other.Exposed, max(c.SlowestGrant, other.SlowestGrant),
	}
}

// Outcome is how a run ended.
type Outcome struct {
	Counts
	// Digest sums up every message and when it was sent.
	Digest uint64
	// Err is the first broken promise, or a core's panic.
	Err error
}

// Run simulates one seed. If trace is not nil, it is told everything that happens.
func Run(seed uint64, trace io.Writer) Outcome { return runWith(seed, trace, "") }

// runWithWitness is Run for groups of six.
func runWithWitness(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.shape = w.drawShape()
	w.voters, w.resizes, w.sitesPerRegion = group.WithWitness, false, pick(w, 2, 3)
	return w.runSeed(seed)
}

func runWith(seed uint64, trace io.Writer, planted bug) Outcome {
	w := newWorld(seed, trace)
	w.shape, w.bug = w.drawShape(), planted
	return w.runSeed(seed)
}

func (w *world) runSeed(seed uint64) Outcome {
	planted := w.bug
	w.directories = seed%directoryEvery == 0 && planted == ""
	w.backsUp = seed%5 == 3 && planted == ""
	w.longLogs = seed%3 == 2 && planted == ""
	if seed%speedEvery == 0 && planted == "" {
		w.chooseSpeed()
	}
	return w.playAtRandom(w.found)
}

func (w *world) playAtRandom(found func()) Outcome {
	return w.play(func() {
		found()
		for i := range w.controllerN {
			if at := pick(w, w.sites...); w.directories {
				w.addEditor(at).work()
			} else {
				w.hire(fmt.Sprintf("c%d", i), at)
			}
		}
		for range 2 {
			w.addOperator(pick(w, w.sites...)).work()
		}
		floods := w.chance(0.015) && !w.directories
		if floods {
			w.after(w.between(3*time.Second, 10*time.Second), func() { w.operators[0].flood(w.random.IntN(cellCount)) })
		}
		w.unleash()
		w.runFor(w.between(8*time.Second, 30*time.Second))
		w.quiet = true
		// Healing only a majority kills most controllers, so some runs leave them to settle instead.
		if w.chance(0.8) {
			w.healMajority(floods && w.chunkBytes != largeChunks)
		}
		w.healAll()
	})
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, digest: xxhash.New(), byName: map[string]*site{}, delicate: func() {}}
}

func (w *world) play(script func()) (outcome Outcome) {
	defer func() {
		w.counts.Simulated = w.now
		outcome = Outcome{Counts: w.counts, Digest: w.digest.Sum64()}
		switch cause := recover().(type) {
		case nil:
		case violation:
			outcome.Err = cause
		default:
			outcome.Err = fmt.Errorf("panic: %v: at %v\n%s", cause, w.now, debug.Stack())
		}
	}()
	script()
	return outcome
}

// found builds the fleet, and starts both cells with their voters spread over the regions.
func (w *world) found() {
	w.tell("%+v", w.shape)
	w.network, w.model = w.newNetwork(), w.newModel()
	for region := range w.regions {
		for range w.sitesPerRegion {
			w.addSite(region)
		}
	}
	for cell := range cellCount {
		w.ledgers[cell] = w.newLedger(cell)
		var voters []string
		for i := range w.voters {
			voters = append(voters, w.region((i + cell) % w.regions)[i/w.regions].name)
		}
		for _, name := range voters {
			w.byName[name].founds[cell] = voters
		}
		for _, s := range w.sites {
			s.roster.Learn(cellID(cell), group.Full(voters), 0)
		}
	}
	for _, s := range w.sites {
		s.start()
	}
}

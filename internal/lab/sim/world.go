package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/lab/agenda"
)

// world is everything in one run. Its time is true time, which no process can read.
type world struct {
	shape
	random *rand.Rand
	now    time.Duration
	agenda agenda.Agenda[func()]
	// trace is nil unless the run is being told; digest sums up every message either way.
	trace  io.Writer
	digest *xxhash.Digest
	counts Counts
	bug    bug

	sites       []*site
	byName      map[string]*site
	network     network
	ledgers     [cellCount]*ledger
	model       model
	controllers []*controller
	operators   []*operator
	editors     []*editor
	// quiet stops controllers and operators from starting anything new.
	quiet bool
	// backsUp has appends and pushes wait for their links now and then.
	backsUp bool
	// longLogs has a replica apply its committed log before it has started, as it does with one that is too long to hold.
	longLogs bool
	// freezes has the clock of a node stand still while that is paused.
	freezes bool
	// clockless has controllers say nothing of their clocks, as those of 0.6.0 do.
	clockless bool
	// era ends the faults of an earlier act, whose repairs must not disturb a later one.
	era int
	// delicate is called at moments when a fault would do most harm.
	delicate func()
}

// violation is a broken promise. It unwinds the run as a panic.
type violation struct {
	rule   rule
	detail string
}

func (v violation) Error() string { return string(v.rule) + ": " + v.detail }

func (w *world) fail(broken rule, format string, arguments ...any) {
	panic(violation{broken, fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, arguments...)})
}

func (w *world) tell(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) after(delay time.Duration, action func()) {
	w.agenda.Add(w.now+delay, action)
}

// runUntil runs for at most the limit, and reports whether the condition came true. A nil
// condition never does.
func (w *world) runUntil(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; w.now < end; {
		pause := min(end, w.now+50*time.Millisecond)
		for w.agenda.Due(pause) {
			at, action := w.agenda.Next()
			w.now = at
			action()
		}
		w.now = pause
		w.noteTrouble()
		if condition != nil && condition() {
			return true
		}
	}
	return false
}

func (w *world) runFor(period time.Duration) { w.runUntil(period, nil) }

func (w *world) chance(probability float64) bool { return w.random.Float64() < probability }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)+1))
}

func pick[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func shuffled[T any](w *world, items []T) []T {
	mixed := make([]T, len(items))
	for i, j := range w.random.Perm(len(items)) {
		mixed[i] = items[j]
	}
	return mixed
}

// weighted is one of several things that may happen next.
type weighted struct {
	weight int
	action func()
}

func (w *world) doOneOf(choices []weighted) {
	total := 0
	for _, choice := range choices {
		total += choice.weight
	}
	drawn := w.random.IntN(total)
	for _, choice := range choices {
		if drawn -= choice.weight; drawn < 0 {
			choice.action()
			return
		}
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func decode[M any, P interface {
	*M
	UnmarshalVT([]byte) error
}](encoded []byte) P {
	message := P(new(M))
	must(message.UnmarshalVT(encoded))
	return message
}

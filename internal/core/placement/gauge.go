package placement

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/wire"
)

const (
	// A mean of use follows its meter within about so many seconds.
	followSeconds = 24
	// Time that a site is denied is noticed sooner and forgotten later, so that a machine which is slow now and then counts as slow.
	noticeSeconds, forgetSeconds = 6, 90
	// A spell has passed if a machine that lost over spellShare of its time now loses under passedShare of that much.
	spellShare, passedShare = 0.2, 0.25
	// JudgedAfter is how long a site is watched before its means count.
	JudgedAfter = 11 * time.Second
	// A reading counts for no more than so many seconds, however long ago the last one was.
	longestReading = 6
)

// Gauge turns readings of one site's meters into recent means.
type Gauge struct {
	last    *wire.Meters
	means   *wire.Survey_Site
	watched float64
	// withheld has the last readings of that. Their median counts, so that one bad moment is not remembered.
	withheld []float64
	// inSpell says that much was withheld, and has been since.
	inSpell bool
}

// Take adds a reading, and what [Planner.Shares] says of the site. A node that has started again, or on other cores, is watched afresh.
//
// It reports whether a spell of withheld time has just passed. Where that is common, one is over before a voter could
// leave, and the next comes elsewhere. A patient gauge therefore notices such time as slowly as it forgets it.
func (g *Gauge) Take(now *wire.Meters, shares float64, patient bool) (passed bool) {
	last := g.last
	g.last = now
	if last == nil || now.At <= last.At || now.Own < last.Own || now.Machine != last.Machine {
		*g = Gauge{last: now, means: &wire.Survey_Site{}}
		return false
	}
	elapsed := now.At - last.At
	counted := min(elapsed, longestReading)
	g.watched += counted
	quick, slow := 1-math.Exp(-counted/noticeSeconds), 1-math.Exp(-counted/forgetSeconds)
	// The first readings make a plain mean.
	plain := counted / g.watched
	follow := func(mean *float32, value, rise, fall float64) {
		if value < float64(*mean) {
			rise = fall
		}
		*mean += float32(rise * (max(value, 0) - float64(*mean)))
	}
	m, usual := g.means, max(1-math.Exp(-counted/followSeconds), plain)
	follow(&m.Shares, shares, usual, usual)
	follow(&m.Worked, (now.Worked-last.Worked)/elapsed, usual, usual)
	follow(&m.Own, (now.Own-last.Own)/elapsed, usual, usual)
	follow(&m.Sent, (float64(now.Sent)-float64(last.Sent))/elapsed, usual, usual)
	g.withheld = append(g.withheld[max(len(g.withheld)-2, 0):], (now.Withheld-last.Withheld)/elapsed)
	withheld, notice := slices.Sorted(slices.Values(g.withheld))[(len(g.withheld)-1)/2], quick
	if patient {
		notice = slow
	}
	follow(&m.Withheld, withheld, max(notice, plain), max(slow, plain))
	spell := spellShare * float64(now.Cores)
	passed = g.inSpell && withheld < passedShare*spell
	g.inSpell = !passed && (g.inSpell || withheld > spell)
	heldBack := 0.0
	if now.HeldBack {
		heldBack = 1
	}
	// That is only a sample of the moment, so it takes several.
	follow(&m.HeldBack, heldBack, quick/2, slow)
	return passed
}

// Report returns the means, which have no cores while it is too early to tell. A site
// that cannot see its machine counts as having one core to itself.
func (g *Gauge) Report() *wire.Survey_Site {
	if g.watched < JudgedAfter.Seconds() {
		return &wire.Survey_Site{Machine: g.last.GetMachine()}
	}
	report := proto.CloneOf(g.means)
	report.Machine, report.Cores, report.Quota, report.Link = g.last.Machine, max(g.last.Cores, 1), g.last.Quota, g.last.Link
	return report
}

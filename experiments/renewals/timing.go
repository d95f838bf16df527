package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/experiments/relays"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/experiments/renewalsim"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
)

// samples are times that matter to a TTL.
type samples struct {
	// silence is between two renewals that a voter hears. It must stay below the TTL.
	silence []time.Duration
	// age is that of a controller's newest confirmed renewal, as it gets a newer one. Past the TTL
	// it was in doubt.
	age []time.Duration
}

type hearing struct {
	voter   *relays.Voter
	session lease.SessionID
}

// watch samples a fleet.
type watch struct {
	into    *samples
	heardAt map[hearing]time.Duration
}

func newWatch(fleet *renewalsim.Fleet) *watch {
	w := &watch{into: &samples{}, heardAt: map[hearing]time.Duration{}}
	fleet.Heard = func(_ *renewalsim.Site, cell group.ID, voter *relays.Voter) {
		fleet.Cell(cell).Sessions(func(session lease.Session) bool {
			if key := (hearing{voter, session.ID}); voter.HeardWithin(session.ID, 0) {
				w.into.silence, w.heardAt[key] = append(w.into.silence, fleet.Now-w.heardAt[key]), fleet.Now
			}
			return true
		})
	}
	sentAt, confirmed := map[[2]uint64]time.Duration{}, map[[2]uint64]time.Duration{}
	fleet.Renewed = func(session, sequence uint64) { sentAt[[2]uint64{session, sequence}] = fleet.Now }
	fleet.Confirmed = func(c *wire.Confirmation) {
		key := [2]uint64{c.Session, c.Cell}
		w.into.age, confirmed[key] = append(w.into.age, fleet.Now-confirmed[key]), sentAt[[2]uint64{c.Session, c.Sequence}]
	}
	return w
}

// lastFromAfar returns, for each voter that stopped hearing sessions at a split, when it heard the last.
func (w *watch) lastFromAfar(fleet *renewalsim.Fleet, splitAt time.Duration) []time.Duration {
	last := map[*relays.Voter]time.Duration{}
	for key, at := range w.heardAt {
		if old, found := last[key.voter]; at < fleet.Now-time.Second/2 && (!found || at-splitAt > old) {
			last[key.voter] = at - splitAt
		}
	}
	return slices.Collect(maps.Values(last))
}

// timing takes each fleet through a calm, a second without the links between regions, a second
// without a tenth of its sites, the death of those sites, and a lasting split.
func timing(shape renewalsim.Shape, fleets int) {
	var calm, split, blip samples
	var lastHeard, lastOfRegion []time.Duration
	for shape.Seed = range uint64(fleets) {
		fleet := renewalsim.New(shape)
		w := newWatch(fleet)
		victims := map[lease.SessionID]*renewalsim.Site{}
		for i, site := range fleet.All() {
			if i%10 == 0 && i%shape.Sites < shape.Sites-2 && !slices.Contains(fleet.Layout(i/shape.Sites).Busy(), site.Name) {
				victims[lease.SessionID(site.Session)] = site
			}
		}
		cut := func(cut bool) {
			for _, site := range victims {
				site.Cut = cut
			}
		}
		fault := func(into *samples, set func(bool)) {
			w.into = into
			set(true)
			fleet.Run(time.Second)
			set(false)
			fleet.Run(2 * time.Second)
		}
		// Relays that start together stay in step for a while, but not for the life of a fleet.
		random := rand.New(rand.NewPCG(shape.Seed, 1))
		for region := range len(fleet.All()) / shape.Sites {
			for _, name := range append(fleet.Layout(region).Busy(), fleet.Site(region, shape.Sites-1).Name) {
				fleet.Run(time.Duration(random.Int64N(int64(limits.RenewalPeriod))))
				fleet.Named(name).Restart()
			}
		}
		fleet.Run(8 * time.Second)
		fault(&calm, func(bool) {})
		fault(&split, func(on bool) { fleet.Split = on })
		fault(&blip, cut)
		cut(true)
		diedAt := fleet.Now
		fleet.Run(time.Second)
		for key, at := range w.heardAt {
			if victims[key.session] != nil && at > diedAt-time.Second/2 {
				lastHeard = append(lastHeard, at-diedAt)
			}
		}
		fleet.Split, diedAt = true, fleet.Now
		fleet.Run(time.Second)
		lastOfRegion = append(lastOfRegion, w.lastFromAfar(fleet, diedAt)...)
	}
	fmt.Println("ms: mean, p50, p99, p99.99, max")
	show("calm: silence", calm.silence, 0)
	show("calm: age", calm.age, 0)
	show("regions split: silence", split.silence, time.Second*3/4)
	show("regions split: age", split.age, time.Second)
	show("site cut off: silence", blip.silence, time.Second*3/4)
	show("site cut off: age", blip.age, time.Second)
	show("site dead: last heard", lastHeard, -time.Second)
	show("region dark: last heard", lastOfRegion, -time.Second)
}

// show sums up the times above a floor, which leaves out those that a fault did not touch.
func show(name string, times []time.Duration, floor time.Duration) {
	times = slices.DeleteFunc(times, func(t time.Duration) bool { return t <= floor })
	slices.Sort(times)
	var sum time.Duration
	for _, t := range times {
		sum += t
	}
	n := len(times)
	fmt.Printf("%-24s %6d %6d %6d %6d %6d\n", name, sum.Milliseconds()/int64(n), times[n/2].Milliseconds(), times[n*99/100].Milliseconds(),
		times[n*9999/10000].Milliseconds(), times[n-1].Milliseconds())
}

package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/kestrel/audit/record"
)

// lease is what is known of one fence.
type lease struct {
	grant, owner, belief, lost *record.Entry
	// given says that the owner gave the lease up itself, or was asked to.
	given    bool
	acquired bool
}

func (t *timeline) leases() map[uint64]*lease {
	leases := map[uint64]*lease{}
	for _, e := range t.entries {
		if leases[e.Fence] == nil {
			leases[e.Fence] = new(lease)
		}
		l := leases[e.Fence]
		switch {
		case e.Kind == record.Belief:
			l.belief = e
		case e.Kind == record.Acquire:
			l.acquired = true
		case e.Kind == record.Event && e.Detail == "granted":
			if l.grant != nil {
				t.broken("fences-rise", "one fence was granted twice", e, l.grant)
			}
			if e.Fence >= 1<<53 {
				t.broken("fences-rise", "a fence is not below 2^53", e)
			}
			l.grant = e
		case e.Kind == record.Event && e.Detail == "lost":
			l.lost = e
		case e.Kind == record.Release, e.Kind == record.Handoff, e.Kind == record.Delete, e.Kind == record.Event && e.Detail == "recalled", goesWithItsChain(e):
			l.given = true
		}
		if e.Owner != "" && e.Kind != record.Handoff && e.Kind != record.DrainTo {
			if l.owner != nil && l.owner.Owner != e.Owner {
				t.broken("fences-rise", "one fence has two owners", e, l.owner)
			}
			l.owner = e
		}
	}
	return leases
}

func (t *timeline) checkLeases() {
	_, class := record.Split(t.key)
	leases := t.leases()
	// ended[i] is the earliest sighting among those at or past the i-th position.
	rising := slices.SortedFunc(slices.Values(t.sightings), func(a, b sighting) int { return a.at.compare(b.at) })
	ended := slices.Clone(rising)
	for i := len(ended) - 2; i >= 0; i-- {
		if ended[i+1].Return < ended[i].Return {
			ended[i] = ended[i+1]
		}
	}
	for fence, l := range leases {
		// The rest of a chain comes with its handle, which checkChains demands.
		unasked := class == record.Chain && !strings.HasSuffix(t.key, record.ChainHandle)
		if l.grant != nil && !l.grant.Pushed && !l.acquired && !unasked && !slices.ContainsFunc(t.entries, func(e *record.Entry) bool {
			return e.Kind == record.Acquire && e.Process == l.grant.Process && e.Outcome == ""
		}) {
			t.broken("failed-acquire", "a controller became owner though its acquires had failed", l.grant)
		}
		i := sort.Search(len(rising), func(i int) bool { return rising[i].at.compare(position{fence, over, 0}) >= 0 })
		if l.belief == nil || i == len(rising) || class == record.Wild {
			continue
		}
		t.Counts["beliefs judged"]++
		end := ended[i]
		closed := slices.ContainsFunc(t.kinds[record.Close], func(e *record.Entry) bool {
			return e.Process == l.belief.Process && e.Call <= end.Return
		})
		// A dead process has no use for its deadline. That it could not act is still judged.
		killed := slices.ContainsFunc(t.kinds[record.Kill], func(e *record.Entry) bool {
			return runsIn(l.belief.Process, e.Detail) && e.Call <= end.Return
		})
		switch {
		case l.belief.Call > end.Return:
			t.broken("one-believer", fmt.Sprintf("a controller could still act %v after its lease was seen to be over", l.belief.Call-end.Return), l.belief, end.Entry, l.grant)
		case l.given, closed, killed:
		case l.belief.Until > end.Return:
			t.broken("one-believer", fmt.Sprintf("a lease was seen to be over %v before its deadline", l.belief.Until-end.Return), l.belief, end.Entry, l.grant, l.lost)
		default:
			t.noteMargin(end.Return - l.belief.Until)
		}
	}
	if first := t.entries[0]; class == record.Once && first.Kind == record.Acquire && first.Never() && len(rising) > 0 {
		t.broken("refused-never-applies", "a refused acquire created its record", first, rising[0].Entry)
	}
	for _, e := range t.entries {
		if e.Detail != record.Final {
			continue
		}
		if l := leases[e.Fence]; e.Owner != "" && (l.belief == nil || l.belief.Call < e.Call) && !t.superseded(e) {
			t.broken("settles", "the record's owner does not know that it is", e, l.grant, l.belief, l.lost)
		} else if e.Owner == "" && alwaysOwned(class) && !t.superseded(e) && class != record.Queued && class != record.Guarded {
			t.broken("settles", "the record has no owner, though heirs stand by", e)
		}
	}
}

// superseded reports whether the record changed hands after a read, as failback makes it do.
func (t *timeline) superseded(read *record.Entry) bool {
	return slices.ContainsFunc(t.sightings, func(s sighting) bool { return s.Fence > read.Fence })
}

func alwaysOwned(class string) bool {
	return slices.Contains([]string{record.Kept, record.Bundled, record.Queued, record.Chain, record.Guarded}, class)
}

// checkRounds holds each round to its claims.
func (c *checker) checkRounds() {
	for _, round := range c.kinds[record.Round] {
		for _, t := range c.keys {
			home, class := record.Split(t.key)
			claims := round.Claims
			if slices.Contains(claims.Served, home) && alwaysOwned(class) && claims.Until-claims.From > promised {
				t.checkFailover(round)
			}
			if slices.Contains(claims.Stopped, home) {
				t.checkStopped(round)
			}
			if slices.Contains(claims.SafeHomes, home) && class != record.Wild {
				t.checkEvictions(round)
			}
			if claims.Detour {
				t.checkDetour(round)
			}
		}
	}
}

// checkFailover demands that, whoever owned the record and whatever became of it, somebody may act
// on it in the last seconds of the promised time, has written to it by then, and still can.
func (t *timeline) checkFailover(round *record.Entry) {
	from, to := round.Claims.From+promised-5*time.Second, round.Claims.From+promised
	var believed, written, writable bool
	var last *record.Entry
	var granted time.Duration
	for _, e := range t.entries {
		if e.Kind == record.Event && e.Call < to {
			last = e
			if e.Detail == "granted" && e.Pushed && e.Call > round.Call {
				t.Counts["failovers in time"]++
			}
		}
		if e.Kind == record.Event && e.Detail == "granted" && round.Claims.From < e.Call && e.Call < round.Claims.Until {
			granted = cmp.Or(granted, e.Call-round.Claims.From)
		}
		believed = believed || (e.Kind == record.Belief && from <= e.Call && e.Call <= to)
		if e.Kind == record.Put && e.Outcome == record.OK && e.Call > round.Claims.From {
			written, writable = written || e.Return <= to, writable || (from <= e.Return && e.Return <= round.Claims.Until)
		}
	}
	if !believed && t.unwanted(round.Claims, from, to) {
		t.Counts["records that nobody waited for"]++
		return
	}
	t.Counts["records judged for failover"]++
	_, class := record.Split(t.key)
	// Only these change hands for no other reason than a fault.
	if class == record.Kept {
		t.Counts[slowestFailover] = max(t.Counts[slowestFailover], int(granted.Milliseconds()))
	}
	switch {
	case !believed:
		t.broken("failover", t.key+" had no working owner 15 s after the faults", round, last)
	case class == record.Guarded:
		// Its program writes without a session, so only through its own site's node.
	case round.Claims.SlowCommits:
	case !written:
		t.broken("keeps-serving", t.key+" was not written in the 15 s after the faults", round, last)
	case !writable:
		t.broken("keeps-serving", t.key+" has an owner that gets no more writes through", append([]*record.Entry{round, last}, t.sinceLastWrite(from, to)...)...)
	}
}

// sinceLastWrite returns the last write that was saved before from, and the first calls under its fence that
// ended later and began by to. They show whether the owner's writes failed, or it made none.
func (t *timeline) sinceLastWrite(from, to time.Duration) []*record.Entry {
	const shown = 8
	var saved *record.Entry
	for _, e := range t.entries {
		if e.Kind == record.Put && e.Outcome == record.OK && e.Return < from {
			saved = e
		}
	}
	if saved == nil {
		return nil
	}
	calls := []*record.Entry{saved}
	for _, e := range t.entries {
		usesLease := slices.Contains([]record.Kind{record.Put, record.Prepare, record.Handoff, record.Release}, e.Kind)
		if usesLease && e != saved && e.Fence == saved.Fence && overlaps(e, saved.Return, to) {
			calls = append(calls, e)
		}
	}
	return calls[:min(len(calls), shown)]
}

// unwanted reports whether the record's last owner had released it, and no controller in reach then
// waited for it. A release passes a record to its queue alone, so nobody is owed a grant.
func (t *timeline) unwanted(claims *record.Claims, from, to time.Duration) bool {
	var last uint64
	for _, s := range t.sightings {
		if s.Return <= to {
			last = max(last, s.Fence)
		}
	}
	i := slices.IndexFunc(t.entries, func(e *record.Entry) bool {
		return e.Kind == record.Release && e.Fence == last && e.Call <= to && !e.Never()
	})
	return i >= 0 && !slices.ContainsFunc(t.entries, func(e *record.Entry) bool {
		return e.Detail == record.Waiting && slices.Contains(claims.Reachable, e.Controller()) && e.Call <= from &&
			(e.Return > from || (e.Return == 0 && !t.replaced(e.Process, from)))
	})
}

// replaced reports whether a later incarnation of the process had started by then.
func (c *checker) replaced(process string, by time.Duration) bool {
	name := (&record.Entry{Process: process}).Controller()
	for _, e := range slices.Backward(c.kinds[record.Report]) {
		if e.Call <= by && e.Controller() == name {
			return e.Process != process
		}
	}
	return false
}

func (t *timeline) checkStopped(round *record.Entry) {
	// A signal is sent at once, but may take a moment to stop the process.
	const signalDelay = 100 * time.Millisecond
	for _, e := range t.entries {
		if e.Outcome == "" || e.Call < round.Claims.From+signalDelay || e.Return > round.Claims.Until {
			continue
		}
		t.Counts["calls without a majority"]++
		if e.Outcome == record.OK && (e.Kind == record.Put || e.Kind == record.Get || (e.Kind == record.Acquire && !e.Pushed && !t.heldAt(e))) {
			t.broken("needs-majority", "a call succeeded while a majority of its cell was down", e, round)
		}
	}
}

// checkDetour demands that no lease's write runs out of the library's time, and notes the longest wait.
func (t *timeline) checkDetour(round *record.Entry) {
	// An actor that sets a limit of its own gives up well before this.
	const impatience = 5 * time.Second
	for _, e := range t.entries {
		if e.Kind != record.Put || e.Detail != "" || e.Outcome == "" || e.Call < round.Call-time.Second ||
			!overlaps(e, round.Claims.From, round.Claims.Until) || !slices.Contains(round.Claims.Safe, e.Controller()) {
			continue
		}
		t.Counts["writes judged past a broken link"]++
		wait := e.Return - e.Call
		t.Counts[longestDetour] = max(t.Counts[longestDetour], int(wait.Milliseconds()))
		if wait > impatience && (e.Outcome == record.Unknown || e.Outcome == record.Refused) {
			t.broken("goes-round", fmt.Sprint("one broken link failed a write after ", wait), e, round)
		}
	}
}

func (t *timeline) checkEvictions(round *record.Entry) {
	// An earlier round's expiry is over by the time that a later renewal is confirmed.
	believed := map[uint64]*record.Entry{}
	start, _ := slices.BinarySearchFunc(t.entries, round.Call, func(e *record.Entry, at time.Duration) int { return cmp.Compare(e.Call, at) })
	for _, e := range t.entries[start:] {
		if e.Call > round.Return+time.Second {
			break
		}
		if !slices.Contains(round.Claims.Safe, e.Controller()) {
			continue
		}
		switch {
		case e.Kind == record.Belief:
			if believed[e.Fence] == nil {
				t.Counts["healthy leases judged"]++
			}
			believed[e.Fence] = e
		case e.Kind == record.Release || e.Kind == record.Handoff || e.Kind == record.Delete || goesWithItsChain(e):
			delete(believed, e.Fence)
		case e.Kind == record.Event && e.Detail == "lost" && believed[e.Fence] != nil:
			t.broken("no-eviction", "a healthy controller lost its lease", e, believed[e.Fence], round)
		}
	}
}

// noteMargin takes the time from a living owner's deadline to the first sight of its lease's end.
func (t *timeline) noteMargin(margin time.Duration) {
	const least = "least margin after a deadline in ms"
	t.Counts["deadlines judged"]++
	if before, known := t.Counts[least]; !known || int(margin.Milliseconds()) < before {
		t.Counts[least] = int(margin.Milliseconds())
	}
}

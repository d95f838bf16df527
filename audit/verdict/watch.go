package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/audit/record"
)

// checkWatches demands that each watch is an unbroken part of one history of its home. What the
// changes say of the records has been checked with the other sightings.
func (c *checker) checkWatches() {
	watches, revisions := map[string][]*record.Entry{}, map[string]*record.Entry{}
	for _, e := range c.kinds[record.Change] {
		watches[e.Watch] = append(watches[e.Watch], e)
		if e.Fence == 0 {
			continue
		}
		home, _ := record.Split(e.Key)
		name := fmt.Sprint(home, " ", e.Revision)
		if other := revisions[name]; other != nil && content(other) != content(e) {
			c.broken("watch-agrees", "one revision has two changes", e, other)
		}
		revisions[name] = e
	}
	created := map[[2]string]bool{}
	for _, e := range c.kinds[record.Put] {
		if e.Detail == record.Created {
			created[[2]string{e.Key, e.Value}] = true
		}
	}
	creates := func(e *record.Entry) bool {
		return e.Detail == "put" && e.Version == 1 && created[[2]string{e.Key, e.Value}]
	}
	for _, name := range slices.Sorted(maps.Keys(watches)) {
		c.checkWatch(watches[name], creates)
	}
	c.checkFedBatches()
}

// checkFedBatches demands that two puts share a feed's batch exactly if they were made as one.
func (c *checker) checkFedBatches() {
	made := map[[2]string]*record.Entry{}
	for _, e := range c.kinds[record.Put] {
		made[[2]string{e.Key, e.Value}] = e
	}
	fedAs, madeAs := map[string]string{}, map[string]string{}
	for _, e := range c.kinds[record.Change] {
		put := made[[2]string{e.Key, e.Value}]
		if e.Batch == "" || e.Detail != "put" || put == nil {
			continue
		}
		batch := cmp.Or(put.Batch, put.Value)
		if cmp.Or(fedAs[batch], e.Batch) != e.Batch || cmp.Or(madeAs[e.Batch], batch) != batch {
			c.broken("feed-whole", "a feed has split a batch, or joined two", e, put)
		}
		fedAs[batch], madeAs[e.Batch] = e.Batch, batch
		c.Counts["puts in feeds"]++
	}
}

func content(e *record.Entry) string {
	return fmt.Sprint(e.Key, " ", e.Detail, " ", e.Fence, " ", e.Version, " ", e.Value, " ", e.Owner)
}

func (c *checker) checkWatch(changes []*record.Entry, creates func(*record.Entry) bool) {
	// A create shows as its put and then its grant. Releases before 0.5.0 showed the grant first.
	var previous, ungranted *record.Entry
	var grantOwed bool
	latest, seen := map[string]*record.Entry{}, map[string]bool{}
	for _, e := range changes {
		if e.Fence == 0 {
			continue
		}
		if previous != nil && e.Revision <= previous.Revision {
			c.broken("watch-order", "a change came twice or out of order", e, previous)
		}
		before, made := latest[e.Key], ungranted
		switch ungranted = nil; {
		case made != nil && grants(e, made):
		case made != nil && grantOwed:
			c.broken("watch-complete", "a create is not followed by its grant", e, made)
		case creates(e) && e.Owner != "" && (before == nil || before.Detail == "delete" && e.Fence > before.Fence):
			ungranted, grantOwed = e, before != nil
		case before != nil && !follows(before, e):
			c.broken("watch-complete", "the change cannot follow the record's last one", e, before)
		}
		previous, latest[e.Key] = e, e
		seen[e.Value], seen[fmt.Sprint(e.Key, e.Detail, e.Fence)] = true, true
	}
	// Whatever began after the watch had started must be in it, as far as it got. The runner's
	// last watches outlive the traffic, so they must get to the end.
	start := changes[0]
	if start.Detail != "started" {
		return
	}
	home, _ := record.Split(start.Key)
	whole := start.Process == "runner" && changes[len(changes)-1].Detail != "compacted" &&
		slices.ContainsFunc(c.kinds[record.Get], func(e *record.Entry) bool { return e.Detail == record.Final })
	for kind, change := range map[record.Kind]string{record.Put: "put", record.Delete: "delete", record.Acquire: "owner"} {
		for _, e := range c.kinds[kind] {
			if other, _ := record.Split(e.Key); other != home || e.Call < start.Call || e.Outcome != record.OK || e.Pushed {
				continue
			}
			c.Counts["changes owed to watches"]++
			if (kind == record.Put && seen[e.Value]) || (kind != record.Put && seen[fmt.Sprint(e.Key, change, e.Fence)]) ||
				(kind == record.Acquire && c.keys[e.Key].heldAt(e)) {
				continue
			}
			if last := latest[e.Key]; last != nil && (last.Fence > e.Fence || (kind == record.Put && last.Fence == e.Fence && last.Version > e.Version)) {
				c.broken("watch-complete", "the watch skipped this", e, start)
			} else if whole {
				c.broken("watch-catches-up", "the watch never got this", e, changes[len(changes)-1])
			}
		}
	}
}

// grants reports whether a change is the grant that belongs to the put of a create.
func grants(e, put *record.Entry) bool {
	return e.Detail == "owner" && e.Key == put.Key && e.Revision == put.Revision+1 && e.Fence == put.Fence && e.Version == 1 && e.Owner == put.Owner
}

// follows is the model of a record, as a step from one change to the next.
func follows(before, e *record.Entry) bool {
	owned := before.Detail != "delete" && before.Owner != ""
	switch {
	case e.Detail == "put":
		return owned && e.Fence == before.Fence && e.Version == before.Version+1
	case e.Detail == "delete":
		return owned && e.Fence == before.Fence
	case e.Owner == "":
		return owned && e.Fence == before.Fence && e.Version == before.Version
	case before.Detail == "delete":
		return e.Fence > before.Fence && e.Version == 0
	}
	return e.Fence > before.Fence && e.Version == before.Version
}

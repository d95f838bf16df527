package reads

import (
	"context"
	"encoding/base64"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// A cell has feedPatience to show that it serves. A home that cannot be read is tried again after feedRetry.
	feedPatience = 5 * time.Second
	feedRetry    = 500 * time.Millisecond
	// progressPeriod is how often a consumer is told of changes outside its prefix.
	progressPeriod = 3 * time.Second
)

// fedHome is one home of a feed. One goroutine at a time has it.
type fedHome struct {
	feed *feed
	// keys is what the home's keys under the feed's prefix begin with.
	name, keys string
	fromNow    bool
	// least is the smallest page worth asking for.
	least int
	// at is how far the consumer has been sent every change. told is the last revision that it was given.
	at     *wire.FeedPosition
	told   uint64
	toldAt time.Time
	// cell is where the home last caught up. toldRegion is the last that a backup was given.
	cell       group.ID
	toldRegion string
	// realm is the home's, if the root's map had it when the feed took it up.
	realm string
}

func (f *feed) newHome(name, position string, fromNow bool) (*fedHome, error) {
	names, _ := limits.Opens(f.prefix, name)
	h := &fedHome{feed: f, name: name, keys: name + "/" + names, least: leastAnswerBytes, at: &wire.FeedPosition{}, realm: f.realms[name]}
	if err := f.who.MayReadKey(h.keys); err != nil {
		return nil, err
	}
	if position == "" {
		h.at.Incarnation, h.at.InSnapshot, h.fromNow = f.mark, true, fromNow
		return h, nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(position)
	if err != nil || h.at.UnmarshalVT(encoded) != nil || h.position() != position {
		return nil, failure.Invalid("the cursor's position for home %q is damaged, or is of another home or prefix, or another kind of feed", name)
	}
	if h.at.Incarnation != f.mark {
		return nil, failure.New(kestrelv1.Failure_COMPACTED, "the cursor of home %q is of another cluster, or of one that this one has replaced", name)
	}
	h.told = h.at.Revision
	return h, nil
}

// position encodes where the home is. Its checksum covers all of that, and the keys that it is about.
func (h *fedHome) position() string {
	h.at.Checksum = 0
	h.at.Checksum = crc32.ChecksumIEEE(append(wire.Encode(h.at), h.keys...))
	if h.feed.ownersOnly {
		// No other feed may resume here, since it would miss the writes.
		h.at.Checksum = ^h.at.Checksum
	}
	return base64.RawURLEncoding.EncodeToString(wire.Encode(h.at))
}

// batch makes one that takes the consumer to the home's position.
func (h *fedHome) batch(kind kestrelv1.FeedBatch_Kind, changes []*kestrelv1.Change) *kestrelv1.FeedBatch {
	h.told = h.at.Revision
	return h.tellRealm(&kestrelv1.FeedBatch{Kind: kind, Home: h.name, Position: h.position(), Changes: changes, Region: h.takeRegion()})
}

// takeRegion returns the home's region if a backup has yet to be told of it.
func (h *fedHome) takeRegion() (region string) {
	if region = h.untoldRegion(); region != "" {
		h.toldRegion = region
	}
	return region
}

// untoldRegion looks anew each time, since a retired region's cells pass to its successor under their old IDs.
func (h *fedHome) untoldRegion() string {
	if !h.feed.forBackup || h.cell == 0 {
		return ""
	}
	if region := h.feed.regionOf(h.cell); region != h.toldRegion {
		return region
	}
	return ""
}

// catchUp sends the home's snapshot and past, and then passes the home to its cell's query. If it returns an obstacle,
// it has paused, and should be called again.
func (h *fedHome) catchUp(ctx context.Context) (obstacle error) {
	cell, err := h.tryCatchUp(ctx)
	if err == nil {
		h.feed.join(ctx, cell, h)
		return nil
	}
	if reason := failure.Of(err).Detail.Reason; reason != kestrelv1.Failure_REFUSED && reason != kestrelv1.Failure_UNKNOWN {
		h.feed.end(err)
		return nil
	}
	h.feed.lags.noteTry(h.name, err)
	sleep.For(ctx, feedRetry)
	return err
}

func (h *fedHome) tryCatchUp(ctx context.Context) (group.ID, error) {
	began := time.Now()
	present, err := h.begin(ctx)
	if err != nil {
		return 0, err
	}
	for ctx.Err() == nil {
		answer, err := h.step(ctx)
		if err != nil {
			return 0, err
		}
		h.feed.lags.noteTry(h.name, nil)
		if !h.at.InSnapshot && !answer.More && h.at.Revision >= present {
			h.feed.lags.noteHead(h.name, head{present, began})
			return answer.cell, nil
		}
	}
	return 0, ctx.Err()
}

// begin makes sure that the home keeps its history, and returns its present revision.
func (h *fedHome) begin(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, feedPatience)
	defer cancel()
	now, err := h.present(ctx)
	if err != nil {
		return 0, err
	}
	if reached := max(h.at.Revision, h.at.ListedAt); reached > now.Position {
		return 0, failure.New(kestrelv1.Failure_COMPACTED, "home %q has reached only revision %d, and the cursor is at %d", h.name, now.Position, reached)
	}
	h.beginLabels(now.Relabelled, now.MarksLabels)
	present, err := h.feed.server.follow(ctx, h.name, now)
	if err != nil || !h.fromNow {
		return present, err
	}
	h.fromNow, h.at.InSnapshot, h.at.Revision = false, false, present
	return present, h.feed.tellBeginning(h.batch(kestrelv1.FeedBatch_SYNCED, nil))
}

// beginLabels takes the home's last relabelling, and whether its cell marks them. A consumer that may have missed some is to be told all labels.
func (h *fedHome) beginLabels(relabelled uint64, marks bool) {
	missed := !h.at.MarksLabels || h.feed.readsRelabelled && !h.at.ReadsRelabelled
	if h.at.InSnapshot && h.at.Settled == "" {
		// The snapshot has yet to begin, and will show the earlier relabellings.
		h.at.Relabelled = relabelled
	} else if marks && missed {
		h.at.LabelsAfter = new("")
	}
	h.at.MarksLabels = h.at.MarksLabels || marks
	h.at.ReadsRelabelled = h.feed.readsRelabelled && (h.at.ReadsRelabelled || marks)
}

// awaitsMarks reports whether the fleet's format marks relabellings, and the home's position is from before that.
func (h *fedHome) awaitsMarks() bool {
	maps := h.feed.server.config.Maps
	return !h.at.MarksLabels && maps != nil && maps.Atlas().Format() >= replica.Format070
}

// present reads where the home is now. A cell takes up a format with its next entry, so an idle one is given an entry.
func (h *fedHome) present(ctx context.Context) (found, error) {
	server := h.feed.server
	now, err := server.position(ctx, h.name)
	if err != nil || now.MarksLabels || !h.awaitsMarks() {
		return now, err
	}
	now.Followed = false
	if _, err := server.follow(ctx, h.name, now); err != nil {
		return now, err
	}
	if now, err = server.position(ctx, h.name); err == nil && !now.MarksLabels {
		return now, failure.New(kestrelv1.Failure_REFUSED, "the cell of home %q has yet to hear of the new format", h.name)
	}
	return now, err
}

// step sends one page of records or of changes.
//
// A snapshot's pages are read at different moments. Say the keys up to m were read at revision 10, and those up to t at 14. Then
// the changes 11 to 14 follow, but only of the keys up to m. The consumer now has all up to t as of 14, and the next page is read.
func (h *fedHome) step(ctx context.Context) (answer found, _ error) {
	ask, take := h.askEvents, h.takeEvents
	if h.at.InSnapshot && h.at.Revision < h.at.ListedAt {
		take = h.takeCorrections
	} else if h.at.InSnapshot {
		ask, take = h.askRecords, h.takeRecords
	}
	r := h.feed.read("past", h.name)
	claim, err := r.within(ctx, h.least, func(maxBytes int) (needs int, err error) {
		answer, err = ask(ctx, maxBytes)
		return int(answer.GetNeedsBytes()), err
	})
	if err != nil {
		return found{}, err
	}
	defer claim.Release()
	h.least = leastAnswerBytes
	if answer.More {
		h.least = leastPageBytes
	}
	h.cell = answer.cell
	h.feed.send(r, claim, take(answer.Answer), h)
	return answer, nil
}

func (h *fedHome) query() *wire.WatchQuery {
	query := &wire.WatchQuery{Prefix: h.keys, After: h.at.Revision, Whole: true, OwnersOnly: h.feed.ownersOnly}
	if !h.at.InSnapshot && !h.feed.ownersOnly {
		query.Relabelled, query.LabelsAfter = new(h.at.Relabelled), h.at.LabelsAfter
	}
	return query
}

func (h *fedHome) askEvents(ctx context.Context, maxBytes int) (found, error) {
	return h.feed.server.events(ctx, h.name, h.query(), maxBytes, lagWait)
}

func (h *fedHome) askRecords(ctx context.Context, maxBytes int) (found, error) {
	query := listQuery(&wire.ListQuery{Prefix: h.keys, After: h.at.Settled, Values: !h.feed.ownersOnly, ForFeed: true})
	query.MaxBytes = uint32(maxBytes)
	return h.feed.server.listHome(ctx, h.name, query, nil)
}

func (h *fedHome) takeRecords(answer *wire.Answer) []*kestrelv1.FeedBatch {
	var changes []*kestrelv1.Change
	kind := kestrelv1.Change_PUT
	if h.feed.ownersOnly {
		kind = kestrelv1.Change_OWNER
	}
	for _, record := range answer.Records {
		changes = append(changes, &kestrelv1.Change{Kind: kind, Revision: answer.Position, Record: publicRecord(record), Heritage: h.feed.heritageOf(record)})
	}
	h.at.Listed, h.at.ListedAll, h.at.ListedAt = strings.Clone(answer.Next), !answer.More, answer.Position
	if h.at.Settled == "" {
		h.at.Revision = answer.Position
	}
	return h.snapshotPart(changes)
}

func (h *fedHome) takeCorrections(answer *wire.Answer) []*kestrelv1.FeedBatch {
	wire.RestoreSameOwners(answer.Events)
	events := slices.DeleteFunc(answer.Events, func(e *wire.Event) bool { return e.Revision > h.at.ListedAt || e.Record.GetKey() > h.at.Settled })
	h.at.Revision = min(answer.Position, h.at.ListedAt)
	return h.snapshotPart(h.feed.changesOf(events))
}

func (h *fedHome) snapshotPart(changes []*kestrelv1.Change) []*kestrelv1.FeedBatch {
	if at := h.at; at.Revision >= at.ListedAt {
		h.at = &wire.FeedPosition{
			Incarnation: at.Incarnation, Revision: at.Revision, InSnapshot: !at.ListedAll, Settled: at.Listed,
			Relabelled: at.Relabelled, MarksLabels: at.MarksLabels, LabelsAfter: at.LabelsAfter, ReadsRelabelled: at.ReadsRelabelled,
		}
	}
	kind := kestrelv1.FeedBatch_SYNCED
	if h.at.InSnapshot {
		kind = kestrelv1.FeedBatch_SNAPSHOT
	}
	return []*kestrelv1.FeedBatch{h.batch(kind, changes)}
}

func (h *fedHome) takeEvents(answer *wire.Answer) []*kestrelv1.FeedBatch {
	take := h.takeBatches
	if h.feed.ownersOnly {
		take = h.takeOwners
	}
	batches := take(answer)
	h.at.Revision = answer.Position
	if answer.AllLabels {
		h.at.LabelsAfter = nil
	}
	if h.told != h.at.Revision && time.Since(h.toldAt) >= progressPeriod || h.untoldRegion() != "" {
		h.toldAt = time.Now()
		batches = append(batches, h.batch(kestrelv1.FeedBatch_PROGRESS, nil))
	}
	return batches
}

// takeBatches makes a batch of each write, or change of owner.
func (h *fedHome) takeBatches(answer *wire.Answer) (batches []*kestrelv1.FeedBatch) {
	changes, start := h.feed.changesOf(answer.Events), 0
	for i, e := range answer.Events {
		end := i + 1
		if end < len(changes) && answer.Events[end].Joined {
			continue
		}
		h.at.Revision = e.Revision
		h.at.Relabelled = max(h.at.Relabelled, e.Relabelling.GetNumber())
		if answer.AllLabels && end == len(changes) {
			h.at.LabelsAfter = nil
		} else if e.Relabelling != nil && e.Relabelling.Number == 0 {
			h.at.LabelsAfter = new(strings.Clone(e.Record.Key))
		}
		switch {
		case e.Relabelling == nil || h.feed.forBackup:
			batch := h.batch(kestrelv1.FeedBatch_CHANGES, changes[start:end])
			if h.feed.forBackup {
				batch.AtMs = answer.Events[start].AtMs
			}
			batches = append(batches, batch)
		case e.Relabelling.Visible:
			// Consumers count on each change having a revision of its own.
			progress := h.batch(kestrelv1.FeedBatch_PROGRESS, nil)
			progress.Relabelled = []*kestrelv1.Record{changes[i].Record}
			batches = append(batches, progress)
		}
		start = end
	}
	return batches
}

func (f *feed) changesOf(events []*wire.Event) []*kestrelv1.Change {
	changes := publicChanges(events)
	for i, e := range events {
		changes[i].Relabelled, changes[i].Heritage = e.Relabelling != nil, f.heritageOf(e.Record)
	}
	return changes
}

func (f *feed) heritageOf(record *wire.Record) *kestrelv1.Heritage {
	if !f.forBackup || record.GetHeritage() == nil {
		return nil
	}
	return &kestrelv1.Heritage{Origin: record.Heritage.Origin, Lot: record.Heritage.Lot}
}

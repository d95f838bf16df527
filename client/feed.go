package client

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
)

// Cursor is where a feed resumes: for each home, the position of the last batch that was applied. Save it with the changes.
type Cursor map[string]string

// Advance moves the cursor past a batch.
func (c Cursor) Advance(batch FeedBatch) {
	if batch.Home != "" {
		c[batch.Home] = batch.Position
	}
}

// FeedBatch is one step of a feed. Its changes belong together, and are to be applied in order.
type FeedBatch struct {
	Kind           FeedKind
	Home, Position string
	Changes        []Change
	// For [FeedProgress]: records whose pool or bundle has changed with no change of owner, without their values.
	Relabelled []Record
	// For [FeedStatus]: how many homes are not known to be current, and the first 100 of them that cannot be read now.
	// "*" stands for homes that may have been added.
	Behind      int
	Unreachable []string
	// AsOf is set in a status with no home behind. The batches before it have every write that was acknowledged by then.
	AsOf time.Time
	// CaughtUp is set in a status that follows every write from before the feed began, even if homes are behind again.
	CaughtUp bool

	message *kestrelv1.FeedBatch
}

// Message returns the batch as the API gave it, if the feed is [ForBackup].
func (b FeedBatch) Message() *kestrelv1.FeedBatch { return b.message }

// FeedKind says what a batch is.
type FeedKind string

// The kinds of batch.
const (
	// FeedSnapshot is part of a home's snapshot: records as [Written], or changes to those that came before.
	FeedSnapshot FeedKind = "snapshot"
	// FeedSynced is the last part. After it and after each later batch, the consumer has the home as it was at one moment.
	FeedSynced FeedKind = "synced"
	// FeedChanges is all that one write, batch or creation did under the prefix, or one change of owner.
	FeedChanges FeedKind = "changes"
	// FeedProgress has no changes. It moves the position past some outside the prefix, or past relabelled records.
	FeedProgress FeedKind = "progress"
	// FeedStatus is of no home. One comes first, or with [FromNow] after the [FeedSynced] of each home that has begun, and another whenever it would differ.
	// Within [FeedCurrentFor] of the last moment that the feed can vouch for, one says that homes are behind, whatever the cause.
	FeedStatus FeedKind = "status"
)

var feedKinds = map[kestrelv1.FeedBatch_Kind]FeedKind{
	kestrelv1.FeedBatch_SNAPSHOT: FeedSnapshot,
	kestrelv1.FeedBatch_SYNCED:   FeedSynced,
	kestrelv1.FeedBatch_CHANGES:  FeedChanges,
	kestrelv1.FeedBatch_PROGRESS: FeedProgress,
	kestrelv1.FeedBatch_STATUS:   FeedStatus,
}

// FeedOption changes where a feed starts, or what it yields.
type FeedOption func(*feed)

// FromNow gives an empty snapshot to the homes that exist now and are not in the cursor. Each has begun by the
// first [FeedStatus], or counts as unreachable until its [FeedSynced].
func FromNow() FeedOption { return func(f *feed) { f.request.FromNow = true } }

// OwnersOnly leaves out the writes, at the cells. The snapshot and all other changes are [OwnerChanged] or [Deleted], and come as soon as
// they are known. A batch may hold many. The cursor fits only such a feed.
func OwnersOnly() FeedOption { return func(f *feed) { f.request.OwnersOnly = true } }

// EveryStatus also yields the statuses that differ only in AsOf or CaughtUp, about two a second. It is for a consumer that passes the
// batches on, and must judge for itself whether they are current where they arrive.
func EveryStatus() FeedOption { return func(f *feed) { f.everyStatus = true } }

// ForBackup has [FeedBatch.Message] give all that a restore needs. With [FromNow], a home may then begin late, at its [FeedSynced].
func ForBackup() FeedOption { return func(f *feed) { f.request.ForBackup = true } }

// OfRealm limits a feed [ForBackup] of all homes to those of a realm, or with "" of none. Only a node in the realm gives it.
func OfRealm(realm string) FeedOption { return func(f *feed) { f.request.Realm = &realm } }

// Feed yields a snapshot of the records under a prefix and then every change to them, once, in whole batches, and in order
// within each home. The prefix is read as a certificate's is: "nyc/billing/", the key space "subscribers.", "*/radios/" in every
// home, or "" for all. Homes that are in the cursor resume there instead. The cursor may be nil, and is not changed.
//
// The feed carries on through failures of nodes and moves of homes. It ends without an error when ctx does, and with one if
// no node answers within the client's timeout, or if the changes after the cursor are no longer kept ([ErrCompacted]).
func (c *Client) Feed(ctx context.Context, prefix string, cursor Cursor, options ...FeedOption) iter.Seq2[FeedBatch, error] {
	return func(yield func(FeedBatch, error) bool) {
		f := &feed{request: &kestrelv1.FeedRequest{Prefix: prefix, Cursor: Cursor{}}, yield: yield}
		maps.Copy(f.request.Cursor, cursor)
		for _, option := range options {
			option(f)
		}
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, kestrelv1.RelabelledHeader, "1"))
		defer cancel()
		pages, ended := make(chan feedPage), make(chan error, 1)
		go func() { ended <- (&feedCalls{client: c, request: f.request, pages: pages}).run(ctx) }()
		f.consume(pages, ended)
	}
}

// feed is the consumer's side. It never waits for a node, and so can always take back its word that no home is behind.
type feed struct {
	// request belongs to the calls once they have begun, but for its options.
	request     *kestrelv1.FeedRequest
	everyStatus bool
	yield       func(FeedBatch, error) bool
	// status is the last that was yielded. While that has no home behind, asOf is the last moment that the feed can vouch for.
	status *FeedBatch
	asOf   clock.Instant
	homes  int
}

func (f *feed) consume(pages <-chan feedPage, ended <-chan error) {
	for f.checkCurrent() {
		var look <-chan time.Time
		if !f.asOf.IsZero() {
			// A timer counts no suspend.
			look = time.After(min(currentLeft(f.asOf), time.Second))
		}
		select {
		case <-look:
		case page := <-pages:
			f.homes = page.homes
			for _, batch := range page.batches {
				if !f.deliver(batch, page.asOf) {
					return
				}
			}
		case err := <-ended:
			if err != nil {
				f.yield(FeedBatch{}, err)
			}
			return
		}
	}
}

// checkCurrent yields a status if the last has run out. Like those below, it reports whether the consumer wants more.
func (f *feed) checkCurrent() bool {
	return f.asOf.IsZero() || currentLeft(f.asOf) > 0 || f.deliverStatus(FeedBatch{Kind: FeedStatus, CaughtUp: true}, f.asOf)
}

func (f *feed) deliver(batch *kestrelv1.FeedBatch, asOf clock.Instant) bool {
	public := FeedBatch{Kind: feedKinds[batch.Kind], Home: batch.Home, Position: batch.Position, Behind: int(batch.Behind), Unreachable: batch.Unreachable}
	if f.request.ForBackup {
		public.message = batch
	}
	if public.Kind == FeedStatus {
		public.CaughtUp = batch.CaughtUp || batch.Behind == 0
		return f.deliverStatus(public, asOf)
	}
	for _, record := range batch.Relabelled {
		public.Relabelled = append(public.Relabelled, recordOf(record))
	}
	for _, change := range batch.Changes {
		public.Changes = append(public.Changes, changeOf(change))
	}
	return f.checkCurrent() && f.yield(public, nil)
}

func (f *feed) deliverStatus(status FeedBatch, asOf clock.Instant) bool {
	f.asOf = clock.Instant{}
	switch {
	case status.Behind > 0:
	case currentLeft(asOf) > 0:
		f.asOf, status.AsOf = asOf, asOf.Time()
	default:
		status.Behind = max(f.homes, 1)
	}
	same := f.status != nil && f.status.Behind == status.Behind && slices.Equal(f.status.Unreachable, status.Unreachable)
	f.status = &status
	return same && !f.everyStatus || f.yield(status, nil)
}

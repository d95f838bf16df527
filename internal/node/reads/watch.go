package reads

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// A watcher's message holds about this much at most, so that one which is behind takes turns
	// with the others on its connection.
	watchMessageBytes = 64 << 10
	// followPatience is how long a home's first watch waits for it to start keeping its history.
	followPatience = 2 * time.Second
	// lagWait is how long a replica that lags may take to reach a watcher that is catching up.
	lagWait = 50 * time.Millisecond
)

// watcher is one call of Watch.
type watcher struct {
	*read
	stream       kestrelv1.Ownership_WatchServer
	home, prefix string
	// after is the revision up to which the client has been sent every change. The tap moves it on
	// while the watcher sleeps.
	after uint64
	wake  sleep.Signal
	// told is the last revision that the client was sent, and toldAt is when.
	told   uint64
	toldAt time.Time
}

// Watch serves the call of that name in kestrelv1.OwnershipServer.
func (s *Server) Watch(request *kestrelv1.WatchRequest, stream kestrelv1.Ownership_WatchServer) (err error) {
	defer s.contain(&err)
	who := newCaller(stream.Context())
	home, err := who.prefixHome(request.Prefix)
	if err != nil {
		return failure.Of(err)
	}
	if home == "" {
		return failure.Invalid("a watch's prefix must start with \"home/\", and %q does not", request.Prefix)
	}
	r := s.newRead(s.watches.shares, s.readerOf(stream.Context(), who), "watch", home)
	place, err := r.admit()
	if err != nil {
		return err
	}
	defer place.Release()
	// Each watch has a share of its own, or one whose reader is busy would hold up the others on its connection.
	r.path = append(slices.Clip(r.path), rand.Text())
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.config.Leaving, cancel)()
	w := &watcher{read: r, stream: stream, home: home, prefix: request.Prefix, wake: sleep.NewSignal()}
	if err = w.run(ctx, request); s.config.Leaving.Err() != nil {
		return failure.New(kestrelv1.Failure_REFUSED, "this node is stopping; resume the watch on another")
	}
	return err
}

func (w *watcher) run(ctx context.Context, request *kestrelv1.WatchRequest) error {
	w.pace(ctx, readPace)
	mark, err := w.server.config.Incarnation(ctx)
	if err != nil {
		return err
	}
	after := request.After
	if after != nil && request.Incarnation != nil && *request.Incarnation != mark {
		return failure.New(kestrelv1.Failure_COMPACTED, "revision %d is of a cluster that this one has replaced", *after)
	}
	now, err := w.server.position(ctx, w.home)
	if err != nil {
		return err
	}
	from := now.Position
	// A cell that takes no writes can still be watched, from what it has in memory.
	brief, cancel := context.WithTimeout(ctx, followPatience)
	if kept, err := w.server.follow(brief, w.home, now); err == nil {
		from = kept
	}
	cancel()
	if w.after = from; after != nil {
		if w.after = *after; w.after > from {
			return failure.Invalid("home %q has reached only revision %d, not %d", w.home, from, w.after)
		}
	}
	w.told, w.toldAt = w.after, time.Now()
	if err := w.stream.Send(&kestrelv1.WatchResponse{Revision: w.after, Incarnation: new(mark)}); err != nil {
		return err
	}
	for {
		if err := w.follow(ctx, from); err != nil {
			return err
		}
		from = w.after
	}
}

// follow sends changes until the watch fails. It returns nil if the tap has failed at a revision
// that this watcher is past, so that another tap may serve it.
func (w *watcher) follow(ctx context.Context, from uint64) error {
	f := w.server.joinTap(w.home, w.prefix, from)
	defer w.server.leaveTap(f)
	for {
		var err error
		switch state, pending := f.look(w); state {
		case tapHasNews:
			err = w.deliver(ctx, f, pending)
		case tapIsAhead:
			err = w.catchUp(ctx)
		case tapIsQuiet:
			err = w.sleep(ctx, f)
		case tapHasFailed:
			if w.after > f.head && failure.Of(f.err).Detail.Reason == kestrelv1.Failure_COMPACTED {
				return nil
			}
			return f.err
		}
		if err != nil {
			return err
		}
	}
}

// deliver sends changes from the tap. It picks them only once it has memory: a watcher that waits
// must not keep alive what the tap drops meanwhile.
func (w *watcher) deliver(ctx context.Context, f *tap, firstBytes int) error {
	w.pace(ctx, messagePace)
	claim, err := w.shares.answers.Take(ctx, budget.Ask{Path: w.path, Least: w.cost(firstBytes), Most: w.cost(watchMessageBytes)})
	if err != nil {
		return err
	}
	defer claim.Release()
	return w.tell(f.changes(w, w.answerBytes(claim)), claim)
}

// catchUp reads a page for a watcher that is behind its tap.
func (w *watcher) catchUp(ctx context.Context) error {
	var answer found
	claim, err := w.within(ctx, leastAnswerBytes, func(maxBytes int) (needs int, err error) {
		answer, err = w.server.events(ctx, w.home, &wire.WatchQuery{Prefix: w.prefix, After: w.after}, maxBytes, lagWait)
		return int(answer.GetNeedsBytes()), err
	})
	if err != nil {
		return err
	}
	defer claim.Release()
	return w.tell(&kestrelv1.WatchResponse{Changes: publicChanges(answer.Events), Revision: answer.Position}, claim)
}

// sleep waits for news. Changes outside the prefix move the revision on too, but are worth a message
// only now and then, so that a watch that resumes is not too far behind.
func (w *watcher) sleep(ctx context.Context, f *tap) error {
	select {
	case <-w.wake:
	case <-time.After(watchWait):
	case <-ctx.Done():
	}
	if f.rouse(w); ctx.Err() != nil || w.after == w.told || time.Since(w.toldAt) < watchWait {
		return ctx.Err()
	}
	claim := w.shares.answers.Try(budget.Ask{Path: w.path, Least: leastBufferBytes})
	if claim == nil {
		return nil
	}
	defer claim.Release()
	return w.tell(&kestrelv1.WatchResponse{Revision: w.after}, claim)
}

func (w *watcher) tell(response *kestrelv1.WatchResponse, claim *budget.Claim) error {
	if w.after = response.Revision; len(response.Changes) == 0 && (w.after == w.told || time.Since(w.toldAt) < watchWait) {
		return nil
	}
	w.told, w.toldAt = w.after, time.Now()
	return w.send(w.stream, response, claim)
}

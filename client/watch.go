package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/sleep"
)

var changeKinds = map[kestrelv1.Change_Kind]ChangeKind{
	kestrelv1.Change_PUT:    Written,
	kestrelv1.Change_DELETE: Deleted,
	kestrelv1.Change_OWNER:  OwnerChanged,
}

// Watch yields the changes under a prefix that holds at least "home/", in order and each once. The
// first is [Started], so a list made after it and the later changes together miss nothing. It starts
// after the given revision, or with [Now] at the present one.
//
// The watch carries on through failures of nodes. It ends without an error when ctx does, and with
// one if it cannot resume within the client's timeout or has fallen too far behind ([ErrCompacted]).
func (c *Client) Watch(ctx context.Context, prefix string, after uint64) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		if err := checkText(prefix); err != nil {
			yield(Change{}, err)
			return
		}
		w := watch{client: c, prefix: prefix, after: after, yield: yield, giveUp: time.Now().Add(c.timeout)}
		for {
			err := w.follow(ctx)
			if err == nil || ctx.Err() != nil {
				return
			}
			final := ReadError(err)
			again := transient(err) || w.started && errors.Is(final, ErrRefused) &&
				!errors.Is(final, ErrCompacted) && !errors.Is(final, ErrDenied) && !errors.Is(final, ErrClosed)
			if !again || time.Now().After(w.giveUp) {
				yield(Change{}, final)
				return
			}
			sleep.For(ctx, retryPause)
		}
	}
}

// Now starts a watch at the home's present revision.
const Now = ^uint64(0)

type watch struct {
	client *Client
	prefix string
	after  uint64
	// incarnation is that of the cluster that gave the revision.
	incarnation *uint32
	yield       func(Change, error) bool
	started     bool
	giveUp      time.Time
}

// follow reads one stream until it fails. It returns nil if the consumer has had enough.
func (w *watch) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(time.Until(w.giveUp), cancel)
	defer timeout.Stop()
	request := &kestrelv1.WatchRequest{Prefix: w.prefix, Incarnation: w.incarnation}
	if w.after != Now {
		request.After = new(w.after)
	}
	stream, err := kestrelv1.NewOwnershipClient(w.client.Conn()).Watch(ctx, request, generatedCodec)
	if err != nil {
		return err
	}
	for resumed := false; ; resumed = true {
		response, err := stream.Recv()
		if err != nil {
			if resumed {
				w.giveUp = time.Now().Add(w.client.timeout)
			} else if ctx.Err() != nil {
				return status.Error(codes.DeadlineExceeded, "the home's cell did not answer in time")
			}
			if errors.Is(err, io.EOF) {
				return status.Error(codes.Unavailable, "the node ended the watch")
			}
			return err
		}
		timeout.Stop()
		if !w.started {
			w.started, w.incarnation = true, response.Incarnation
			if w.after == Now {
				w.after = response.Revision
			}
			if !w.yield(Change{Kind: Started, Revision: w.after}, nil) {
				return nil
			}
		}
		for _, change := range response.Changes {
			if !w.yield(Change{changeKinds[change.Kind], change.Revision, recordOf(change.Record)}, nil) {
				return nil
			}
		}
		w.after = max(w.after, response.Revision)
	}
}

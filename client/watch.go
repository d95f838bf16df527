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
		for w.turns = len(c.listed); ; w.turns = max(w.turns-1, 1) {
			asked, err := w.follow(ctx)
			if err == nil || ctx.Err() != nil {
				return
			}
			final := ReadError(err)
			if passing(final) && asked != nil {
				c.readFrom(c.after(asked))
			}
			again := transient(err) || passing(final) && (w.started || asked != nil && w.turns > 1)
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
	// turns is how many nodes have yet to be asked by giveUp.
	turns int
}

// follow reads one stream until it fails, and returns the node that it asked, if any. The error is nil if
// the consumer has had enough.
func (w *watch) follow(ctx context.Context) (*node, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(time.Until(w.giveUp), cancel)
	defer timeout.Stop()
	n, err := w.client.reachReader(ctx, w.client.reader.Load())
	if err != nil {
		return nil, err
	}
	timeout.Reset(turnLength(w.giveUp, w.turns))
	return n, w.followAt(ctx, n, timeout)
}

// followAt stops the timeout once the node has answered.
func (w *watch) followAt(ctx context.Context, n *node, timeout *time.Timer) error {
	request := &kestrelv1.WatchRequest{Prefix: w.prefix, Incarnation: w.incarnation}
	if w.after != Now {
		request.After = new(w.after)
	}
	stream, err := kestrelv1.NewOwnershipClient(n.data).Watch(ctx, request, generatedCodec)
	if err != nil {
		return err
	}
	for resumed := false; ; resumed = true {
		response, err := stream.Recv()
		if err != nil {
			if resumed {
				w.giveUp, w.turns = time.Now().Add(w.client.timeout), len(w.client.listed)+1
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
			if !w.yield(changeOf(change), nil) {
				return nil
			}
		}
		w.after = max(w.after, response.Revision)
	}
}

func changeOf(change *kestrelv1.Change) Change {
	return Change{changeKinds[change.Kind], change.Revision, recordOf(change.Record), idleCauses[change.Expired]}
}

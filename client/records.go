package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"time"
	"unicode/utf8"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// repeat makes a call that is safe to repeat at the client's current node, and again as soon as that
// is another. A node that is cut off would hold the call while the client's sessions go on elsewhere.
func (c *Client) repeat(ctx context.Context, fallback error, call func(context.Context, kestrelv1.OwnershipClient) error) error {
	var at *node
	find := func(ctx context.Context) (_ *node, err error) {
		at, err = c.reach(ctx)
		return at, err
	}
	return c.repeatAt(ctx, find, fallback, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		attempt, end := context.WithCancel(ctx)
		defer end()
		go func(n *node) {
			for c.isAt(n) && sleep.For(attempt, retryPause) {
				continue
			}
			end()
		}(at)
		return call(attempt, api)
	})
}

func (c *Client) isAt(n *node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current == n
}

// nodeFinder waits for the node that a call should go to next.
type nodeFinder func(context.Context) (*node, error)

// repeatAt makes a call that is safe to repeat, on one node after another, until one answers. An
// error that leaves the outcome open is of the fallback kind.
func (c *Client) repeatAt(ctx context.Context, find nodeFinder, fallback error, call func(context.Context, kestrelv1.OwnershipClient) error) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	var last error
	var made attempts
	for {
		n, err := find(ctx)
		if err != nil {
			return cmp.Or(last, err)
		}
		err = call(ctx, kestrelv1.NewOwnershipClient(n.data))
		last = made.outcome(callError(err, fallback))
		if !transient(err) || !sleep.For(ctx, retryPause) {
			return last
		}
	}
}

// once makes a call that changes something and must not be repeated.
func (c *Client) once(ctx context.Context, call func(context.Context, kestrelv1.OwnershipClient) error) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	n, err := c.reachForWrite(ctx)
	if err != nil {
		return err
	}
	return callError(call(ctx, kestrelv1.NewOwnershipClient(n.data)), ErrUnknown)
}

func checkKey(key string) error {
	if _, err := limits.Home(key); err != nil {
		return failf(ErrInvalid, "%v", err)
	}
	return nil
}

func recordOf(r *kestrelv1.Record) Record {
	return Record{
		Key: r.GetKey(), Value: r.GetValue(), Version: r.GetVersion(), Owner: r.GetOwner(), OwnerAddress: r.GetOwnerAddress(),
		Fence: Fence(r.GetFence()), Bundle: r.GetBundle(), Pool: r.GetPool(), Queue: r.GetQueue(), Expiry: ExpiryOf(r.GetExpiry()),
		Aliases: r.GetAliases(), IsAlias: r.GetIsAlias(),
	}
}

// Get reads a record linearizably, with its owner and queue.
func (c *Client) Get(ctx context.Context, key string) (Record, error) {
	if err := checkKey(key); err != nil {
		return Record{}, err
	}
	return read(ctx, c, func(ctx context.Context, api kestrelv1.OwnershipClient) (Record, error) {
		response, err := api.Get(ctx, &kestrelv1.GetRequest{Key: key})
		return recordOf(response.GetRecord()), err
	})
}

// Locate names the cell that stores a key, whether or not the record exists.
func (c *Client) Locate(ctx context.Context, key string) (Location, error) {
	response, err := c.locate(ctx, &kestrelv1.LocateRequest{Key: key})
	return locationOf(response), err
}

func (c *Client) locate(ctx context.Context, request *kestrelv1.LocateRequest) (*kestrelv1.LocateResponse, error) {
	if err := checkKey(request.Key); err != nil {
		return nil, err
	}
	return read(ctx, c, func(ctx context.Context, api kestrelv1.OwnershipClient) (*kestrelv1.LocateResponse, error) {
		return api.Locate(ctx, request)
	})
}

func locationOf(response *kestrelv1.LocateResponse) Location {
	return Location{Cell: response.GetCell(), Leader: response.GetLeader(), Voters: response.GetVoters(), Realm: response.GetRealm()}
}

// List yields records in key order, and ends after an error. It reads them in pages, each with its
// own timeout, so it is no snapshot: each record is as it was at some moment of the call.
func (c *Client) List(ctx context.Context, filter Filter) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		if err := checkText(filter.Prefix, filter.Owner); err != nil {
			yield(Record{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for coming := c.readPage(ctx, filter, nil); coming != nil; {
			page := <-coming
			if page.err != nil {
				yield(Record{}, page.err)
				return
			}
			// The next page travels while the caller works on this one.
			if coming = nil; page.Next != "" {
				coming = c.readPage(ctx, filter, page.ListResponse)
			}
			for _, record := range page.Records {
				if !yield(recordOf(record), nil) {
					return
				}
			}
		}
	}
}

type listPage struct {
	*kestrelv1.ListResponse
	err error
}

// readPage starts to read the page after one, or with nil the first.
func (c *Client) readPage(ctx context.Context, filter Filter, previous *kestrelv1.ListResponse) <-chan listPage {
	request := &kestrelv1.ListRequest{
		Prefix: filter.Prefix, Owner: filter.Owner, Values: filter.Values, Waiting: filter.Waiting,
		After: previous.GetNext(), ReadAt: previous.GetReadAt(),
	}
	coming := make(chan listPage, 1)
	go func() {
		var page listPage
		page.ListResponse, page.err = read(ctx, c, func(ctx context.Context, api kestrelv1.OwnershipClient) (*kestrelv1.ListResponse, error) {
			return api.List(ctx, request, generatedCodec)
		})
		coming <- page
	}()
	return coming
}

// checkText turns away what the protocol cannot carry. The node checks the rest.
func checkText(texts ...string) error {
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return failf(ErrInvalid, "%q is not UTF-8 text", text)
		}
	}
	return nil
}

// Put saves a value for a caller who knows the record's fence but has no [Lease], and returns the
// new version. The caller must have the owner's identity. Unlike a lease's writes it is sent once.
func (c *Client) Put(ctx context.Context, key string, value []byte, fence Fence, options ...WriteOption) (version uint64, err error) {
	if err := checkKey(key); err != nil {
		return 0, err
	}
	m := mutation(Mutation{Value: value}, options)
	if err := m.check(); err != nil {
		return 0, failf(ErrInvalid, "%v", err)
	}
	request := &kestrelv1.PutRequest{Key: key, Fence: uint64(fence), Value: value, ExpectedVersion: m.IfVersion, Expiry: m.Expiry.message(), Aliases: m.Aliases.message()}
	answered := c.noteWrite(key, fence, len(value))
	err = c.once(ctx, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		response, err := api.Put(ctx, request)
		version = response.GetVersion()
		return err
	})
	if err == nil || errors.Is(err, ErrVersionMismatch) {
		answered()
	}
	return version, err
}

// Delete removes a record and ends its lease, on the same terms as [Client.Put].
func (c *Client) Delete(ctx context.Context, key string, fence Fence, options ...WriteOption) error {
	if err := checkKey(key); err != nil {
		return err
	}
	m := mutation(Mutation{Delete: true}, options)
	if err := m.check(); err != nil {
		return failf(ErrInvalid, "%v", err)
	}
	request := &kestrelv1.DeleteRequest{Key: key, Fence: uint64(fence), ExpectedVersion: m.IfVersion}
	return c.once(ctx, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		_, err := api.Delete(ctx, request)
		return err
	})
}

// Handoff ends a lease and grants the record to a running controller, on the same terms as
// [Client.Put]. The owner learns of it only afterwards, so prefer [Lease.Handoff].
func (c *Client) Handoff(ctx context.Context, key string, fence Fence, to string) error {
	if err := cmp.Or(checkKey(key), checkSuccessor(to)); err != nil {
		return err
	}
	return c.once(ctx, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		_, err := api.Release(ctx, &kestrelv1.ReleaseRequest{Key: key, Fence: uint64(fence), To: to})
		return err
	})
}

// Revoke asks a record's owner to finish its writes and release it. With force the lease ends at
// once, although its owner may learn so only later. It needs an operator's certificate.
func (c *Client) Revoke(ctx context.Context, key string, force bool) error {
	if err := checkKey(key); err != nil {
		return err
	}
	return c.once(ctx, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
		_, err := api.Revoke(ctx, &kestrelv1.RevokeRequest{Key: key, Force: force})
		return err
	})
}

// Controllers selects either one controller, as "name" or "name@site", or all those of a site.
type Controllers struct{ Name, Site string }

// Drain is [Session.Drain] for an operator. It holds until [Client.Undrain], also for controllers that restart.
// If it is undone while it waits, the error is [ErrUnknown].
func (c *Client) Drain(ctx context.Context, which Controllers) error {
	return c.drain(ctx, &kestrelv1.DrainRequest{Controller: which.Name, Site: which.Site}, c.reach, func() {})
}

// Undrain stops a drain, and lets the controllers inherit records again.
func (c *Client) Undrain(ctx context.Context, which Controllers) error {
	return c.drain(ctx, &kestrelv1.DrainRequest{Controller: which.Name, Site: which.Site, Undo: true}, c.reach, func() {})
}

// drain waits until no records remain. An operator's order is given once, and then only watched. A session
// repeats its own, which must follow its records to other cells. It gives up when the timeout passes without
// progress, because a large drain is slow on purpose. It calls begun once the drain may be under way.
func (c *Client) drain(ctx context.Context, request *kestrelv1.DrainRequest, find nodeFinder, begun func()) error {
	if err := checkText(request.Controller, request.Site); err != nil {
		return err
	}
	request.RequestId = rand.Uint64() | 1
	fewest, progressed := uint64(math.MaxUint64), time.Now()
	for made := new(attempts); ; {
		var remaining uint64
		var reversed bool
		err := made.outcome(c.repeatAt(ctx, find, ErrUnknown, func(ctx context.Context, api kestrelv1.OwnershipClient) error {
			response, err := api.Drain(ctx, request)
			remaining, reversed = response.GetRemaining(), response.GetReversed()
			request.Attempt++
			return err
		}))
		if made.mayApply {
			begun()
		}
		if reversed {
			return failf(ErrUnknown, "the drain has been undone: %d records remain", remaining)
		}
		if err != nil || remaining == 0 || request.Undo {
			return err
		}
		request.Watch = request.Session == ""
		if remaining < fewest {
			fewest, progressed = remaining, time.Now()
		}
		if time.Since(progressed) > c.timeout || !sleep.For(ctx, limits.RenewalPeriod) {
			return failf(ErrUnknown, "the drain goes on: %d records remain, perhaps because nobody has room for them", remaining)
		}
	}
}

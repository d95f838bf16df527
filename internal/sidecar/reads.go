package sidecar

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/clock"
)

// clientCalls need no session.
var clientCalls = map[string]func(*connection, context.Context, *request) (any, error){
	"get":           (*connection).get,
	"resolve":       (*connection).resolve,
	"locate":        (*connection).locate,
	"peers":         (*connection).peers,
	"router":        (*connection).router,
	"route":         (*connection).route,
	"list":          (*connection).list,
	"watch":         (*connection).watch,
	"feed":          (*connection).feed,
	"fenced_put":    (*connection).fencedPut,
	"fenced_delete": (*connection).fencedDelete,
	"search":        (*connection).search,
	"scan":          (*connection).scan,
	"report":        (*connection).report,
	"announce":      (*connection).announce,
	"retire":        (*connection).retire,
}

func (c *connection) get(ctx context.Context, r *request) (any, error) {
	found, err := c.Client.Get(ctx, r.Key)
	return recordOf(found), err
}

func (c *connection) locate(ctx context.Context, r *request) (any, error) {
	at, err := c.Client.Locate(ctx, r.Key)
	return object{"cell": at.Cell, "leader": at.Leader, "voters": notNull(at.Voters)}, err
}

func (c *connection) peers(ctx context.Context, r *request) (any, error) {
	found, err := c.Client.Peers(ctx, r.Pool)
	peers := make([]object, len(found))
	for i, p := range found {
		peers[i] = object{
			"name": p.Name, "site": p.Site, "region": p.Region, "held": p.Held, "capacity": p.Capacity, "spare": p.Spare, "draining": p.Draining,
		}
	}
	return peers, err
}

func (c *connection) list(ctx context.Context, r *request) (any, error) {
	for found, err := range c.Client.List(ctx, client.Filter{Prefix: r.Prefix, Owner: r.Owner, Values: r.Values}) {
		if err != nil {
			return nil, err
		}
		c.stream(r, recordOf(found))
	}
	return nil, nil
}

func (c *connection) watch(ctx context.Context, r *request) (any, error) {
	after := client.Now
	if r.After != nil {
		after = *r.After
	}
	for change, err := range c.Client.Watch(ctx, r.Prefix, after) {
		if err != nil {
			return nil, err
		}
		c.stream(r, changeOf(change))
	}
	return nil, fmt.Errorf("%w: the watch was cancelled, or the sidecar is stopping", client.ErrRefused)
}

func (c *connection) feed(ctx context.Context, r *request) (any, error) {
	var options []client.FeedOption
	if r.FromNow {
		options = append(options, client.FromNow())
	}
	if r.OwnersOnly {
		options = append(options, client.OwnersOnly())
	}
	if r.EveryStatus {
		options = append(options, client.EveryStatus())
	}
	began := clock.Present()
	for batch, err := range c.Client.Feed(ctx, r.Prefix, r.Cursor, options...) {
		if err != nil {
			return nil, err
		}
		changes := []object{}
		for _, change := range batch.Changes {
			changes = append(changes, changeOf(change))
		}
		relabelled := []any{}
		for _, found := range batch.Relabelled {
			relabelled = append(relabelled, recordOf(found))
		}
		item := object{
			"kind": batch.Kind, "home": batch.Home, "position": batch.Position, "changes": changes, "behind": batch.Behind, "unreachable": notNull(batch.Unreachable),
			"relabelled": relabelled,
		}
		if batch.Kind == client.FeedStatus && r.EveryStatus {
			item["made_ms"], item["age_ms"] = clock.Present().Sub(began).Milliseconds()+1, 0
			if batch.Behind == 0 {
				item["age_ms"] = time.Since(batch.AsOf).Milliseconds() + 1
			}
		}
		c.stream(r, item)
	}
	return nil, fmt.Errorf("%w: the feed was cancelled, or the sidecar is stopping", client.ErrRefused)
}

func changeOf(change client.Change) object {
	item := object{"kind": change.Kind, "revision": change.Revision, "record": recordOf(change.Record)}
	if change.Expired != "" {
		item["expired"] = change.Expired
	}
	return item
}

func (c *connection) stream(r *request, item any) {
	c.out.awaitBelow(unreadBytes)
	c.out.send(answer{ID: r.ID, Item: item})
}

func (c *connection) fencedPut(ctx context.Context, r *request) (any, error) {
	return c.Client.Put(ctx, r.Key, r.Value, r.Fence, r.options()...)
}

func (c *connection) fencedDelete(ctx context.Context, r *request) (any, error) {
	return nil, c.Client.Delete(ctx, r.Key, r.Fence, r.options()...)
}

package lease

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

// A mirror that applies a watch's events must see each one change the record, and miss no change.
func TestEachEventIsOneChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, mirror := newCell(t), map[string]event{}
		for seen, steps := 0, 0; steps < 300; steps++ {
			command := drawCommand(t, c)
			c.command(command)
			h := c.homes["h"]
			for ; seen < h.events.len(); seen++ {
				e := *h.events.at(seen)
				before, exists := mirror[e.key]
				switch {
				case e.kind == wire.Event_PUT && !exists:
					// A creation is its value, and then its grant.
					seen++
					require.Equal(t, event{kind: wire.Event_OWNER, joined: true, key: e.key, owner: e.owner, version: 1, fence: e.fence, bundle: e.bundle, pool: e.pool}, *h.events.at(seen))
					require.NotEmpty(t, e.owner)
					require.True(t, slices.ContainsFunc(command.Operations, func(o *wire.Operation) bool {
						asked := o.GetAcquire()
						return len(asked.GetCreate()) > 0 && asked.Bundle == e.bundle && asked.Controller.GetPool() == e.pool
					}), "nobody asked for the labels of %+v", e)
				case e.kind == wire.Event_OWNER && e.owner != "":
					require.Greater(t, e.fence, before.fence, "%s is granted", e.key)
				default:
					require.NotEmpty(t, before.owner, "%s has no owner before %v", e.key, e.kind)
					require.Equal(t, before.fence, e.fence, e.key)
				}
				if mirror[e.key] = e; e.kind == wire.Event_DELETE {
					delete(mirror, e.key)
				}
			}
			for key, r := range c.allRecords() {
				// The lease of a session that has ended is reported when it is settled.
				if h.serving() && (r.owner.session == nil || r.held()) {
					require.Equal(t, r.ownerName(), mirror[key].owner, key)
				}
			}
		}
	})
}

func TestAnotherHomesWritesDoNotEndAWatchThatHasMissedNothing(t *testing.T) {
	c := newCell(t)
	c.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "busy"}}})
	c.fill(10, 0)
	flood := &wire.Mutation{Key: "busy/a", Fence: c.take(1, "busy/a"), Value: make([]byte, 1<<20)}
	for range maxEventBytes>>20 + 1 {
		c.ok(write(flood))
	}
	for prefix, code := range map[string]wire.Code{"h/00008": wire.Code_OK, "h/00009": wire.Code_COMPACTED} {
		answer, news := c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: prefix, After: 9}}})
		require.Equal(t, code, answer.Code)
		require.True(t, news)
		require.EqualValues(t, 10, answer.Position)
	}
}

func TestAWatchNeverShowsACreatedRecordEmpty(t *testing.T) {
	c := newCell(t)
	c.all(createBundle(1, "", "h/a"), createBundle(1, "pair", "h/b", "h/c"))
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: "h/"}}})
	require.Len(t, answer.Events, 6)
	for i, e := range answer.Events {
		require.Equal(t, []wire.Event_Kind{wire.Event_PUT, wire.Event_OWNER}[i%2], e.Kind)
		require.EqualValues(t, 1, e.Record.Version)
		require.Equal(t, "b@site", e.Record.Owner)
	}
}

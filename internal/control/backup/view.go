package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// view is an unchanging copy of a cell's state on one replica, which closes it once it lies unused.
type view struct {
	caller *route.Caller
	cell   group.ID
	site   string
	// salvage says that the replica answers alone, from what its log holds.
	salvage bool
	first   *wire.SnapshotChunk
}

// openView opens a view that holds every answered command or, if a survivor is named, what that has.
func (k *Keeper) openView(ctx context.Context, cell group.ID, survivor string) (v *view, err error) {
	v = &view{caller: k.Caller, cell: cell, site: survivor, salvage: survivor != ""}
	v.first, err = v.fetch(ctx, "")
	return v, err
}

func (v *view) fetch(ctx context.Context, from string) (*wire.SnapshotChunk, error) {
	// A survivor may be a former voter, and calls go only to sites that the table names.
	if known := v.caller.Table().Members(v.cell); v.salvage && !slices.Contains(known.Voters, v.site) && !slices.Contains(known.Suggested, v.site) {
		v.caller.Table().Suggest(v.cell, append(slices.Clone(known.Suggested), v.site))
	}
	response, err := v.caller.Call(ctx, route.Request{Group: v.cell, Site: v.site, Bulk: true, Body: &wire.Request{
		Stale: v.salvage, Snapshot: &wire.SnapshotRequest{View: v.first.GetView(), From: []byte(from)},
	}})
	if err != nil {
		return nil, err
	}
	v.site = response.Site
	chunk := &wire.SnapshotChunk{}
	if err := chunk.UnmarshalVT(response.Body); err != nil || len(chunk.Keys) != len(chunk.Values) {
		return nil, fmt.Errorf("%s sent a malformed snapshot of %v", v.site, v.cell)
	}
	return chunk, nil
}

// cursor keeps one chunk of the view in memory.
func (v *view) cursor(ctx context.Context) lease.Cursor {
	chunk := v.first
	return func(from string) (key string, value []byte, err error) {
		for {
			at, _ := slices.BinarySearchFunc(chunk.Keys, []byte(from), bytes.Compare)
			switch {
			case at < len(chunk.Keys):
				return string(chunk.Keys[at]), chunk.Values[at], nil
			case len(chunk.Next) == 0:
				return "", nil, nil
			}
			if chunk, err = v.fetch(ctx, from); err != nil {
				return "", nil, err
			}
		}
	}
}

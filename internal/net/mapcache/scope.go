package mapcache

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const (
	// directoryPatience is how long a directory has to answer before the cells are asked instead.
	directoryPatience = 2 * time.Second
	// lastPatience is how long it has if nobody else can be asked. It outlasts an election and the search for its winner.
	lastPatience = directoryPatience + cellPatience
	// cellPatience outlasts an election.
	cellPatience = 4 * time.Second
	cellsAtOnce  = 128
	// wavePeriod is how long some cells have to take note of a new one, before more are asked.
	wavePeriod = 250 * time.Millisecond
)

// Current returns an atlas with every cell that had a home when the call began, and the route table
// then has every such home. With an error, which wraps route.ErrRefused, the atlas may lack some.
//
// It reads the directories or, if one does not answer, asks a majority of each cell's voters. That
// finds every cell too, because [Client.Publish] comes before a cell's first home.
func (c *Client) Current(ctx context.Context) (directory.Atlas, error) {
	err := c.Refresh(ctx)
	if err != nil {
		err = c.askCells(ctx, err)
	}
	return c.Atlas(), err
}

// ResolveCells implements route.Resolver.
func (c *Client) ResolveCells(ctx context.Context) error {
	_, err := c.Current(ctx)
	return err
}

// Founding implements route.Resolver.
func (c *Client) Founding() (cells []group.ID) {
	for _, placed := range c.Atlas().Groups() {
		if placed.ID.IsCell() && placed.Creating {
			cells = append(cells, placed.ID)
		}
	}
	return cells
}

// ResolveHomes implements route.Resolver. The root lists every home, so a region is read only for one that has no cell yet.
func (c *Client) ResolveHomes(ctx context.Context, prefix string) error {
	err := c.readDirectories(ctx, directoryPatience, group.Root)
	if err == nil {
		regions := map[group.ID]bool{}
		for _, home := range c.Atlas().Root().Homes {
			if _, known := c.caller.Table().Home(home.Name); !known && strings.HasPrefix(home.Name, prefix) {
				regions[group.ID(home.Group)] = true
			}
		}
		err = c.readDirectories(ctx, directoryPatience, slices.Collect(maps.Keys(regions))...)
	}
	if err != nil {
		err = c.askCells(ctx, err)
	}
	return cmp.Or(err, c.checkRestored(prefix))
}

// checkRestored refuses a prefix under which a restore may bring homes that have no cell yet. A new home without one is empty.
func (c *Client) checkRestored(prefix string) error {
	root := c.Atlas().Root()
	if root.GetAwaitsRestore() {
		return fmt.Errorf("%w: the cluster is closed until it is restored from a backup", route.ErrRefused)
	}
	for _, home := range root.GetHomes() {
		if home.Epoch != directory.FirstEpoch && strings.HasPrefix(home.Name, prefix) {
			if _, known := c.caller.Table().Home(home.Name); !known {
				return fmt.Errorf("%w: home %q is in no cell, and may be waiting for its restore", route.ErrRefused, home.Name)
			}
		}
	}
	return nil
}

// Refresh reads every directory, and returns the error of one that did not answer.
func (c *Client) Refresh(ctx context.Context) error { return c.refresh(ctx, directoryPatience) }

// Insist is Refresh for a caller that cannot do without any of them.
func (c *Client) Insist(ctx context.Context) error { return c.refresh(ctx, lastPatience) }

func (c *Client) refresh(ctx context.Context, patience time.Duration) error {
	read := map[group.ID]bool{}
	for unread := []group.ID{group.Root}; len(unread) > 0; {
		if err := c.readDirectories(ctx, patience, unread...); err != nil {
			return err
		}
		for _, id := range unread {
			read[id] = true
		}
		unread = nil
		for _, region := range c.Atlas().Regions() {
			if id := group.ID(region.Group); !read[id] {
				unread = append(unread, id)
			}
		}
	}
	return nil
}

// readDirectories needs a root that has just been read, unless it is to read that. It passes over a
// region that has sealed its map, or that may not begin one while the root is creating it.
func (c *Client) readDirectories(ctx context.Context, patience time.Duration, ids ...group.ID) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var reads errgroup.Group
	atlas := c.Atlas()
	for _, id := range ids {
		if !atlas.Map(id).GetSealed() && !directory.Quorum(atlas.Root(), id).GetCreating() {
			reads.Go(func() error {
				_, err := c.Read(ctx, id)
				return err
			})
		}
	}
	return reads.Wait()
}

// AskCells gives the route table every home that had a cell when the call began, without waiting for any directory.
func (c *Client) AskCells(ctx context.Context) error {
	return c.askCells(ctx, route.ErrNoRoot)
}

// askCells learns each cell's homes and its voters' maps, and goes on with the cells that those add.
func (c *Client) askCells(ctx context.Context, why error) error {
	defer c.Route()
	for asked := map[group.ID]bool{}; ; {
		c.Route()
		var asking errgroup.Group
		asking.SetLimit(cellsAtOnce)
		atlas, before := c.Atlas(), len(asked)
		for _, cell := range atlas.Cells() {
			if !asked[cell.ID] {
				asked[cell.ID] = true
				asking.Go(func() error { return c.askCell(ctx, cell.ID) })
			}
		}
		switch err := asking.Wait(); {
		case err != nil:
			return fmt.Errorf("%w: this node cannot tell which homes there are: %v, and %v", route.ErrRefused, bare(why), bare(err))
		case len(asked) > before:
		case !atlas.Complete() || len(asked) == 0:
			return fmt.Errorf("%w: this node has no map of the cluster yet", route.ErrRefused)
		default:
			return nil
		}
	}
}

// bare is an error's text without its kind.
func bare(err error) string { return strings.TrimPrefix(err.Error(), route.ErrRefused.Error()+": ") }

func (c *Client) askCell(ctx context.Context, cell group.ID) error {
	homes, err := c.homesOf(ctx, cell)
	if err != nil {
		return err
	}
	for _, home := range homes {
		c.caller.Table().SetHome(home.Name, cell, home.Epoch)
	}
	return c.swapWithMajority(ctx, cell, false)
}

// homesOf lists the homes that a cell serves, holds frozen or keeps closed.
func (c *Client) homesOf(ctx context.Context, cell group.ID) ([]*wire.HomeState, error) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	stats, err := c.caller.Stats(ctx, cell, "")
	return slices.DeleteFunc(stats.GetHomes(), func(home *wire.HomeState) bool {
		return home.Phase != wire.HomeState_SERVING && home.Phase != wire.HomeState_FROZEN && !home.Restoring
	}), err
}

func (c *Client) swapWithMajority(ctx context.Context, cell group.ID, save bool) error {
	voters, _ := c.caller.Table().Voters(cell)
	answers := make(chan bool, len(voters))
	for _, site := range voters {
		go func() { answers <- c.Gossip.swap(ctx, site, save) }()
	}
	answered := 0
	for range voters {
		if <-answers {
			if answered++; 2*answered > len(voters) {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: only %d of the %d voters of %v answer", route.ErrRefused, answered, len(voters), cell)
}

// ListOlderCells completes the root's list of cells in a cluster that is from before release 0.6.0, and does nothing once it is whole.
//
// Those releases gave homes only to cells in a region's map, and no longer run. So it is enough to read each region once.
func (c *Client) ListOlderCells(ctx context.Context) error {
	if c.Atlas().Root().GetListsAllCells() {
		return nil
	}
	if err := c.Refresh(ctx); err != nil {
		return err
	}
	return c.CompleteList(ctx, nil)
}

// CompleteList has the root list the cells of the cached maps and some others, and note that no older one is left.
func (c *Client) CompleteList(ctx context.Context, others []uint64) error {
	return c.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		if root.ListsAllCells {
			return nil, nil
		}
		return &wire.Change{Cells: append(c.unlisted(root), others...), ListsAllCells: true}, nil
	})
}

// unlisted is the cells of the cached maps that a root lacks.
func (c *Client) unlisted(root *wire.Map) (cells []uint64) {
	for _, cell := range c.Atlas().Cells() {
		if !slices.Contains(root.Cells, cell.Group) {
			cells = append(cells, cell.Group)
		}
	}
	return cells
}

// list has the root's log list a cell. None is ever removed, so a cached map that has it will do.
func (c *Client) list(ctx context.Context, cell group.ID) error {
	if slices.Contains(c.Atlas().Root().GetCells(), uint64(cell)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lastPatience)
	defer cancel()
	err := c.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		if slices.Contains(root.Cells, uint64(cell)) {
			return nil, nil
		}
		// A new region's cells all ask at once, and would otherwise take turns.
		return &wire.Change{Cells: append(c.unlisted(root), uint64(cell))}, nil
	})
	if err != nil {
		// Whether or not it is listed, it has been given nothing.
		return fmt.Errorf("%w: the root must list %v before its first home: %s", route.ErrRefused, cell, bare(err))
	}
	return nil
}

// Publish must succeed before a cell is given a home. It has most voters of some cell that has
// homes already save this node's maps, where [Client.Current] finds them without any parent.
// It also has the root list the cell, so that every recovery asks it.
func (c *Client) Publish(ctx context.Context, cell group.ID) error {
	if homes, err := c.homesOf(ctx, cell); err != nil || len(homes) > 0 {
		return err
	}
	if err := c.list(ctx, cell); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	others := slices.DeleteFunc(c.Atlas().Cells(), func(p directory.Placed) bool { return p.ID == cell })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	published := make(chan struct{}, len(others))
	for next := 0; ; {
		// Each wave is twice the last, so that cells that are down or empty hold it up little.
		wave := others[next:min(2*next+1, len(others))]
		next += len(wave)
		for _, other := range wave {
			go func() {
				if homes, _ := c.homesOf(ctx, other.ID); len(homes) > 0 && c.swapWithMajority(ctx, other.ID, true) == nil {
					published <- struct{}{}
				}
			}()
		}
		select {
		case <-published:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%w: no other cell has yet taken note of %v", route.ErrRefused, cell)
		case <-time.After(wavePeriod):
		}
	}
}

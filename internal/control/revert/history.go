package revert

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// History is what a revert must know of the changes since its moment: which records were written together, and who deleted which.
type History struct{ homes map[string]*homeHistory }

type homeHistory struct {
	// position is where the home's feed goes on.
	position string
	together groups
	deleters map[string]string
}

// NewHistory returns one that knows of no change.
func NewHistory() *History { return &History{homes: map[string]*homeHistory{}} }

func newHomeHistory() *homeHistory {
	return &homeHistory{together: groups{}, deleters: map[string]string{}}
}

// Note takes each batch of a followed backup, and whether it comes after the moment.
func (h *History) Note(batch *kestrelv1.FeedBatch, later bool) {
	home := h.homes[batch.Home]
	if home == nil {
		home = newHomeHistory()
		h.homes[batch.Home] = home
	}
	if home.position = batch.Position; later {
		home.note(batch)
	}
}

func (h *homeHistory) note(batch *kestrelv1.FeedBatch) {
	if batch.Kind != kestrelv1.FeedBatch_CHANGES {
		return
	}
	first := ""
	for _, change := range batch.Changes {
		key := change.Record.GetKey()
		switch change.Kind {
		case kestrelv1.Change_OWNER:
			continue
		case kestrelv1.Change_DELETE:
			h.deleters[key] = change.Record.GetOwner()
		}
		if first == "" {
			first = key
		} else {
			h.together.join(first, key)
		}
	}
}

// catchUp adds the batches that the backup's file lacks, up to the present. Its follower may be late, or stopped.
func (h *homeHistory) catchUp(ctx context.Context, c *client.Client, home string, patience time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	for batch, err := range c.Feed(ctx, home+"/", client.Cursor{home: h.position}, client.ForBackup(), client.EveryStatus()) {
		switch {
		case err != nil:
			return err
		case batch.Kind != client.FeedStatus:
			silence.Reset(patience)
			h.note(batch.Message())
		case batch.CaughtUp:
			return nil
		}
	}
	return fmt.Errorf("%w: its latest changes could not be read in time", client.ErrRefused)
}

// groups is a partition of keys. It maps a key to another of its group, and so in the end to the one that stands for all.
// A key that it lacks is alone.
type groups map[string]string

func (g groups) find(key string) string {
	for {
		parent, joined := g[key]
		if !joined || parent == key {
			return key
		}
		// Halving the path keeps later searches short.
		g[key] = g[parent]
		key = g[key]
	}
}

func (g groups) join(a, b string) {
	a, b = g.find(a), g.find(b)
	g[a], g[b] = a, a
}

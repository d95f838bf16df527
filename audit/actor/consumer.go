package actor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// Consumer reads the feed of all homes.
type Consumer struct {
	Reader
	// name is empty unless each home's changes are recorded, as a watch's are.
	name     string
	cursor   client.Cursor
	versions map[string]uint64
}

// NewConsumer returns one that starts with the snapshot.
func NewConsumer(reader Reader, recorded bool) *Consumer {
	c := &Consumer{Reader: reader, cursor: client.Cursor{}, versions: map[string]uint64{}}
	if recorded {
		c.name = reader.Log.Unique()
	}
	return c
}

// Read resumes the feed for a while. It returns false if that has lost changes.
func (c *Consumer) Read(ctx context.Context, spell time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, spell)
	defer cancel()
	for batch, err := range c.Client.Feed(ctx, "", c.cursor) {
		if errors.Is(err, client.ErrCompacted) || err != nil && !errors.Is(err, client.ErrRefused) {
			c.Log.Note(record.Entry{Kind: record.Failure, Detail: "feed-keeps", Error: err.Error()})
			return false
		}
		c.apply(batch)
		if c.name != "" {
			c.record(batch)
		}
		c.cursor.Advance(batch)
	}
	return true
}

// apply demands that each change follows from the snapshot and the changes before it.
func (c *Consumer) apply(batch client.FeedBatch) {
	for _, change := range batch.Changes {
		key, version := change.Record.Key, change.Record.Version
		want, known := c.versions[key]
		if change.Kind != client.OwnerChanged {
			want++
		}
		if version != want && (known || batch.Kind == client.FeedChanges) {
			c.Log.Note(record.Entry{Kind: record.Failure, Detail: "feed-follows", Error: fmt.Sprintf("the %s of %s at revision %d has version %d, not %d", change.Kind, key, change.Revision, version, want)})
		}
		c.versions[key] = version
		if change.Kind == client.Deleted {
			delete(c.versions, key)
		}
	}
}

func (c *Consumer) record(batch client.FeedBatch) {
	watch, id := c.name+" "+batch.Home, c.Log.Unique()
	if batch.Kind == client.FeedSynced {
		c.Log.Note(record.Entry{Kind: record.Change, Watch: watch, Detail: string(client.Started), Key: batch.Home + "/"})
	}
	for _, change := range batch.Changes {
		e := record.Entry{Kind: record.Change, Watch: watch, Batch: id, Detail: string(change.Kind), Revision: change.Revision}
		describe(&e, change.Record)
		if _, class := record.Split(e.Key); class != record.Tenant && batch.Kind == client.FeedChanges {
			c.Log.Note(e)
		}
	}
}

package actor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// Reader records reads and watches.
type Reader struct {
	Client *client.Client
	Log    *record.Log
}

// encode makes a value that names its write, and in which any damage shows.
func encode(name string, repeats int) []byte {
	return fmt.Appendf(nil, "%s %d %s", name, repeats, strings.Repeat(name, repeats))
}

func decode(value []byte) string {
	if len(value) == 0 {
		return ""
	}
	var name string
	var repeats int
	if _, err := fmt.Sscanf(string(value[:min(len(value), 64)]), "%s %d", &name, &repeats); err != nil ||
		repeats < 0 || repeats > len(value) || !bytes.Equal(value, encode(name, repeats)) {
		return "damaged"
	}
	return name
}

func describe(e *record.Entry, r client.Record) {
	e.Key, e.Fence, e.Version, e.Value = r.Key, uint64(r.Fence), r.Version, decode(r.Value)
	e.Owner, _, _ = strings.Cut(r.Owner, "@")
}

// Get reads one record.
func (r Reader) Get(ctx context.Context, key, detail string) (client.Record, error) {
	e := &record.Entry{Kind: record.Get, Key: key, Detail: detail, Call: record.Now()}
	found, err := r.Client.Get(ctx, key)
	if err == nil {
		describe(e, found)
	}
	r.Log.End(e, err)
	return found, err
}

// List reads a home's records of one class, as a read of each. One of the wanted keys that a whole
// list lacks counts as not found.
func (r Reader) List(ctx context.Context, home, class, detail string) {
	call, prefix, previous := record.Now(), home+"/"+class, ""
	listed := map[string]bool{}
	for found, err := range r.Client.List(ctx, client.Filter{Prefix: prefix, Values: true}) {
		if err != nil {
			return
		}
		if found.Key <= previous || !strings.HasPrefix(found.Key, prefix) {
			r.Log.Note(record.Entry{Kind: record.Failure, Detail: "list-order", Error: found.Key + " after " + previous})
		}
		previous, listed[found.Key] = found.Key, true
		e := &record.Entry{Kind: record.Get, Detail: detail, Call: call}
		describe(e, found)
		r.Log.End(e, nil)
	}
	for _, key := range Keys(home) {
		if strings.HasPrefix(key, prefix) && !listed[key] {
			r.Log.End(&record.Entry{Kind: record.Get, Key: key, Detail: detail, Call: call}, client.ErrNotFound)
		}
	}
}

// Watch follows a home until ctx ends. It resumes after every error, unless the cell has dropped
// the changes.
func (r Reader) Watch(ctx context.Context, home string, after uint64) {
	name := r.Log.Unique()
	for ctx.Err() == nil {
		for change, err := range r.Client.Watch(ctx, home+"/", after) {
			e := record.Entry{Kind: record.Change, Watch: name, Detail: string(change.Kind), Revision: change.Revision}
			describe(&e, change.Record)
			if err != nil {
				e.Detail, e.Error = "error", err.Error()
			} else if change.Kind != client.Started || after == client.Now {
				after = change.Revision
			}
			if e.Key == "" {
				e.Key = home + "/"
			}
			if errors.Is(err, client.ErrCompacted) {
				e.Detail, name, after = "compacted", r.Log.Unique(), client.Now
			}
			if _, class := record.Split(e.Key); class != record.Tenant {
				r.Log.Note(e)
			}
		}
		sleep(ctx, 100*time.Millisecond)
	}
}

// Keys lists a home's records, but for those of class Once.
func Keys(home string) []string {
	var keys []string
	for _, name := range []string{"bundled-0", "bundled-1", "kept-0", "queued-0", "hot-0", "hot-1", "wild-0"} {
		keys = append(keys, home+"/"+name)
	}
	return keys
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

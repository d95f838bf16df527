package bench

import (
	"context"
	"errors"
	"hash/crc32"
	"sync"

	"example.com/kestrel/client"
)

// seen is a record as an interface showed it.
type seen struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	Sum     uint32 `json:"sum"`
}

func see(record client.Record) seen {
	return seen{record.Key, record.Version, crc32.ChecksumIEEE(record.Value)}
}

// A driver is one controller that uses one interface, and makes one call at a time, but for the
// acquires before a batch. What its interface lacks fails with errors.ErrUnsupported.
type driver interface {
	acquire(ctx context.Context, key string) (fence uint64, err error)
	release(ctx context.Context, key string) error
	handoff(ctx context.Context, key, to string) error
	put(ctx context.Context, key string, value []byte) (version uint64, err error)
	batch(ctx context.Context, keys []string, value []byte) (versions []uint64, err error)
	get(ctx context.Context, key string) (seen, error)
	list(ctx context.Context, prefix string, values bool) ([]seen, error)
	// watch sends each put after a revision, until ctx ends or it fails.
	watch(ctx context.Context, prefix string, after uint64, puts chan<- seen) error
	search(ctx context.Context, query string, limit int) (hosts []string, err error)
}

var errIncomplete = errors.New("the search was incomplete")

// library drives the Go client.
type library struct {
	client  *client.Client
	session *client.Session
	mu      sync.Mutex
	leases  map[string]*client.Lease
}

func (l *library) acquire(ctx context.Context, key string) (uint64, error) {
	lease, err := l.session.TryAcquire(ctx, key)
	if err != nil {
		return 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leases[key] = lease
	return uint64(lease.Fence()), nil
}

func (l *library) release(ctx context.Context, key string) error { return l.leases[key].Release(ctx) }

func (l *library) handoff(ctx context.Context, key, to string) error {
	return l.leases[key].Handoff(ctx, to)
}

func (l *library) put(ctx context.Context, key string, value []byte) (uint64, error) {
	return l.leases[key].Put(ctx, value)
}

func (l *library) batch(ctx context.Context, keys []string, value []byte) ([]uint64, error) {
	var batch []client.Mutation
	for _, key := range keys {
		batch = append(batch, client.Mutation{Lease: l.leases[key], Value: value})
	}
	return l.session.Write(ctx, batch...)
}

func (l *library) get(ctx context.Context, key string) (seen, error) {
	record, err := l.client.Get(ctx, key)
	return see(record), err
}

func (l *library) list(ctx context.Context, prefix string, values bool) (records []seen, err error) {
	for record, err := range l.client.List(ctx, client.Filter{Prefix: prefix, Values: values}) {
		if err != nil {
			return nil, err
		}
		records = append(records, see(record))
	}
	return records, nil
}

func (l *library) watch(ctx context.Context, prefix string, after uint64, puts chan<- seen) error {
	for change, err := range l.client.Watch(ctx, prefix, after) {
		if err != nil {
			return err
		}
		if change.Kind == client.Written {
			puts <- see(change.Record)
		}
	}
	return nil
}

func (l *library) search(ctx context.Context, query string, limit int) (hosts []string, err error) {
	answer, err := l.client.Search(ctx, client.Query{Where: query, Limit: limit})
	if err != nil {
		return nil, err
	}
	if answer.Incomplete {
		return nil, errIncomplete
	}
	for _, host := range answer.Hosts {
		hosts = append(hosts, host.ID)
	}
	return hosts, nil
}

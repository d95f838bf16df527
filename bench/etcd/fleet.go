//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/testnet"
)

const (
	valueBytes = 1 << 10
	maxSites   = 10_000
	// bulkBatch is etcd's default limit on a transaction.
	bulkBatch = 128
	// heirConnections is how many connections the standbys hold to each surviving member.
	heirConnections = 16
)

var errFenced = errors.New("fenced")

// noise is what values are cut from. Nothing in etcd compresses or deduplicates them.
var noise = func() string {
	bytes := make([]byte, 16<<20)
	_, _ = rand.Read(bytes)
	return string(bytes)
}()

// owner is a controller's hold on all the records of one site.
type owner struct {
	client *clientv3.Client
	fence  clientv3.Cmp
}

// site is one site of the region that goes dark.
type site struct {
	index   int
	addr    netip.Addr
	client  *clientv3.Client
	records int
	// owner takes the site's share of the load, and is nil while the site is failing over.
	owner atomic.Pointer[owner]
}

// fleet is the controllers: an owner for each site beside the leader, and their standbys.
type fleet struct {
	*cluster
	settings
	sites []*site
	heirs map[*member][]*clientv3.Client
}

func newFleet(c *cluster, s settings) (*fleet, error) {
	f := &fleet{cluster: c, settings: s, heirs: map[*member][]*clientv3.Client{}}
	for i := range s.Sites {
		addr := testnet.SiteAddr(darkRegion, len(c.members)+i)
		client, err := c.connect(c.members[0], addr)
		if err != nil {
			return nil, err
		}
		records := (s.Records - i + s.Sites - 1) / s.Sites
		f.sites = append(f.sites, &site{index: i, addr: addr, client: client, records: records})
	}
	for _, m := range c.survivors() {
		for range heirConnections {
			client, err := c.connect(m, testnet.ObserverAddr(m.region))
			if err != nil {
				return nil, err
			}
			client.ActiveConnection().Connect()
			f.heirs[m] = append(f.heirs[m], client)
		}
	}
	return f, nil
}

// eachSite runs a function for all sites at once.
func (f *fleet) eachSite(do func(*site) error) error {
	var group errgroup.Group
	for _, s := range f.sites {
		group.Go(func() error { return do(s) })
	}
	return group.Wait()
}

// fill writes every record once.
func (f *fleet) fill(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, s := range f.sites {
		for first := 0; first < s.records; first += bulkBatch {
			group.Go(func() error {
				return s.owner.Load().writeUntilSaved(ctx, s, first, min(first+bulkBatch, s.records))
			})
		}
	}
	return group.Wait()
}

func (s *site) key(record int) string { return fmt.Sprintf("r/%04d/%08d", s.index, record) }

// write puts new values in the records from first up to end, in one fenced transaction.
func (o *owner) write(ctx context.Context, s *site, first, end int) error {
	puts := make([]clientv3.Op, 0, end-first)
	for record := first; record < end; record++ {
		offset := mathrand.N(len(noise) - valueBytes)
		puts = append(puts, clientv3.OpPut(s.key(record), noise[offset:offset+valueBytes]))
	}
	response, err := o.client.Txn(ctx).If(o.fence).Then(puts...).Commit()
	if err == nil && !response.Succeeded {
		return errFenced
	}
	return err
}

func (o *owner) writeUntilSaved(ctx context.Context, s *site, first, end int) error {
	return retry(ctx, func() error { return o.write(ctx, s, first, end) })
}

// read fetches the records from first up to end. It needs no round trip: the member has applied the
// change of owner, after which no older write can take effect.
func (o *owner) read(ctx context.Context, s *site, first, end int) error {
	response, err := o.client.Get(ctx, s.key(first), clientv3.WithRange(s.key(end)), clientv3.WithSerializable())
	if err == nil && len(response.Kvs) != end-first {
		return fmt.Errorf("read %d records from %s, want %d", len(response.Kvs), s.key(first), end-first)
	}
	return err
}

// putUntilSaved sets an ownership key and returns its revision.
func (s *site) putUntilSaved(ctx context.Context, key, value string, options ...clientv3.OpOption) (revision int64, err error) {
	err = retry(ctx, func() error {
		response, err := s.client.Put(ctx, key, value, options...)
		if err == nil {
			revision = response.Header.Revision
		}
		return err
	})
	return revision, err
}

// unchanged is a fence: it holds until the key is written again or deleted.
func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// retry outlasts etcd's timeouts, leader changes and overload.
func retry(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || errors.Is(err, errFenced) || sleep(ctx, renewEvery/10) != nil {
			return err
		}
	}
}

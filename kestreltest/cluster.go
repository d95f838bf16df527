// Package kestreltest runs a real cluster inside a Go test, and makes a controller's leases go
// through what a fleet will do to them.
//
//	cluster := kestreltest.Start(t)
//	machine := cluster.Machine(cluster.Sites[0], "r0-s0/")
//	session, _ := machine.Open(ctx, client.Controller{Name: "meter", Work: work})
//	lease, _ := session.TryAcquire(ctx, "r0-s0/door")
//	resume := machine.Doubt(lease)
//
// The nodes run in the test's process, on loopback, with certificates as in production. Every call
// fails the test if it cannot do its part, so make them from the test's own goroutine.
package kestreltest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// patience only keeps a broken test from hanging.
	patience   = time.Minute
	pollPeriod = 10 * time.Millisecond
	// certificateLifetime outlasts any test.
	certificateLifetime = 24 * time.Hour
)

// Cluster is three regions of one site each. It stops when its test ends.
type Cluster struct {
	// Sites names the sites: r0-s0, r1-s0 and r2-s0. Each is also a home.
	Sites []string
	// Operator may do everything, and no fault affects it.
	Operator *client.Client

	t      testing.TB
	layout *launch.Cluster
	// running ends, with the cause, when a node fails.
	running    context.Context
	identities int
}

// Start returns a cluster that serves, with the given key spaces. If the test fails, the end of each
// node's log is printed.
func Start(t testing.TB, spaces ...client.Space) *Cluster {
	t.Helper()
	// A site that is alone in its region has no neighbour for its controllers to turn to.
	layout, err := launch.Create(launch.Spec{Dir: t.TempDir(), Sites: []int{1, 1, 1}, ClientTLS: true})
	c := &Cluster{t: t, layout: layout}
	c.must(err)
	c.runNodes()
	var operators []*client.Client
	for _, site := range layout.Sites {
		c.Sites = append(c.Sites, site.Name)
		operators = append(operators, c.dial(site.Name, layout.Files.Operator()))
	}
	c.Operator = operators[0]
	for _, operator := range operators {
		c.await("the nodes to start", func(ctx context.Context) error {
			health, err := healthpb.NewHealthClient(operator.Conn()).Check(ctx, &healthpb.HealthCheckRequest{})
			if err == nil && health.Status != healthpb.HealthCheckResponse_SERVING {
				err = errors.New("one is not ready")
			}
			return err
		})
	}
	for _, space := range spaces {
		c.addSpace(space)
	}
	return c
}

func (c *Cluster) runNodes() {
	c.t.Helper()
	var nodes sync.WaitGroup
	running, stop := context.WithCancelCause(context.Background())
	c.running = running
	c.t.Cleanup(func() {
		stop(server.ErrClusterStops)
		nodes.Wait()
		if c.t.Failed() {
			for _, site := range c.layout.Sites {
				c.t.Logf("The log of %s ends:\n%s", site.Name, site.LogTail())
			}
		}
		c.must(c.layout.Close())
	})
	for _, site := range c.layout.Sites {
		cfg, err := config.Load(c.layout.Files.Config(site.Name))
		c.must(err)
		log, err := os.Create(site.LogFile)
		c.must(err)
		nodes.Go(func() {
			defer log.Close()
			if err := server.Run(running, cfg, slog.New(slog.NewTextHandler(log, nil))); err != nil {
				c.t.Errorf("kestreltest: node %s: %v", site.Name, err)
				stop(err)
			}
		})
	}
}

func (c *Cluster) addSpace(space client.Space) {
	c.t.Helper()
	admin, request := kestrelv1.NewAdminClient(c.Operator.Conn()), &kestrelv1.AddHomeRequest{Home: string(space), Space: true}
	c.await("the key space "+request.Home, func(ctx context.Context) error {
		progress, err := admin.AddHome(ctx, request)
		if errors.Is(client.ReadError(err), client.ErrInvalid) {
			c.must(client.ReadError(err))
		} else if err == nil && !progress.Done {
			err = errors.New(progress.Detail)
		}
		return err
	})
}

// Addr is where a site serves gRPC. With [Cluster.Identity] it connects a program of its own.
func (c *Cluster) Addr(site string) string {
	c.t.Helper()
	found := c.layout.Site(site)
	if found == nil {
		c.t.Fatalf("kestreltest: the sites are %q, not %q", c.Sites, site)
	}
	return found.Addr
}

// Identity issues a new controller's certificate for the keys under some prefixes, or without any
// for all keys. It returns the folder for [client.LoadIdentity].
func (c *Cluster) Identity(prefixes ...string) string {
	c.t.Helper()
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	c.identities++
	id := auth.Identity{Role: auth.RoleController, Name: fmt.Sprint("test-", c.identities), Prefixes: prefixes}
	folder := filepath.Join(string(c.layout.Files), id.Name)
	_, err := c.layout.Files.Issue(folder, id, nil, certificateLifetime)
	c.must(err)
	return folder
}

// AwaitOwner waits until a record belongs to "name@site", or with "" to nobody, and returns it.
func (c *Cluster) AwaitOwner(key, owner string) client.Record {
	c.t.Helper()
	return c.awaitRecord(fmt.Sprintf("%s to belong to %q", key, owner), key, func(r client.Record) bool { return r.Owner == owner })
}

func (c *Cluster) awaitRecord(what, key string, reached func(client.Record) bool) (record client.Record) {
	c.t.Helper()
	c.await(what, func(ctx context.Context) (err error) {
		if record, err = c.Operator.Get(ctx, key); err == nil && !reached(record) {
			err = fmt.Errorf("its owner is %q under fence %d", record.Owner, record.Fence)
		}
		return err
	})
	return record
}

func (c *Cluster) dial(site, identity string, options ...client.Option) *client.Client {
	c.t.Helper()
	config, err := client.LoadIdentity(identity)
	c.must(err)
	dialed, err := client.Dial([]string{c.Addr(site)}, append(options, client.WithTLS(config))...)
	c.must(err)
	c.t.Cleanup(func() { dialed.Close() })
	return dialed
}

// await repeats an attempt until it has no error.
func (c *Cluster) await(what string, attempt func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.running, patience)
	defer cancel()
	for err := attempt(ctx); err != nil; err = attempt(ctx) {
		if !sleep.For(ctx, pollPeriod) {
			c.t.Fatalf("kestreltest: gave up waiting for %s: %v", what, err)
		}
	}
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("kestreltest: %v", err)
	}
}

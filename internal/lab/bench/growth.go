package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	growthOwners = 20
	growthPool   = "growth"
	// The bystander's home shares a cell with the large one until that moves.
	bystanderHome = "r0-s1"
	stepTimeout   = 3 * time.Minute
)

// Growth puts so many records of 1 KiB in one home, and times a restart, a catch-up from an empty
// disk, a failover of all the records with their leader, and a move of the home. It fails if a
// healthy controller loses a lease or a value is wrong.
func Growth(ctx context.Context, options Options, records int) error {
	return withRig(ctx, options, []int{3, 3, 3}, func(r *rig) error {
		g := &growth{rig: r, records: records / growthOwners * growthOwners, inherited: make(chan *client.Lease, records)}
		if err := g.prepare(ctx); err != nil {
			return err
		}
		ctx, stop := context.WithCancelCause(ctx)
		var watching sync.WaitGroup
		defer watching.Wait()
		defer stop(nil)
		g.fail = stop
		watching.Go(func() { g.keepWriting(ctx) })
		for _, step := range []struct {
			name string
			do   func(context.Context) error
		}{
			{"create", g.create},
			{"restart", func(ctx context.Context) error { return g.bringBack(ctx, (*launch.Site).Restart) }},
			{"catch up", func(ctx context.Context) error { return g.bringBack(ctx, wipe) }},
			{"fail over", g.failOver},
			{"restart the old leader", func(ctx context.Context) error { return errors.Join(g.Start(), g.WaitReady(ctx)) }},
			{"move home", g.move},
			{"read back", g.readBack},
			// The first read shares the machine with the checkpoints that follow the move.
			{"read back again", g.readBack},
		} {
			if err := g.measure(ctx, step.name, step.do); err != nil {
				return fmt.Errorf("%s: %w", step.name, errors.Join(err, context.Cause(ctx)))
			}
		}
		return context.Cause(ctx)
	})
}

type growth struct {
	*rig
	records  int
	location client.Location
	fail     context.CancelCauseFunc
	// quiet is a site whose node no step harms.
	quiet     *launch.Site
	operator  *client.Client
	bystander *client.Lease
	stall     atomic.Int64

	owners    []*client.Client
	dead      atomic.Bool
	sums      map[string]uint32
	inherited chan *client.Lease
	heirs     []*client.Lease
}

func (g *growth) prepare(ctx context.Context) (err error) {
	if g.location, err = g.locate(ctx, home); err != nil {
		return err
	}
	g.quiet = g.Sites[slices.IndexFunc(g.Sites, func(s *launch.Site) bool { return !slices.Contains(g.location.Voters, s.Name) })]
	var session *client.Session
	if g.operator, session, err = g.open(ctx, g.quiet, client.Controller{Name: "bystander", Notify: g.forbidLoss}); err != nil {
		return err
	}
	g.bystander, err = session.TryAcquire(ctx, bystanderHome+"/x")
	return err
}

func (g *growth) forbidLoss(event client.Event) {
	if event.Kind == client.Lost {
		g.fail(fmt.Errorf("false failover: a healthy controller lost %s", event.Lease.Key()))
	}
}

func (g *growth) keepWriting(ctx context.Context) {
	for sleep.For(ctx, 10*time.Millisecond) {
		began := time.Now()
		if _, err := g.bystander.Put(ctx, []byte("x")); err != nil {
			g.fail(fmt.Errorf("the bystander's write: %w", err))
		}
		g.stall.Store(max(g.stall.Load(), time.Since(began).Milliseconds()))
	}
}

func (g *growth) measure(ctx context.Context, name string, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	// A profile fails if the step is short, or kills its node.
	go func() { _ = g.profile(ctx, strings.ReplaceAll(name, " ", "-"), "profile?seconds=5") }()
	began := time.Now()
	if err := do(ctx); err != nil {
		return err
	}
	took := time.Since(began)
	_, resident, err := g.usage()
	g.Report(Result{Name: fmt.Sprintf("%s, %d records", name, g.records), Ms: once(took), StallMs: g.stall.Swap(0), ResidentMB: resident})
	if name == "create" {
		err = errors.Join(err, g.profile(ctx, "heap", "heap?gc=1"))
	}
	return err
}

func (g *growth) create(ctx context.Context) error {
	var sessions []*client.Session
	for i := range growthOwners {
		c, session, err := g.open(ctx, g.quiet, client.Controller{Name: numbered("owner", i), Pool: growthPool, Notify: func(event client.Event) {
			if !g.dead.Load() {
				g.forbidLoss(event)
			}
		}})
		if err != nil {
			return err
		}
		g.owners, sessions = append(g.owners, c), append(sessions, session)
	}
	leases, err := create(ctx, sessions, home+"/", g.records/growthOwners, recordKiB)
	if err != nil {
		return err
	}
	g.sums = map[string]uint32{}
	for _, lease := range slices.Concat(leases...) {
		value, _ := lease.Value()
		g.sums[lease.Key()] = crc32.ChecksumIEEE(value)
	}
	for i := range growthOwners {
		_, heir, err := g.open(ctx, g.Site(launch.SiteName(1, 2)), client.Controller{
			Name: numbered("heir", i), Pool: growthPool, Capacity: g.records, Notify: func(event client.Event) {
				if g.forbidLoss(event); event.Kind == client.Granted {
					g.inherited <- event.Lease
				}
			},
		})
		if err != nil {
			return err
		}
		if err := heir.WaitStandby(ctx); err != nil {
			return err
		}
	}
	return nil
}

func wipe(site *launch.Site) error {
	if err := site.Wipe(); err != nil {
		return err
	}
	return site.Start()
}

// bringBack harms the voter beside the leader, and waits until every node is ready.
func (g *growth) bringBack(ctx context.Context, harm func(*launch.Site) error) error {
	for _, name := range g.location.Voters {
		if site := g.Site(name); site.RegionIndex == 0 && name != g.location.Leader {
			if err := harm(site); err != nil {
				return err
			}
			return g.WaitReady(ctx)
		}
	}
	return errors.New("the leader is alone in its region")
}

// failOver ends when the heirs hold every record and its value.
func (g *growth) failOver(ctx context.Context) error {
	location, err := g.operator.Locate(ctx, home+"/x")
	if err != nil {
		return err
	}
	g.dead.Store(true)
	g.Site(location.Leader).Kill()
	for _, owner := range g.owners {
		go owner.Close()
	}
	for len(g.heirs) < g.records {
		select {
		case lease := <-g.inherited:
			value, _ := lease.Value()
			if err := expect("the sum of "+lease.Key(), crc32.ChecksumIEEE(value), g.sums[lease.Key()]); err != nil {
				return err
			}
			g.heirs = append(g.heirs, lease)
		case <-ctx.Done():
			return fmt.Errorf("%d records have moved: %w", len(g.heirs), ctx.Err())
		}
	}
	return nil
}

// move ends when the home is in another region's cell and every lease has been confirmed there.
func (g *growth) move(ctx context.Context) error {
	_, err := kestrelv1.NewAdminClient(g.operator.Conn()).MoveHome(ctx, &kestrelv1.MoveHomeRequest{Home: home, To: launch.RegionName(1)})
	if status.Code(err) == codes.ResourceExhausted {
		return err
	}
	// A large home takes longer than a request may, and moves all the same.
	for moved := err == nil; !moved; {
		if !sleep.For(ctx, 100*time.Millisecond) {
			return errors.Join(err, ctx.Err())
		}
		location, failure := g.operator.Locate(ctx, home+"/x")
		moved = failure == nil && location.Cell != g.location.Cell
	}
	// Only the new cell can extend a lease past this, however soon the move was over.
	unaided := time.Now().Add(limits.DefaultTTL)
	for _, lease := range g.heirs {
		for lease.Err() != nil || lease.Deadline().Before(unaided) {
			if !sleep.For(ctx, 10*time.Millisecond) {
				return fmt.Errorf("%s: %w", lease.Key(), lease.Err())
			}
		}
	}
	return nil
}

func (g *growth) readBack(ctx context.Context) error {
	fences := map[string]client.Fence{}
	for _, lease := range g.heirs {
		fences[lease.Key()] = lease.Fence()
	}
	count := 0
	for record, err := range g.operator.List(ctx, client.Filter{Prefix: home + "/", Values: true}) {
		if err != nil {
			return err
		}
		count++
		err = errors.Join(expect("a record", see(record), seen{record.Key, 1, g.sums[record.Key]}), expect("a fence", record.Fence, fences[record.Key]))
		if err != nil {
			return err
		}
	}
	return expect("the number of records", count, g.records)
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/shared/limits"
)

const (
	listed = home + "/listed/"
	// An operation is repeated for the period, but within these bounds.
	fewestRepeats, mostRepeats = 3, 2000
	// Hosts' cpu attributes are their numbers modulo this.
	cpuLevels = 100
)

// OperationsShape sizes Operations.
type OperationsShape struct {
	Records int
	Period  time.Duration
	// Only is a regular expression for "name interface".
	Only string
	// Python is the folder that holds the Python client, or empty.
	Python string
}

// Operations times each operation through each interface, from a node in the cell's own region
// that holds none of its replicas, and then under crowds through the Go library.
func Operations(ctx context.Context, options Options, shape OperationsShape) error {
	only, err := regexp.Compile(shape.Only)
	if err != nil {
		return err
	}
	return withRig(ctx, options, []int{3, 3, 3}, func(r *rig) error {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		o := &operations{rig: r, OperationsShape: shape, only: only, inherited: make(chan *client.Lease, 1)}
		if err := o.prepare(ctx); err != nil {
			return err
		}
		for _, line := range o.lines() {
			for _, d := range o.drivers {
				if err := o.run(ctx, line, d); err != nil && !errors.Is(err, errors.ErrUnsupported) {
					return fmt.Errorf("%s through %s: %w", line.name, d.name, err)
				}
			}
		}
		return o.crowds(ctx)
	})
}

type operations struct {
	*rig
	OperationsShape
	only    *regexp.Regexp
	site    *launch.Site
	drivers []namedDriver
	// witness checks what the drivers did, and inherits what they hand off.
	witness   *library
	inherited chan *client.Lease
	fixture   []seen
	reporting bool
	keys      int
}

type namedDriver struct {
	name string
	driver
}

// line is one operation on one size of input.
type line struct {
	name string
	run  func(context.Context, *trial) error
}

// trial is one line through one interface.
type trial struct {
	*operations
	driver
	// prefix is new, and ends in a slash.
	prefix    string
	durations tally.Durations
}

func (o *operations) prepare(ctx context.Context) error {
	location, err := o.locate(ctx, home)
	if err != nil {
		return err
	}
	o.site = o.Sites[slices.IndexFunc(o.Sites, func(s *launch.Site) bool { return !slices.Contains(location.Voters, s.Name) })]
	o.witness, err = o.newLibrary(ctx, client.Controller{Name: "witness", Notify: func(event client.Event) {
		if event.Kind == client.Granted && event.Lease.Pushed() {
			o.inherited <- event.Lease
		}
	}})
	if err != nil {
		return err
	}
	native, err := o.newLibrary(ctx, client.Controller{Name: "go"})
	if err != nil {
		return err
	}
	unary, err := newAPI(ctx, native.client.Conn(), "grpc")
	if err != nil {
		return err
	}
	web := &http.Client{Transport: &http.Transport{DialContext: o.dial, TLSClientConfig: o.TLS}}
	json, err := newAPI(ctx, jsonConn{web, o.site.HTTP}, "http")
	if err != nil {
		return err
	}
	o.drivers = []namedDriver{
		{"go", native}, {"grpc", unary}, {"http", json}, {"cli", &commandLine{o.rig, o.site, map[string]*program{}, map[string]string{}}},
	}
	if o.Python == "" {
		return nil
	}
	script, err := o.newPython(ctx, o.site, o.Python)
	o.drivers = append(o.drivers, namedDriver{"python", script})
	return err
}

func (o *operations) newLibrary(ctx context.Context, controller client.Controller) (*library, error) {
	c, session, err := o.open(ctx, o.site, controller)
	return &library{client: c, session: session, leases: map[string]*client.Lease{}}, err
}

func (o *operations) run(ctx context.Context, l line, d namedDriver) error {
	if !o.only.MatchString(l.name + " " + d.name) {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	o.keys++
	t := &trial{operations: o, driver: d.driver, prefix: numbered(home+"/", o.keys) + "/"}
	if err := l.run(ctx, t); err != nil {
		return err
	}
	o.Report(Result{Name: l.name, Interface: d.name, Ms: t.durations.Spread()})
	return nil
}

func (t *trial) repeat(do func(i int) error) error {
	for i, began := 0, time.Now(); i < fewestRepeats || i < mostRepeats && time.Since(began) < t.Period; i++ {
		if err := do(i); err != nil {
			return err
		}
	}
	return nil
}

// timed times one call of the driver.
func timed[T any](t *trial, call func() (T, error)) (T, error) {
	began := time.Now()
	result, err := call()
	took := time.Since(began)
	if script, is := t.driver.(*python); is {
		took = script.took
	}
	t.durations.Add(took)
	return result, err
}

func (o *operations) lines() []line {
	lines := []line{{"acquire", acquire}, {"release", release}, {"handoff", handoff}}
	for _, operation := range []struct {
		name string
		run  func(context.Context, *trial, int) error
	}{{"put", put}, {"get", get}, {"watch", watch}} {
		for i, size := range []int{1, recordKiB, limits.ValueBytes} {
			name := operation.name + " " + []string{"1 B", "1 KiB", "1 MiB"}[i]
			lines = append(lines, line{name, func(ctx context.Context, t *trial) error { return operation.run(ctx, t, size) }})
		}
	}
	return append(lines,
		line{"batch 256 of 1 KiB", func(ctx context.Context, t *trial) error { return batch(ctx, t, recordKiB) }},
		line{"batch 256 of 15 KiB", func(ctx context.Context, t *trial) error { return batch(ctx, t, 15*recordKiB) }},
		line{"list 10", func(ctx context.Context, t *trial) error { return list(ctx, t, listed+"000001", true) }},
		line{fmt.Sprintf("list %d keys", o.Records), func(ctx context.Context, t *trial) error { return list(ctx, t, listed, false) }},
		line{fmt.Sprintf("list %d of 1 KiB", o.Records), func(ctx context.Context, t *trial) error { return list(ctx, t, listed, true) }},
		line{"search 10", func(ctx context.Context, t *trial) error { return search(ctx, t, 10) }},
		line{fmt.Sprintf("search %d", o.Records/20), func(ctx context.Context, t *trial) error { return search(ctx, t, 0) }},
	)
}

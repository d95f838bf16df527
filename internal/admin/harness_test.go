package admin_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// patience is how long a test waits for anything. It is no claim about speed.
const patience = 2 * time.Minute

// operator runs the command line against one site of a real cluster.
type operator struct {
	*launch.Cluster
	t  *testing.T
	at *launch.Site
}

func start(t *testing.T, at string, sites ...int) *operator {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: sites})
	o := &operator{cluster, t, cluster.Site(at)}
	o.await("a healthy cluster", healthy)
	return o
}

func (o *operator) run(args ...string) (output string, exit int) {
	ctx, cancel := context.WithTimeout(o.t.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, launchtest.Binary(o.t), append(args, "--addr", o.at.Addr)...)
	out, _ := command.CombinedOutput()
	return string(out), command.ProcessState.ExitCode()
}

// expect runs a command, which must exit so and print the text.
func (o *operator) expect(exit int, text string, args ...string) {
	o.t.Helper()
	if output, code := o.run(args...); code != exit || !strings.Contains(output, text) {
		status, _ := o.run("status")
		o.t.Fatalf("%v: exit %d, want %d and %q:\n%s\n%s", args, code, exit, text, output, status)
	}
}

func (o *operator) status() *kestrelv1.StatusResponse {
	o.t.Helper()
	output, _ := o.run("status", "--json")
	status := &kestrelv1.StatusResponse{}
	if err := protojson.Unmarshal([]byte(output), status); err != nil {
		o.t.Fatalf("status: %v: %s", err, output)
	}
	return status
}

func (o *operator) await(what string, reached func(*kestrelv1.StatusResponse) bool) *kestrelv1.StatusResponse {
	o.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(250 * time.Millisecond) {
		if status := o.status(); reached(status) {
			return status
		}
		if time.Now().After(deadline) {
			output, _ := o.run("status")
			o.t.Fatalf("still waiting for %s:\n%s", what, output)
		}
	}
}

func healthy(status *kestrelv1.StatusResponse) bool {
	return status.Health == kestrelv1.StatusResponse_HEALTHY &&
		!slices.ContainsFunc(status.Groups, func(g *kestrelv1.GroupStatus) bool { return g.Creating || len(g.Joining) > 0 })
}

func groupNamed(status *kestrelv1.StatusResponse, name string) *kestrelv1.GroupStatus {
	if at := slices.IndexFunc(status.Groups, func(g *kestrelv1.GroupStatus) bool { return g.Name == name }); at >= 0 {
		return status.Groups[at]
	}
	return nil
}

func (o *operator) session(name string) (*client.Client, *client.Session) {
	o.t.Helper()
	c, err := client.Dial([]string{o.at.Addr})
	if err != nil {
		o.t.Fatal(err)
	}
	o.t.Cleanup(func() { c.Close() })
	// The longest TTL keeps a slow test machine from costing a lease.
	session, err := c.Open(o.t.Context(), client.Controller{Name: name, TTL: 10 * time.Second})
	if err != nil {
		o.t.Fatal(err)
	}
	return c, session
}

// write keeps counting up in some records of a home. The function that it returns stops, and
// checks that each record holds its last count, written once, and that its next fence is higher.
func (o *operator) write(home string) (check func()) {
	o.t.Helper()
	c, session := o.session("writer-" + home)
	stopping, stop := context.WithCancel(o.t.Context())
	var writers sync.WaitGroup
	for i := range 4 {
		lease, err := session.TryAcquire(o.t.Context(), fmt.Sprintf("%s/counter-%d", home, i))
		if err != nil {
			o.t.Fatal(err)
		}
		writers.Go(func() {
			if err := count(o.t.Context(), stopping, c, session, lease); err != nil && o.t.Context().Err() == nil {
				o.t.Errorf("%s: %v", lease.Key(), err)
			}
		})
	}
	check = func() { stop(); writers.Wait() }
	o.t.Cleanup(check)
	return check
}

func count(ctx, stopping context.Context, c *client.Client, session *client.Session, lease *client.Lease) error {
	writes := uint64(0)
	for ; writes == 0 || stopping.Err() == nil; time.Sleep(20 * time.Millisecond) {
		writes++
		if version, err := lease.Put(ctx, []byte(strconv.FormatUint(writes, 10))); err != nil || version != writes {
			return fmt.Errorf("write %d made version %d: %w", writes, version, err)
		}
	}
	if err := lease.Release(ctx); err != nil {
		return err
	}
	next, err := session.TryAcquire(ctx, lease.Key())
	if err != nil {
		return err
	}
	if value, _ := next.Value(); string(value) != strconv.FormatUint(writes, 10) || next.Fence() <= lease.Fence() {
		return fmt.Errorf("after %d writes under fence %d, the next owner has %q under fence %d", writes, lease.Fence(), value, next.Fence())
	}
	if _, err := c.Put(ctx, lease.Key(), nil, lease.Fence()); !errors.Is(err, client.ErrFenced) {
		return fmt.Errorf("a write under the old fence: %w", err)
	}
	return nil
}

package admin_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// operator runs the command line against one site of a real cluster.
type operator struct{ launchtest.Operator }

func start(t *testing.T, at string, sites ...int) *operator {
	return startAs(t, at, launch.Spec{Sites: sites})
}

// startFive is for tests that count on the sites which five voters leave free.
func startFive(t *testing.T, at string, sites ...int) *operator {
	return startAs(t, at, launch.Spec{Sites: sites, Customize: launchtest.FiveVoters})
}

func startAs(t *testing.T, at string, spec launch.Spec) *operator {
	t.Parallel()
	cluster := launchtest.Start(t, spec)
	o := &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Site(at)}}
	o.await("a healthy cluster", healthy)
	return o
}

func (o *operator) await(what string, reached func(*kestrelv1.StatusResponse) bool) *kestrelv1.StatusResponse {
	o.T.Helper()
	for deadline := time.Now().Add(launchtest.Patience); ; time.Sleep(250 * time.Millisecond) {
		if status := o.Status(); reached(status) {
			return status
		}
		if time.Now().After(deadline) {
			output, _ := o.Run("status")
			o.T.Fatalf("still waiting for %s:\n%s", what, output)
		}
	}
}

// awaitLeader returns a status that names a group's leader. None does while that hands over.
func (o *operator) awaitLeader(group string) *kestrelv1.StatusResponse {
	o.T.Helper()
	return o.await("a leader of "+group, func(status *kestrelv1.StatusResponse) bool { return groupNamed(status, group).GetLeader() != "" })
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
	c := o.Dial()
	return c, o.Session(c, client.Controller{Name: name})
}

// write keeps counting up in some records of a home. The function that it returns stops, and
// checks that each record holds its last count, written once, and that its next fence is higher.
func (o *operator) write(home string) (check func()) {
	o.T.Helper()
	c, session := o.session("writer-" + home)
	stopping, stop := context.WithCancel(o.T.Context())
	var writers sync.WaitGroup
	for i := range 4 {
		lease, err := session.TryAcquire(o.T.Context(), fmt.Sprintf("%s/counter-%d", home, i))
		if err != nil {
			o.T.Fatal(err)
		}
		writers.Go(func() {
			if err := count(o.T.Context(), stopping, c, session, lease); err != nil && o.T.Context().Err() == nil {
				o.T.Errorf("%s: %v", lease.Key(), err)
			}
		})
	}
	check = func() { stop(); writers.Wait() }
	o.T.Cleanup(check)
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

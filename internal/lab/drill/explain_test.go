package drill

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// clientAt is closed by its caller.
func (d *Drill) clientAt(site int32) *client.Client {
	c, err := client.Dial([]string{d.fleet[site].Addr}, client.WithTLS(d.cluster.TLS), client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		return d.stage.dial(ctx, d, addr)
	}))
	d.must(err)
	return c
}

// keepWriting returns a function that stops, and gives the mean time of the writes.
func keepWriting(d *Drill, lease *client.Lease) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(d.ctx)
	var writer sync.WaitGroup
	var took time.Duration
	writes := 0
	writer.Go(func() {
		for ctx.Err() == nil && d.sleep(7*time.Millisecond) {
			began := time.Now()
			_, err := lease.Put(d.ctx, []byte("value"))
			d.expect(err)
			took, writes = took+time.Since(began), writes+1
		}
	})
	return func() time.Duration {
		cancel()
		writer.Wait()
		return took / time.Duration(writes)
	}
}

// Each explanation is held against what the owner itself has timed.
func TestVirtualExplanationsMatchWhatWritesTake(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		scenario := Scenario{Name: "explain", Play: func(d *Drill) {
			home := d.siteName(d.region(0))
			operator := d.clientAt(d.region(1)[0])
			defer operator.Close()
			var syncTime time.Duration
			explain := func(site int32, name string) (client.Explanation, *kestrelv1.StatusResponse) {
				c := d.clientAt(site)
				defer c.Close()
				session, err := c.Open(d.ctx, client.Controller{Name: name})
				d.must(err)
				lease, err := session.TryAcquire(d.ctx, home+"/"+name)
				d.must(err)
				stop := keepWriting(d, lease)
				d.sleep(12 * time.Second)
				e, err := operator.Explain(d.ctx, lease.Key())
				d.must(err)
				status, err := kestrelv1.NewAdminClient(operator.Conn()).Status(d.ctx, &kestrelv1.StatusRequest{})
				d.must(err)
				took := stop()
				t.Logf("%s: writes took %v, and the explanation is %+v", name, took, e)
				// The mean is of all the cell's commands. Others' come at any time, and so wait about half of a sync for a slow disk.
				assert.InDelta(t, took, e.Write, float64(took/10+5*time.Millisecond+syncTime/2), name)
				assert.Equal(t, name+"@"+d.fleet[site].Name, e.Owner)
				assert.False(t, slices.ContainsFunc(e.Steps, func(step client.Step) bool { return !step.Measured }), name)
				return e, status
			}

			near, status := explain(d.region(0)[0], "near")
			assert.Empty(t, near.Findings)
			assert.InDelta(t, near.Write, near.Best, float64(25*time.Millisecond))
			cell := status.Groups[slices.IndexFunc(status.Groups, func(g *kestrelv1.GroupStatus) bool { return g.Name == near.Cell })]
			assert.InDelta(t, near.Write.Seconds()*1000, cell.Load.WriteMs, 10)
			assert.InEpsilon(t, 1/(near.Write+7*time.Millisecond).Seconds()+1, cell.Load.OperationsPerSecond, 0.3)
			assert.NotContains(t, strings.Join(status.Warnings, " "), "Most writes cross")

			// The cell has no voter in that region, so its leader cannot follow.
			abroad := slices.IndexFunc(d.fleet, func(site load.Site) bool {
				return !slices.ContainsFunc(cell.Voters, func(voter string) bool { return d.cluster.Topology.RegionOf(voter) == site.Region })
			})
			far, status := explain(int32(abroad), "far")
			require.Len(t, far.Findings, 1)
			assert.Contains(t, far.Findings[0], "has no voter in "+d.fleet[abroad].Region)
			assert.Contains(t, strings.Join(status.Warnings, " "), "Most writes cross to a leader in another region in "+far.Cell)
			assert.Equal(t, kestrelv1.StatusResponse_HEALTHY, status.Health)

			syncTime = 120 * time.Millisecond
			for _, voter := range cell.Voters {
				d.machine(d.number[voter]).Disk.SetSyncTime(syncTime)
			}
			slow, _ := explain(d.region(0)[0], "slow-disks")
			assert.Contains(t, strings.Join(slow.Findings, " "), "The leader's disk takes")
			metrics, err := get(d.ctx, d.cluster, d.cluster.Site(slow.Leader).HTTP+"/metrics")
			d.must(err)
			for _, series := range []string{`kestrel_cell_commit_seconds{group="`, `kestrel_cell_operations_per_second{from="r0",group="`, `kestrel_pool_held_records{group="`} {
				assert.Contains(t, string(metrics), series+slow.Cell)
			}

			unowned, err := operator.Explain(d.ctx, home+"/ne")
			d.must(err)
			assert.Empty(t, unowned.Owner)
			assert.Equal(t, d.siteName(d.region(1)), unowned.From)
		}}
		o := testOptions(t, scenario)
		o.Regions, o.Sites, o.RoundTrip = 4, []int{2}, 80*time.Millisecond
		o.Workload.Records, o.Workload.Writes, o.Workload.Reads, o.Workload.Creates, o.Workload.Deletes = 80, 4, 0, 0, 0
		requirePassed(t, playVirtually(t, scenario, o))
	})
}

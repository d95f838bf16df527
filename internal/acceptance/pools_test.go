package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/shared/sleep"
)

const subscribers = client.Space("subscribers")

// counters is a pool whose controllers keep counting in each record that they hold.
type counters struct {
	user
	mu sync.Mutex
	// grants counts each record's leases, and saved is its highest acknowledged count.
	grants, saved map[string]int
	faults        []string
}

func newCounters(u user) *counters {
	return &counters{user: u, grants: map[string]int{}, saved: map[string]int{}}
}

func (p *counters) fault(format string, args ...any) {
	p.faults = append(p.faults, fmt.Sprintf(format, args...))
}

func (p *counters) join(c *client.Client, name string, capacity int) *client.Session {
	return p.open(c, client.Controller{Name: name, Pool: "counters", Capacity: capacity, Work: p.count, Notify: p.note})
}

func (p *counters) note(event client.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if key := event.Lease.Key(); event.Kind == client.Lost {
		p.fault("%s was lost", key)
	} else if event.Kind == client.Granted {
		p.grants[key]++
	}
}

func (p *counters) count(ctx context.Context, l *client.Lease) {
	value, _ := l.Value()
	count, _ := strconv.Atoi(string(value))
	p.mu.Lock()
	if count < p.saved[l.Key()] {
		p.fault("%s came with %d after %d was saved", l.Key(), count, p.saved[l.Key()])
	}
	p.mu.Unlock()
	for ok := true; ok; ok = sleep.For(ctx, time.Second) {
		count++
		_, err := l.Put(context.WithoutCancel(ctx), fmt.Append(nil, count))
		p.mu.Lock()
		if err == nil {
			p.saved[l.Key()] = count
		} else if !errors.Is(err, client.ErrClosed) && p.Context().Err() == nil {
			p.fault("a write to %s failed: %v", l.Key(), err)
		}
		p.mu.Unlock()
	}
}

// createPairs makes bundles of two records.
func (p *counters) createPairs(session *client.Session, first, count int) {
	var creating errgroup.Group
	creating.SetLimit(64)
	for i := first; i < first+count; i++ {
		creating.Go(func() error {
			key := subscribers.Key(fmt.Sprint(i))
			_, err := session.CreateBundle(p.Context(), fmt.Sprint(i), map[string][]byte{key: nil, key + "+": nil})
			return err
		})
	}
	require.NoError(p, creating.Wait())
}

// holdings checks that no pair is split and nothing has gone wrong. It returns what each controller holds, and how often any record has moved since the last call.
func (p *counters) holdings(c *client.Client) (held map[string]int, mostMoves int) {
	p.Helper()
	held, owners := map[string]int{}, map[string]string{}
	for record, err := range c.List(p.Context(), client.Filter{Prefix: subscribers.Prefix()}) {
		require.NoError(p, err)
		name, _, _ := strings.Cut(record.Owner, "@")
		held[name], owners[record.Key] = held[name]+1, record.Owner
	}
	for key, owner := range owners {
		require.Equal(p, owner, owners[strings.TrimSuffix(key, "+")], "the bundle of %s is split", key)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	require.Empty(p, p.faults)
	for _, grants := range p.grants {
		mostMoves = max(mostMoves, grants)
	}
	clear(p.grants)
	return held, mostMoves
}

func TestAPoolIsEvenedOutUnderLoadAndThroughFaults(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 2}})}
	o, p, c := &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[4]}, newCounters(u), u.dial(4)
	o.Expect(0, "", "admin", "add-space", string(subscribers))
	o.Expect(2, "name a pool", "rebalance")
	o.Expect(6, "has no controllers", "rebalance", "--pool", "counters")
	o.Expect(6, "no region", "rebalance", "--pool", "counters", "--region", "nowhere")
	o.Expect(2, "not both", "rebalance", "--pool", "counters", "--region", "r0", "--across-regions")
	p.createPairs(p.join(u.dial(0), "a", 2000), 0, 300)
	p.createPairs(p.join(u.dial(2), "b", 2000), 300, 100)
	p.join(u.dial(1), "c", 4000)
	p.join(u.dial(3), "d", 2000)
	u.eventually("every record is written", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return len(p.saved) == 800 && len(p.grants) == 800
	})
	p.holdings(c)

	o.Expect(0, "about 500 records would move", "rebalance", "--pool", "counters", "--dry-run")
	o.Expect(0, "is even: 500 records moved", "rebalance", "--pool", "counters")
	held, moves := p.holdings(c)
	require.Equal(t, map[string]int{"a": 200, "b": 100, "c": 400, "d": 100}, held)
	require.Equal(t, 1, moves)
	o.Expect(0, "was rebalanced", "failovers")
	reports := u.curl()("Admin/Rebalance", object{"pool": "counters"})
	require.Contains(t, fmt.Sprint(reports[len(reports)-1]), "is even: 0 records moved")
	peers, err := c.Peers(t.Context(), "counters")
	require.NoError(t, err)
	require.Len(t, peers, 4)
	require.Equal(t, client.Peer{Name: "c", Site: "r0-s1", Region: "r0", Held: 400, Capacity: 4000, Spare: 4000}, peers[1])

	t.Log("a newcomer dies as it takes its share, a home moves, and the command's node is killed")
	doomed := u.kestrel(4, "standby", "--pool", "counters", "--name", "doomed", "--capacity", "10000")
	doomed.event("ready")
	p.join(u.dial(4), "e", 6000)
	run := u.start(launchtest.Binary(t), "rebalance", "--pool", "counters", "--across-regions", "--addr", u.Sites[5].Addr+","+u.Sites[4].Addr)
	doomed.event("granted")
	doomed.signal(syscall.SIGKILL)
	u.Sites[5].Kill()
	u.eventually("the home moves", func() bool {
		_, exit := o.Run("admin", "move-home", "subscribers.00", "r1")
		return exit == 0
	})
	require.Contains(t, []int{0, 5}, receive(u, run.exit), &run.stderr)
	o.Expect(0, "is even", "rebalance", "--pool", "counters", "--across-regions")
	held, _ = p.holdings(c)
	for name, share := range map[string]int{"a": 100, "b": 100, "c": 200, "d": 100, "e": 300} {
		require.InEpsilon(t, share, held[name], 0.011, held)
	}
}

func TestOnlyOperatorsRebalanceAndControllersSeeOnlyTheirOwnPeers(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}, ClientTLS: true})}
	o := &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[0]}
	identities := map[string]string{}
	for _, tenant := range []string{"billing", "radio"} {
		folder := filepath.Join(t.TempDir(), "identity")
		u.start(launchtest.Binary(t), "cert", "issue", "controller/"+tenant, "--prefix", "*/"+tenant+"/", "--dir", string(u.Files), "--out", folder).exits(0)
		u.kestrel(0, "standby", "--pool", "shared", "--name", tenant, "--ttl", longTTL, "--identity", folder).event("ready")
		identities[tenant] = folder
	}
	require.NotContains(t, o.Expect(0, "radio@r0-s0", "peers", "--pool", "shared", "--identity", identities["radio"]), "billing")
	o.Expect(4, "may not", "route", "*/billing/", "--identity", identities["radio"])
	o.Expect(4, "may not", "rebalance", "--pool", "shared", "--identity", identities["radio"])
	o.Expect(0, "is even", "rebalance", "--pool", "shared", "--identity", u.Files.Operator())
	u.eventually("the audit trail has the call and its outcome", func() bool {
		log, _ := os.ReadFile(o.At.LogFile)
		return strings.Count(string(log), "Admin/Rebalance pool=shared") == 2
	})
}

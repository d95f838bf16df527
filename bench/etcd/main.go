//go:build linux

// Command etcd runs Kestrel's main job on etcd, on the same test network, and prints one line of
// JSON for each measurement. README.md describes the set-up.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"example.com/kestrel/internal/lab/demand"
)

// memberCommand makes this program run as an etcd server.
const memberCommand = "member"

// settings are printed with every result.
type settings struct {
	Sites       int     `json:"sites"`
	Records     int     `json:"records"`
	Writes      int     `json:"writes"`
	Batch       int     `json:"batch"`
	Loss        float64 `json:"loss"`
	RoundTripMs int     `json:"round_trip_ms,omitempty"`
	ElectionMs  int     `json:"election_ms"`
	LeaseTTLS   int     `json:"lease_ttl_s"`
	SilenceMs   int     `json:"silence_ms"`
	BeatMs      int     `json:"beat_ms"`
	TuneTCP     bool    `json:"tune_tcp"`
	MemberCores int     `json:"member_cores"`
	MemberFlags string  `json:"member_flags,omitempty"`
}

type measurement func(context.Context, *fleet) (any, error)

var measurements = map[string]measurement{
	"lease":          withRecipe(newLeaseRecipe, measureFailover),
	"handmade":       withRecipe(newHandmadeRecipe, measureFailover),
	"lease-blips":    withRecipe(newLeaseRecipe, measureBlips),
	"handmade-blips": withRecipe(newHandmadeRecipe, measureBlips),
	"cost":           withRecipe(newHandmadeRecipe, measureCost),
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == memberCommand {
		etcdmain.Main(os.Args[1:])
		return
	}
	var s settings
	flag.IntVar(&s.Sites, "sites", 200, "sites in the region that goes dark")
	flag.IntVar(&s.Records, "records", 130_000, "records that they own")
	flag.IntVar(&s.Writes, "writes", 6600, "writes a second to those records")
	flag.IntVar(&s.Batch, "batch", 650, "records in one transaction of a new owner's first writes")
	flag.Float64Var(&s.Loss, "loss", 0, "fraction of packets lost between regions, each way")
	flag.IntVar(&s.RoundTripMs, "round-trip-ms", 0, "round trip of every link (default: the reference's)")
	flag.IntVar(&s.ElectionMs, "election-ms", 500, "etcd's election timeout; its heartbeat is a tenth")
	flag.IntVar(&s.LeaseTTLS, "lease-ttl-s", 2, "TTL of an owner's lease")
	flag.IntVar(&s.SilenceMs, "silence-ms", 1150, "silence after which the hand-made standby takes over")
	flag.IntVar(&s.BeatMs, "beat-ms", 40, "time between the hand-made owner's datagrams")
	flag.BoolVar(&s.TuneTCP, "tune-tcp", true, "raise the kernel's TCP buffer limits to 64 MiB")
	flag.IntVar(&s.MemberCores, "member-cores", 0, "GOMAXPROCS of each member (default 8, and 2 for cost)")
	flag.StringVar(&s.MemberFlags, "member-flags", "", "more flags for each member, separated by spaces")
	all := append(slices.Sorted(maps.Keys(measurements)), kestrelCost)
	names := flag.String("run", strings.Join(all, ","), "measurements to take, each on a fresh cluster")
	flag.Parse()
	// Idle threads of the load generator would spin on the cores that the members need.
	runtime.GOMAXPROCS(min(runtime.NumCPU(), 8))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, s, strings.Split(*names, ","))
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, s settings, names []string) error {
	if min(s.Sites, s.Writes, s.Batch, s.LeaseTTLS, s.SilenceMs, s.BeatMs) < 1 || s.MemberCores < 0 || s.ElectionMs < 10 {
		return errors.New("counts and times must be positive, and the election timeout at least 10 ms")
	}
	if s.Sites > maxSites || s.Records < s.Sites || s.Writes > s.Records*demand.HottestKey {
		return fmt.Errorf("need at most %d sites, a record for each, and at most %d writes a second for each record",
			maxSites, demand.HottestKey)
	}
	for _, name := range names {
		if measurements[name] == nil && name != kestrelCost {
			return fmt.Errorf("no measurement is called %q; see -help", name)
		}
	}
	for _, name := range names {
		log.Println("measuring", name)
		if err := measure(ctx, s, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func measure(ctx context.Context, s settings, name string) error {
	const limit = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if name == kestrelCost {
		return measureKestrelCost(ctx, cmp.Or(s.MemberCores, 2))
	}
	// etcd fails over fastest with many cores, and does the most for each core with few.
	if name == "cost" {
		s.MemberCores = cmp.Or(s.MemberCores, 2)
	}
	s.MemberCores = cmp.Or(s.MemberCores, 8)
	c, err := startCluster(ctx, s)
	if err != nil {
		return err
	}
	defer c.close()
	f, err := newFleet(c, s)
	if err != nil {
		return err
	}
	result, err := measurements[name](ctx, f)
	if err != nil {
		return err
	}
	stats, err := c.network.Stats()
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"measurement": name, "etcd": c.version, "settings": s, "result": result, "testnet": stats,
	})
}

// sleep waits, unless the context ends first.
func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

//go:build linux

// Command coldlinks measures how long a burst takes over a TLS connection that was idle or lightly
// used, for several ways of preparing it. It needs root. See journal/cold-links.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"example.com/kestrel/internal/lab/testnet"
)

const mb = 1 << 20

// strategy is one way to prepare a link.
type strategy struct {
	name       string
	congestion string // BBR unless set.
	stripes    int    // One unless set.
	buffer     int    // SO_SNDBUF and SO_RCVBUF; zero leaves them to the kernel.
	warmOnce   int    // Padding after the handshake, over all stripes.
	warmBefore int    // The most padding sent in the warning time before the burst.
	// restartEvery makes BBR begin again at this interval, and restartOnce just before it is needed.
	restartEvery time.Duration
	restartOnce  bool
}

var strategies = []strategy{
	{name: "plain"},
	{name: "cubic", congestion: "cubic"},
	{name: "buffers", buffer: 4 * mb},
	{name: "stripes4", stripes: 4},
	{name: "stripes4+buffers", stripes: 4, buffer: 4 * mb},
	{name: "before256K", warmBefore: mb / 4},
	{name: "before1M", warmBefore: mb},
	{name: "before8M", warmBefore: 8 * mb},
	{name: "before8M+buffers", warmBefore: 8 * mb, buffer: 4 * mb},
	{name: "once4M", warmOnce: 4 * mb},
	{name: "once4M+buffers", warmOnce: 4 * mb, buffer: 4 * mb},
	{name: "once4M+buffers+kick", warmOnce: 4 * mb, buffer: 4 * mb, restartOnce: true},
	{name: "restart", restartEvery: 4 * time.Second},
	{name: "restart+buffers", restartEvery: 4 * time.Second, buffer: 4 * mb},
	{name: "restart+before8M", restartEvery: 4 * time.Second, warmBefore: 8 * mb},
	{name: "restart+before8M+buffers", restartEvery: 4 * time.Second, warmBefore: 8 * mb, buffer: 4 * mb},
	{name: "restart+once1M+buffers", restartEvery: 4 * time.Second, warmOnce: mb, buffer: 4 * mb},
	{name: "restart+once4M", restartEvery: 4 * time.Second, warmOnce: 4 * mb},
	{name: "restart+once4M+buffers", restartEvery: 4 * time.Second, warmOnce: 4 * mb, buffer: 4 * mb},
}

// The columns of the result.
var (
	roundTrips = []time.Duration{90 * time.Millisecond, 250 * time.Millisecond}
	bursts     = []int{3 * mb, 13 * mb}
)

func main() {
	loss := flag.Float64("loss", 0, "fraction of packets lost each way")
	steady := flag.Bool("steady", false, "send 330 messages of 1 KiB a second before the burst")
	trials := flag.Int("trials", 5, "links for each cell of the table")
	age := flag.Duration("age", 30*time.Second, "least age of a link at its burst; the most is twice this")
	only := flag.String("only", "", "run the strategies that match this regular expression")
	flag.Parse()
	filter, err := regexp.Compile(*only)
	if err != nil || *trials < 1 || *age < 2*settling {
		log.Fatalf("need a valid -only, at least one trial, and an age of at least %v", 2*settling)
	}
	chosen := slices.DeleteFunc(strategies, func(s strategy) bool { return !filter.MatchString(s.name) })
	if err := run(chosen, *loss, *steady, *trials, *age); err != nil {
		log.Fatal(err)
	}
}

// run tries every link at once: the test network has no shared bottleneck.
func run(chosen []strategy, loss float64, steady bool, trials int, age time.Duration) error {
	near, far := roundTrips[0], roundTrips[1]
	network, err := testnet.New(testnet.Matrix{{0, near, far}, {near, 0, far}, {far, far, 0}})
	if err != nil {
		return err
	}
	defer network.Close()
	config, err := selfSigned()
	if err = errors.Join(err, network.SetLoss(loss)); err != nil {
		return err
	}
	var (
		all     []*trial
		running sync.WaitGroup
	)
	for _, s := range chosen {
		for link := range roundTrips {
			for _, burst := range bursts {
				for range trials {
					t := &trial{
						strategy: s, network: network, tls: config, site: len(all), region: link + 1,
						steady: steady, burst: burst, age: age + rand.N(age),
					}
					all = append(all, t)
					running.Go(func() { t.err = t.run() })
				}
			}
		}
	}
	running.Wait()
	for _, t := range all {
		if t.err != nil {
			return fmt.Errorf("%s: %w", t.name, t.err)
		}
	}
	stats, err := network.Stats()
	if err != nil {
		return err
	}
	fmt.Printf("loss %v, steady %v, router %+v\n", loss, steady, stats)
	return report(all, trials)
}

// report prints the median and worst time for a burst to arrive, and the steady stream's delay
// beyond half the round trip, in milliseconds.
func report(all []*trial, trials int) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	text := "strategy\t90ms 3MB\t90ms 13MB\tsteady p50/p99\t250ms 3MB\t250ms 13MB\tsteady p50/p99\n"
	for row := range slices.Chunk(all, len(roundTrips)*len(bursts)*trials) {
		text += row[0].name
		for link := range slices.Chunk(row, len(bursts)*trials) {
			var delays []time.Duration
			for cell := range slices.Chunk(link, trials) {
				var times []time.Duration
				for _, t := range cell {
					times, delays = append(times, t.took), append(delays, t.delays...)
				}
				text += "\t" + quantiles(times, 0.5, 1)
			}
			text += "\t" + quantiles(delays, 0.5, 0.99)
		}
		text += "\n"
	}
	_, err := fmt.Fprint(table, text)
	return errors.Join(err, table.Flush())
}

func quantiles(samples []time.Duration, low, high float64) string {
	if len(samples) == 0 {
		return "-"
	}
	slices.Sort(samples)
	at := func(q float64) int64 { return samples[int(q*float64(len(samples)-1))].Milliseconds() }
	return fmt.Sprintf("%d/%d", at(low), at(high))
}

package chaos

// The faults in this file spoil a path for some packets only. The sites behind it count as out of reach,
// so all others are owed the same as after a plain cut.

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
)

func (o *round) impair(sites []*launch.Site) {
	o.cut = true
	for _, site := range sites {
		o.impaired[site.Name] = true
	}
}

// filter has a firewall silently drop the packets that match, between a site or a region and the rest, both ways or one.
func (o *round) filter(match string) {
	site, manner := o.site(), o.cutManner()
	sites := choose(o.run, [][]*launch.Site{{site}, o.region(site.RegionIndex)})
	o.impair(sites)
	drop, pass := o.dropping(sites, manner, match)
	o.during(fmt.Sprint(manner, " ", names(sites), " for ", match), drop, pass)
}

// dropping returns the steps that put a filter in force and take it away.
func (o *round) dropping(sites []*launch.Site, manner, match string) (drop, pass func()) {
	set := func(sites []*launch.Site) string {
		return "{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(o.addresses(sites...)), "[]"), " ", ",") + "}"
	}
	inside := set(sites)
	outside := set(slices.DeleteFunc(slices.Clone(o.cluster.Sites), func(s *launch.Site) bool { return slices.Contains(sites, s) }))
	var rules string
	if manner != "deafen" {
		rules += fmt.Sprintf("ip saddr %s ip daddr %s %s drop;", inside, outside, match)
	}
	if manner != "mute" {
		rules += fmt.Sprintf("ip saddr %s ip daddr %s %s drop;", outside, inside, match)
	}
	table := fmt.Sprint("table ip fault", len(o.steps))
	return o.firewall(table + " { chain input { type filter hook input priority 0; " + rules + " }; }"), o.firewall("delete " + table)
}

// firewall runs a script of nftables in every region.
func (o *round) firewall(script string) func() {
	return func() {
		for region := range o.trips {
			var output bytes.Buffer
			cmd := exec.Command("nft", script)
			cmd.Stderr = &output
			err := o.network.Start(region, cmd)
			if err == nil {
				err = cmd.Wait()
			}
			if err != nil {
				o.check(fmt.Errorf("nft: %w: %s", err, &output))
			}
		}
	}
}

// dropLargePackets is a path whose MTU is less than its ends think.
func (o *round) dropLargePackets() {
	o.filter(fmt.Sprint("meta length > ", choose(o.run, []int{300, 576, 1000, 1400})))
}

func (o *round) loseMost() {
	o.filter(fmt.Sprint("numgen random mod 100 < ", choose(o.run, []int{70, 90, 97})))
}

// delay holds up each packet to a region, from it, or both.
type delay struct {
	region int
	manner string
	by     time.Duration
}

func (o *round) delay() {
	d := &delay{o.site().RegionIndex, o.cutManner(), choose(o.run, []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second})}
	o.impair(o.region(d.region))
	o.during(fmt.Sprintf("%s region %d by a delay of %v", d.manner, d.region, d.by), func() {
		o.setDelays(append(o.slowed, d))
	}, func() {
		o.setDelays(slices.DeleteFunc(o.slowed, func(other *delay) bool { return other == d }))
	})
}

func (o *round) setDelays(delays []*delay) {
	o.slowed = delays
	var trips testnet.Matrix
	for from, row := range o.trips {
		trips = append(trips, slices.Clone(row))
		for to := range row {
			for _, d := range delays {
				if from != to && ((from == d.region && d.manner != "deafen") || (to == d.region && d.manner != "mute")) {
					trips[from][to] += 2 * d.by
				}
			}
		}
	}
	o.check(o.network.SetRoundTrips(trips))
}

// disorder gives each way between two regions its own delay, anew every second, and lets datagrams overtake each other.
// So a session's sponsors last hear different renewals, and its cell hears them in any order.
func (o *round) disorder() {
	const most = 500 * time.Millisecond
	o.lossy = true
	set := func(trips testnet.Matrix, jitter time.Duration) func() {
		return func() { o.check(errors.Join(o.network.SetRoundTrips(trips), o.network.SetJitter(jitter))) }
	}
	for at := time.Duration(0); at < o.stop; at += time.Second {
		var trips testnet.Matrix
		for from, row := range o.trips {
			trips = append(trips, slices.Clone(row))
			for to := range row {
				if from != to && o.random.IntN(2) == 0 {
					trips[from][to] += o.upTo(most)
				}
			}
		}
		o.steps = append(o.steps, step{at: at, what: "disorder", do: set(trips, choose(o.run, []time.Duration{0, most})), begins: at == 0})
	}
	o.steps = append(o.steps, step{at: o.stop, what: "undo disorder", do: set(o.trips, 0), ends: true})
}

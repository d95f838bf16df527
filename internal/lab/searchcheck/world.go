// Package searchcheck describes a search workload and holds every answer against the reports that
// were really sent, on true time. It shares no code with the node or the client library: each query
// of the mix has its own predicate in Go.
package searchcheck

import (
	"math"
	"strconv"
	"strings"
)

// GiB is a gibibyte.
const GiB = 1 << 30

// Site is a place where hosts report and queries are asked.
type Site struct {
	Name   string `json:"name"`
	Region string `json:"region"`
}

// World is a fleet of hosts whose every report follows from the seed, so a log need only say when
// each site reported. Host h belongs to site h modulo the number of sites.
type World struct {
	Seed  uint64 `json:"seed"`
	Sites []Site `json:"sites"`
	Hosts int    `json:"hosts"`
}

// Mood is how a site's hosts behave.
type Mood uint8

// The moods.
const (
	// Calm hosts wander by a few points, so about one in ten is near enough an edge to cross it.
	Calm Mood = iota
	// Flapping has half the hosts cross 50% CPU with every report.
	Flapping
	// Surging has all the hosts above 90% CPU.
	Surging
	// Dying has a quarter of the hosts silent at a time, each for deathRounds.
	Dying
)

// deathRounds is long enough for a host to be lost.
const deathRounds = 20

// Reports is false of a host that is dead in a round of its site.
func (w *World) Reports(host int, round Round) bool {
	place := host / len(w.Sites)
	return round.Mood != Dying || (int(round.Number)+7*place)/deathRounds%4 != 0
}

// Report is what one host says. A host without GPUs reports neither gpus nor gpu.
type Report struct {
	CPU, RAMFree, DiskFree, GPUs float64
	Arch, Tier, GPU              string
}

// HostID names a host.
func HostID(host int) string { return "host-" + strconv.Itoa(host) }

// ParseHostID returns -1 for a name that HostID does not give.
func ParseHostID(id string) int {
	digits, ok := strings.CutPrefix(id, "host-")
	host, err := strconv.ParseUint(digits, 10, 31)
	if !ok || err != nil {
		return -1
	}
	return int(host)
}

func mix(a, b uint64) uint64 {
	x := (a ^ a>>31 + b) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return x ^ x>>32
}

// dice deals out the bits of a hash.
type dice uint64

func (d *dice) roll(bits int) float64 {
	value := float64(*d&(1<<bits-1)) / float64(int(1)<<bits)
	*d >>= bits
	return value
}

func pages(bytes float64) float64 { return math.Floor(bytes/4096) * 4096 }

// Report returns what a host says in one round of its site.
func (w *World) Report(host int, round Round) Report {
	identity := mix(w.Seed, uint64(host))
	nature, moment := dice(identity), dice(mix(identity, uint64(round.Number)))
	usual := nature.roll(12)
	// Four hosts in five are under 50%, as in public traces.
	cpu := 3 + 94*usual*usual*usual + 6*(moment.roll(12)-.5)
	switch flaps := nature.roll(1) == 0; {
	case round.Mood == Surging:
		cpu = 90 + 10*moment.roll(12)
	case round.Mood == Flapping && flaps:
		cpu = 46 + 5*float64((host/len(w.Sites)+int(round.Number))%2) + 3*moment.roll(12)
	}
	report := Report{
		CPU:      math.Round(cpu*100) / 100,
		RAMFree:  pages(GiB * math.Exp2(7.5*nature.roll(12)) * (.95 + .1*moment.roll(20))),
		DiskFree: pages(GiB * (20 + 600*nature.roll(10)) * (.999 + .002*moment.roll(12))),
		Arch:     "amd64", Tier: "edge",
	}
	if nature.roll(8) < .2 {
		report.Arch = "arm64"
	}
	if tier := nature.roll(8); tier < .05 {
		report.Tier = "core"
	} else if tier < .3 {
		report.Tier = "metro"
	}
	if gpu := nature.roll(12); gpu < .01 {
		report.GPU, report.GPUs = "a100", 8
	} else if gpu < .02 {
		report.GPU, report.GPUs = "t4", 2
	}
	return report
}

// Fill replaces the contents of two maps with the report.
func (r *Report) Fill(attrs map[string]float64, labels map[string]string) {
	clear(attrs)
	clear(labels)
	attrs["cpu"], attrs["ram_free"], attrs["disk_free"] = r.CPU, r.RAMFree, r.DiskFree
	labels["arch"], labels["tier"] = r.Arch, r.Tier
	if r.GPU != "" {
		attrs["gpus"], labels["gpu"] = r.GPUs, r.GPU
	}
}

// Set notes one value of a returned host: the number of an attribute, or the text of a label.
func (r *Report) Set(name string, number float64, text string) {
	switch name {
	case "cpu":
		r.CPU = number
	case "ram_free":
		r.RAMFree = number
	case "disk_free":
		r.DiskFree = number
	case "gpus":
		r.GPUs = number
	case "arch":
		r.Arch = text
	case "tier":
		r.Tier = text
	case "gpu":
		r.GPU = text
	}
}

// fingerprint sums up a returned host, so that the checker can find the report it came from.
func (r *Report) fingerprint(site string) uint32 {
	var sum uint64
	for _, number := range [...]float64{r.CPU, r.RAMFree, r.DiskFree, r.GPUs} {
		sum = mix(sum, math.Float64bits(number))
	}
	for _, text := range [...]string{r.Arch, r.Tier, r.GPU, site} {
		for i := range len(text) {
			sum = sum*131 + uint64(text[i])
		}
		sum = mix(sum, 0)
	}
	return uint32(sum)
}

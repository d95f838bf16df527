package testnet

import (
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

// Bandwidth is in bits a second. It can be the value of a flag.
type Bandwidth uint64

// Units of bandwidth.
const (
	Mbit Bandwidth = 1e6
	Gbit Bandwidth = 1e9
)

const (
	leastBandwidth, mostBandwidth = Mbit, 100 * Gbit
	// An uplink's queue holds queueTime of traffic, and at least two of the largest runs of segments.
	queueTime       = 10 * time.Millisecond
	leastQueueBytes = 144 << 10
)

var errBandwidth = errors.New("a bandwidth is from 1Mbit to 100Gbit, and is written like those")

// Set parses text such as "400Mbit" or "2.5Gbit".
func (b *Bandwidth) Set(text string) error {
	for suffix, unit := range map[string]Bandwidth{"mbit": Mbit, "gbit": Gbit} {
		number, found := strings.CutSuffix(strings.ToLower(text), suffix)
		count, err := strconv.ParseFloat(number, 64)
		if bits := count * float64(unit); found && err == nil && bits >= float64(leastBandwidth) && bits <= float64(mostBandwidth) {
			*b = Bandwidth(bits)
			return nil
		}
	}
	return errBandwidth
}

func (b Bandwidth) String() string {
	if b == 0 {
		return ""
	}
	return fmt.Sprintf("%gMbit", float64(b)/float64(Mbit))
}

// Type names the value in a flag's help.
func (Bandwidth) Type() string { return "rate" }

func (b Bandwidth) timeFor(bytes uint64) time.Duration {
	return time.Duration(8*bytes) * time.Second / time.Duration(b)
}

func (b Bandwidth) queueBytes() int {
	return max(int(float64(b)/8*queueTime.Seconds()), leastQueueBytes)
}

// LimitSite gives a site an uplink, which carries all that it sends to other sites, in its region
// too, and drops what does not fit in a queue of 10 ms. What the site receives, and what it sends to
// its region's observer, has no limit. A site keeps the first bandwidth that it is given.
func (n *Network) LimitSite(addr netip.Addr, bandwidth Bandwidth) error {
	site, err := n.locate(addr)
	if err != nil {
		return err
	}
	if bandwidth < leastBandwidth || bandwidth > mostBandwidth {
		return errBandwidth
	}
	return n.change(func(*conditions) error { return n.regions[site.region].limit(site.region, addr, bandwidth) })
}

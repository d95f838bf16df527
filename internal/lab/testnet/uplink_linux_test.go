package testnet

import (
	"net/netip"
	"testing"
	"time"
)

func TestAnUplinkLimitsWhatItsSiteSendsToOthers(t *testing.T) {
	// The two limited sites share a bucket of the filters' table.
	limited, alike, free := SiteAddr(0, 1), SiteAddr(0, 1+sitesPerOctet), SiteAddr(0, 2)
	for _, c := range []struct {
		name     string
		from, to netip.Addr
		drops    bool
	}{
		{"to a neighbour", limited, free, true},
		{"to another region", alike, SiteAddr(1, 0), true},
		{"to the observer", limited, ObserverAddr(0), false},
		{"from the observer", ObserverAddr(0), limited, false},
		{"from a site with no limit", free, limited, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := start(t, Uniform(2, time.Millisecond))
			for _, site := range []netip.Addr{limited, alike, limited} {
				must(t, n.LimitSite(site, Mbit))
			}
			from, to := listenUDP(t, n, c.from), listenUDP(t, n, c.to)
			send(t, from, to, "first")
			expect(t, to, "first")
			// This is half a minute's worth.
			for range 4000 {
				send(t, from, to, string(make([]byte, 1000)))
			}
			stats, err := n.Stats()
			must(t, err)
			if stats.UplinkDrops > 0 != c.drops {
				t.Errorf("the uplinks dropped %d", stats.UplinkDrops)
			}
		})
	}
}

func TestBandwidthIsParsed(t *testing.T) {
	for text, want := range map[string]Bandwidth{
		"400Mbit": 400 * Mbit, "2.5gbit": 2500 * Mbit, "400": 0, "400MB": 0, "0Mbit": 0, "-1Gbit": 0, "NaNMbit": 0, "1e9Gbit": 0,
	} {
		var got Bandwidth
		if err := got.Set(text); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

package testnet

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestAnImpairedLinkDelaysAndLosesInsideItsRegionAndBeyond(t *testing.T) {
	n := start(t, Uniform(2, time.Millisecond))
	impaired, observer := listenUDP(t, n, SiteAddr(0, 0)), listenUDP(t, n, ObserverAddr(0))
	text := strings.Repeat("x", 72) // With its headers, 800 bits.
	for _, addr := range []netip.Addr{SiteAddr(0, 1), SiteAddr(1, 0)} {
		other := listenUDP(t, n, addr)
		for _, impairment := range []Impairment{{Delay: 50 * time.Millisecond}, {Bandwidth: 16_000}} {
			must(t, n.ImpairSite(SiteAddr(0, 0), impairment))
			began := time.Now()
			send(t, impaired, other, text)
			expect(t, other, text)
			send(t, other, impaired, text)
			expect(t, impaired, text)
			if took := time.Since(began); took < 100*time.Millisecond-2*tick {
				t.Fatalf("with %+v the round trip to %s took only %v", impairment, addr, took)
			}
		}
		before := await(t, n, func(Stats) bool { return true })
		must(t, n.ImpairSite(SiteAddr(0, 0), Impairment{Loss: 1}))
		send(t, impaired, other, "lost")
		send(t, other, impaired, "lost")
		await(t, n, func(s Stats) bool { return s.Lost == before.Lost+2 })
		send(t, observer, impaired, "spared")
		expect(t, impaired, "spared")
		must(t, n.Heal())
		send(t, impaired, other, "healed")
		expect(t, other, "healed")
	}
}

package testnet

import (
	"fmt"
	"net/netip"
	"time"
)

// The most that the address plan holds.
const (
	MaxRegions        = 64
	MaxSitesPerRegion = 128 * sitesPerOctet
)

const sitesPerOctet = 250

// Matrix holds the round trip between every two regions. Each direction takes half of it.
type Matrix [][]time.Duration

var referenceMs = [5][5]int{
	{0, 80, 100, 170, 250},
	{80, 0, 90, 130, 210},
	{100, 90, 0, 120, 180},
	{170, 130, 120, 0, 110},
	{250, 210, 180, 110, 0},
}

// Reference returns the round trips of the reference workload, 80 to 250 ms. From the sixth on,
// region i is a neighbour of region i-5: 80 ms from it, and as far as it is from all others.
func Reference(regions int) Matrix {
	const size, neighbourMs = len(referenceMs), 80
	return newMatrix(regions, func(from, to int) time.Duration {
		return time.Duration(max(referenceMs[from%size][to%size], neighbourMs)) * time.Millisecond
	})
}

// Uniform returns the same round trip between every two regions.
func Uniform(regions int, roundTrip time.Duration) Matrix {
	return newMatrix(regions, func(int, int) time.Duration { return roundTrip })
}

func newMatrix(regions int, roundTrip func(from, to int) time.Duration) Matrix {
	matrix := make(Matrix, max(regions, 0))
	for from := range matrix {
		matrix[from] = make([]time.Duration, regions)
		for to := range regions {
			if from != to {
				matrix[from][to] = roundTrip(from, to)
			}
		}
	}
	return matrix
}

func (m Matrix) validate() error {
	if len(m) == 0 || len(m) > MaxRegions {
		return fmt.Errorf("a test network has 1 to %d regions, not %d", MaxRegions, len(m))
	}
	for from, row := range m {
		if len(row) != len(m) {
			return fmt.Errorf("region %d has %d round trips, want %d", from, len(row), len(m))
		}
		for to, roundTrip := range row {
			if roundTrip < 0 {
				return fmt.Errorf("the round trip from region %d to %d is negative", from, to)
			}
		}
	}
	return nil
}

// SiteAddr is the address of a site; both numbers count from zero. A program must bind its
// outgoing sockets to it as well as its listeners, or faults of that site do not touch them.
func SiteAddr(region, site int) netip.Addr {
	if site < 0 || site >= MaxSitesPerRegion {
		panic(fmt.Sprintf("testnet: site %d is outside the address plan", site))
	}
	return regionAddr(region, byte(site/sitesPerOctet), byte(site%sitesPerOctet+1))
}

// ObserverAddr is the source address of a region's unbound sockets. It belongs to no site, and
// reaches every site of its own region whatever is cut.
func ObserverAddr(region int) netip.Addr { return regionAddr(region, 255, 254) }

// sitesOf covers a region's sites and leaves out its observer.
func sitesOf(region int) netip.Prefix { return netip.PrefixFrom(regionAddr(region, 0, 0), 17) }

func regionAddr(region int, high, low byte) netip.Addr {
	if region < 0 || region >= MaxRegions {
		panic(fmt.Sprintf("testnet: region %d is outside the address plan", region))
	}
	return netip.AddrFrom4([4]byte{10, byte(region + 1), high, low})
}

// regionOf finds an address's region among so many.
func regionOf(addr netip.Addr, regions int) (int, bool) {
	if !addr.Is4() {
		return 0, false
	}
	octets := addr.As4()
	region := int(octets[1]) - 1
	return region, octets[0] == 10 && region >= 0 && region < regions
}

package topology

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The limits of a topology.
const (
	MaxNameLength = 63
	MaxRegions    = 64
	MaxSites      = 20_000
	MaxRoundTrip  = 2 * time.Second
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]*$`)
)

// CheckName says why a name cannot name a cluster, region or site. Names appear in keys, paths and certificates.
func CheckName(name string) error {
	switch {
	case name == "":
		return errors.New("name is missing")
	case len(name) > MaxNameLength:
		return fmt.Errorf("name %.20q... is longer than %d bytes", name, MaxNameLength)
	case !namePattern.MatchString(name):
		return fmt.Errorf("name %q must start with a letter or digit and hold only those, '.', '_' and '-'", name)
	}
	return nil
}

// Validate reports the first thing that is wrong with the topology.
func (t *Topology) Validate() error {
	if err := CheckName(t.Cluster); err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	if err := t.Settings.validate(t.LongestRoundTrip()); err != nil {
		return fmt.Errorf("settings: %w", err)
	}
	if err := t.Search.validate(); err != nil {
		return fmt.Errorf("search: %w", err)
	}
	if len(t.Regions) == 0 || len(t.Regions) > MaxRegions {
		return fmt.Errorf("there are %d regions: there must be 1 to %d", len(t.Regions), MaxRegions)
	}
	if len(t.sites) > MaxSites {
		return fmt.Errorf("there are %d sites: the limit is %d", len(t.sites), MaxSites)
	}
	seen := map[string]bool{}
	for i, region := range t.Regions {
		if err := CheckName(region.Name); err != nil {
			return fmt.Errorf("region number %d: %w", i+1, err)
		}
		if seen[region.Name] {
			return fmt.Errorf("region %s is listed twice", region.Name)
		}
		seen[region.Name] = true
	}
	owners := make(map[string]string, 3*len(t.sites))
	for _, region := range t.Regions {
		if err := errors.Join(region.validateRealm(), t.validateSites(region, owners), t.validateRoundTrips(region)); err != nil {
			return fmt.Errorf("region %s: %w", region.Name, err)
		}
	}
	return nil
}

// validateSites records in owners which site has each address.
func (t *Topology) validateSites(region Region, owners map[string]string) error {
	if len(region.Sites) == 0 {
		return errors.New("it has no sites")
	}
	for i, site := range region.Sites {
		if err := CheckName(site.Name); err != nil {
			return fmt.Errorf("site number %d: %w", i+1, err)
		}
		if indexed := t.sites[site.Name]; indexed != &region.Sites[i] {
			return fmt.Errorf("site %s is listed again in region %s", site.Name, indexed.Region)
		}
		for _, field := range [][2]string{{"addr", site.Addr}, {"peer_addr", site.PeerAddr}, {"http_addr", site.HTTPAddr}} {
			setting, addr := field[0], field[1]
			if addr == "" {
				return fmt.Errorf("site %s: it needs host or %s", site.Name, setting)
			}
			spelling, err := canonicalAddr(addr)
			if err != nil {
				return fmt.Errorf("site %s: %s %q: %w", site.Name, setting, addr, err)
			}
			if owner, taken := owners[spelling]; taken {
				return fmt.Errorf("site %s: %s %s is already used by site %s", site.Name, setting, addr, owner)
			}
			owners[spelling] = site.Name
		}
	}
	return nil
}

// SplitAddr reads HOST:PORT, in which the host may be empty.
func SplitAddr(addr string) (host string, port uint16, err error) {
	host, text, err := net.SplitHostPort(addr)
	if err != nil {
		return "", 0, errors.New("it must be HOST:PORT")
	}
	number, err := strconv.ParseUint(text, 10, 16)
	if err != nil || number == 0 {
		return "", 0, errors.New("the port must be a number from 1 to 65535")
	}
	return host, uint16(number), nil
}

// canonicalAddr returns the same text for all spellings of a site's address.
func canonicalAddr(addr string) (string, error) {
	host, port, err := SplitAddr(addr)
	if err != nil {
		return "", err
	}
	ip, err := netip.ParseAddr(host)
	if ip.IsUnspecified() || err != nil && !hostPattern.MatchString(host) {
		return "", errors.New("the host must be a name or IP address, without a port, at which others reach the site")
	}
	if err == nil {
		host = ip.Unmap().String()
	}
	return fmt.Sprint(strings.ToLower(strings.TrimSuffix(host, ".")), " ", port), nil
}

func (t *Topology) validateRoundTrips(region Region) error {
	for _, name := range slices.Sorted(maps.Keys(region.RoundTrips)) {
		if _, known := t.regions[name]; !known || name == region.Name {
			return fmt.Errorf("round_trips names %q, which is not another region", name)
		}
	}
	for _, other := range t.Regions {
		there, given := region.RoundTrips[other.Name]
		switch back := other.RoundTrips[region.Name]; {
		case other.Name == region.Name:
		case !given:
			return fmt.Errorf("round_trips lacks region %s", other.Name)
		case there < 0 || there > MaxRoundTrip:
			return fmt.Errorf("the round trip to %s is %v: it must be between 0 and %v", other.Name, there, MaxRoundTrip)
		case there != back:
			return fmt.Errorf("the round trip to %s is %v here but %v there", other.Name, there, back)
		}
	}
	return nil
}

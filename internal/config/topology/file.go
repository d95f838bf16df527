package topology

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"time"

	"example.com/kestrel/internal/config/yamlfile"
)

// The ports of a site that gives only its host.
const (
	defaultPort     = "7400"
	defaultPeerPort = "7401"
	defaultHTTPPort = "7402"
)

const fileVersion = 1

type file struct {
	Version  int          `yaml:"version"`
	Cluster  string       `yaml:"cluster"`
	Settings Settings     `yaml:"settings"`
	Search   Search       `yaml:"search,omitempty"`
	Regions  []fileRegion `yaml:"regions"`
}

type fileRegion struct {
	Name       string                   `yaml:"name"`
	Realm      string                   `yaml:"realm,omitempty"`
	RoundTrips map[string]time.Duration `yaml:"round_trips,omitempty,flow"`
	Sites      []fileSite               `yaml:"sites"`
}

type fileSite struct {
	Name     string `yaml:"name"`
	Host     string `yaml:"host,omitempty"`
	Addr     string `yaml:"addr,omitempty"`
	PeerAddr string `yaml:"peer_addr,omitempty"`
	HTTPAddr string `yaml:"http_addr,omitempty"`
	Weight   uint32 `yaml:"weight,omitempty"`
}

// Load reads and validates a topology file.
func Load(path string) (*Topology, error) {
	data, err := yamlfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("topology: %w", err)
	}
	t, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("topology %s: %w", path, err)
	}
	return t, nil
}

// Parse validates the contents of a topology file.
func Parse(data []byte) (*Topology, error) {
	f := file{Version: fileVersion, Cluster: defaultCluster}
	if err := yamlfile.Decode(data, &f); err != nil {
		return nil, err
	}
	if f.Version != fileVersion {
		return nil, fmt.Errorf("version is %d: this release reads version %d", f.Version, fileVersion)
	}
	regions := make([]Region, len(f.Regions))
	for i, region := range f.Regions {
		regions[i] = region.expand()
	}
	t := New(regions)
	t.Cluster, t.Settings, t.Search = f.Cluster, f.Settings, f.Search
	t.mirrorRoundTrips()
	if err := t.Validate(); err != nil {
		return nil, err
	}
	return t, nil
}

func (r fileRegion) expand() Region {
	region := Region{Name: r.Name, Realm: r.Realm, Sites: make([]Site, len(r.Sites)), RoundTrips: map[string]time.Duration{}}
	maps.Copy(region.RoundTrips, r.RoundTrips)
	for i, site := range r.Sites {
		if site.Host != "" {
			site.Addr = cmp.Or(site.Addr, net.JoinHostPort(site.Host, defaultPort))
			site.PeerAddr = cmp.Or(site.PeerAddr, net.JoinHostPort(site.Host, defaultPeerPort))
			site.HTTPAddr = cmp.Or(site.HTTPAddr, net.JoinHostPort(site.Host, defaultHTTPPort))
		}
		region.Sites[i] = Site{
			Name: site.Name, Region: r.Name, Addr: site.Addr, PeerAddr: site.PeerAddr, HTTPAddr: site.HTTPAddr,
			Weight: site.Weight,
		}
	}
	return region
}

// mirrorRoundTrips lets a file give each round trip under either of its two regions.
func (t *Topology) mirrorRoundTrips() {
	for _, region := range t.Regions {
		for name, roundTrip := range region.RoundTrips {
			if other, ok := t.regions[name]; ok {
				if _, given := other.RoundTrips[region.Name]; !given {
					other.RoundTrips[region.Name] = roundTrip
				}
			}
		}
	}
}

// Marshal writes the topology as a file that Parse reads back.
func (t *Topology) Marshal() ([]byte, error) {
	f := file{Version: fileVersion, Cluster: t.Cluster, Settings: t.Settings, Search: t.Search}
	for _, region := range t.Regions {
		out := fileRegion{Name: region.Name, Realm: region.Realm, RoundTrips: region.RoundTrips}
		for _, site := range region.Sites {
			out.Sites = append(out.Sites, shortSite(site))
		}
		f.Regions = append(f.Regions, out)
	}
	return yamlfile.Encode(f)
}

// shortSite names a host with the usual ports only once, since every site's folder has the whole file.
func shortSite(site Site) fileSite {
	host, port, _ := net.SplitHostPort(site.Addr)
	if host != "" && port == defaultPort && site.PeerAddr == net.JoinHostPort(host, defaultPeerPort) && site.HTTPAddr == net.JoinHostPort(host, defaultHTTPPort) {
		return fileSite{Name: site.Name, Host: host, Weight: site.Weight}
	}
	return fileSite{Name: site.Name, Addr: site.Addr, PeerAddr: site.PeerAddr, HTTPAddr: site.HTTPAddr, Weight: site.Weight}
}

// Package config reads a node's configuration file: which site it serves and where its files are.
// What all nodes must agree on is in the topology instead.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/yamlfile"
	"example.com/kestrel/internal/net/pki"
)

// The formats of the file. They have the same settings.
const (
	firstVersion = 1
	// StampedVersion says that the site has only ever run releases that stamp their data, so that a
	// disk without a stamp is not its own. Release 0.3.0 refuses such a file.
	StampedVersion = 2
)

// Config is one node's configuration. After Load, its paths are absolute.
type Config struct {
	Version int `yaml:"version"`
	// ClusterID is drawn at random for each new cluster.
	ClusterID string `yaml:"cluster_id"`
	Site      string `yaml:"site"`
	// Topology is the path of the topology file that the node starts from.
	Topology string `yaml:"topology"`
	// Founding is the path of the maps that the cluster was founded with. A site that joins later has none.
	Founding string `yaml:"founding,omitempty"`
	// Voters is set in a cluster whose groups grew under a release before 0.6.0: see [Config.LeastVoters].
	Voters  int    `yaml:"voters,omitempty"`
	DataDir string `yaml:"data_dir"`
	// HistorySize, if set, replaces DefaultHistoryBytes.
	HistorySize *Size `yaml:"history_size,omitempty"`
	// MarkDir must outlive the process but not the machine's boot: replicas keep there the marks
	// that prove their disk current.
	MarkDir string `yaml:"mark_dir,omitempty"`
	// DurableMarkDir, if set, holds the marks instead, synced to a device other than the data's. They then outlive
	// a power cut, so a group restarts with a bare majority and no operator. It is off because it adds a sync to every
	// write, and because an image of both devices passes for current, which loses writes. Turn it on where power
	// fails, nobody is on call, and that device is never imaged or restored. See journal/durable-marks.md.
	DurableMarkDir string     `yaml:"durable_mark_dir,omitempty"`
	TLS            pki.Files  `yaml:"tls"`
	Listen         Listen     `yaml:"listen,omitempty"`
	LogLevel       slog.Level `yaml:"log_level,omitempty"`
	Lab            Lab        `yaml:"lab,omitempty"`
}

// Listen holds the addresses to bind where they differ from the topology's, as behind NAT.
type Listen struct {
	Addr     string `yaml:"addr,omitempty"`
	PeerAddr string `yaml:"peer_addr,omitempty"`
	HTTPAddr string `yaml:"http_addr,omitempty"`
	// HealthAddr, if set, serves /livez and /readyz in plain HTTP to anyone.
	HealthAddr string `yaml:"health_addr,omitempty"`
}

// Lab holds what only development clusters and drills turn on.
type Lab struct {
	// PlainClients serves the client and HTTP ports without TLS, and lets every caller do anything.
	PlainClients bool `yaml:"plain_clients,omitempty"`
	// Profiling serves /debug/pprof/.
	Profiling bool `yaml:"profiling,omitempty"`
}

// Load reads and validates a configuration file. Relative paths in it start at its directory.
func Load(path string) (*Config, error) {
	data, err := yamlfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("config: %w", err)
	}
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	c := &Config{Version: firstVersion}
	if err = yamlfile.Decode(data, c); err == nil {
		err = c.complete(base)
	}
	if err != nil {
		return nil, fmt.Errorf("config %s: %w", path, err)
	}
	return c, nil
}

func (c *Config) complete(base string) error {
	if c.Version < firstVersion || c.Version > StampedVersion {
		return fmt.Errorf("version is %d: this release reads versions %d and %d", c.Version, firstVersion, StampedVersion)
	}
	if err := topology.CheckName(c.ClusterID); err != nil {
		return fmt.Errorf("cluster_id: %w", err)
	}
	if err := topology.CheckName(c.Site); err != nil {
		return fmt.Errorf("site: %w", err)
	}
	if !slices.Contains([]int{0, 1, 3, 5}, c.Voters) {
		return fmt.Errorf("voters is %d: a cluster's groups have 1, 3 or 5", c.Voters)
	}
	c.MarkDir = cmp.Or(c.MarkDir, filepath.Join(MarkRoot(c.ClusterID), c.Site))
	for _, field := range []struct {
		setting  string
		path     *string
		optional bool
	}{
		{"topology", &c.Topology, false}, {"data_dir", &c.DataDir, false}, {"mark_dir", &c.MarkDir, false},
		{"tls.ca", &c.TLS.CA, false}, {"tls.cert", &c.TLS.Cert, false}, {"tls.key", &c.TLS.Key, false}, {"tls.revoked", &c.TLS.Revoked, false},
		{"founding", &c.Founding, true}, {"durable_mark_dir", &c.DurableMarkDir, true},
	} {
		if *field.path == "" && field.optional {
			continue
		}
		if *field.path == "" {
			return fmt.Errorf("%s is missing", field.setting)
		}
		if err := resolve(base, field.path); err != nil {
			return fmt.Errorf("%s: %w", field.setting, err)
		}
	}
	if within, err := filepath.Rel(c.DataDir, c.MarkDir); err == nil && filepath.IsLocal(within) {
		return errors.New("mark_dir is inside data_dir: a restored disk would bring its old marks along and pass for current")
	}
	for _, addr := range []string{c.Listen.Addr, c.Listen.PeerAddr, c.Listen.HTTPAddr, c.Listen.HealthAddr} {
		if _, _, err := topology.SplitAddr(addr); addr != "" && err != nil {
			return fmt.Errorf("listen: %q: %w", addr, err)
		}
	}
	return nil
}

// LeastVoters is how many voters the cluster has at least. It comes from files that an old disk does not bring back.
// Every release has given a fleet of three sites three voters or more, but a larger fleet may have kept those three.
func (c *Config) LeastVoters(file *topology.Topology) int {
	const smallestQuorum = 3
	switch {
	case c.Voters != 0:
		return c.Voters
	case file.SiteCount() >= smallestQuorum:
		return smallestQuorum
	}
	return 1
}

// MarkRoot holds the default mark directories of all of a cluster's nodes on this machine.
func MarkRoot(clusterID string) string {
	memory := "/dev/shm"
	if runtime.GOOS != "linux" {
		memory = os.TempDir()
	}
	// No parent is shared between clusters, which may belong to different users.
	return filepath.Join(memory, "kestrel-"+clusterID)
}

// LoadTopology reads the topology file and finds the node's own site in it.
func (c *Config) LoadTopology() (*topology.Topology, topology.Site, error) {
	fleet, err := topology.Load(c.Topology)
	if err != nil {
		return nil, topology.Site{}, err
	}
	site, ok := fleet.Site(c.Site)
	if !ok {
		return nil, site, fmt.Errorf("site %s is not in the topology %s", c.Site, c.Topology)
	}
	return fleet, site, nil
}

// NewSiteVariable is set by a launcher, for one start, to say that the site has never had a node.
// Nothing on a disk can say that: it may be an old image, or have been formatted again.
const NewSiteVariable = "KESTREL_NEW_SITE"

package launch

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/cli/tether"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/provision"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/net/pki"
)

// Cluster is a set of nodes that this process starts and stops.
type Cluster struct {
	Topology *topology.Topology
	// Sites lists the sites region by region.
	Sites []*Site
	// Files holds the authority and the nodes' configurations.
	Files provision.Dir
	// TLS is an operator's identity, or nil if clients need none.
	TLS *tls.Config
	// HTTP reaches the nodes' HTTP ports as that operator.
	HTTP *http.Client

	spec     Spec
	byName   map[string]*Site
	env      []string
	markRoot string
	ports    portRange
	lock     io.Closer
	tether   *tether.Line
}

// Exists reports whether dir holds a cluster.
func Exists(dir string) bool {
	_, err := os.Stat(FilesIn(dir).Authority())
	return !errors.Is(err, fs.ErrNotExist)
}

// FilesIn is where the cluster in dir keeps its configuration.
func FilesIn(dir string) provision.Dir { return provision.Dir(filepath.Join(dir, "config")) }

// Create writes and formats a new cluster in spec.Dir. It starts no node.
func Create(spec Spec) (*Cluster, error) { return open(spec, (*Cluster).create) }

// Open takes up the cluster in spec.Dir again, with the topology that it was created with.
func Open(spec Spec) (*Cluster, error) { return open(spec, (*Cluster).reopen) }

// Join writes and formats this machine's sites of the cluster that was created in origin. It cannot
// tell a new machine from a wiped one, so only spec.New tells their nodes that their sites are new.
func Join(spec Spec, origin string) (*Cluster, error) {
	return open(spec, func(c *Cluster) (err error) {
		if err := copyPrivately(string(c.Files), string(FilesIn(origin))); err != nil {
			return err
		}
		if c.Topology, err = topology.Load(c.Files.Topology()); err != nil {
			return err
		}
		if err := c.Files.AddFounders(c.Topology, c.options()); err != nil {
			return err
		}
		return c.format()
	})
}

// copyPrivately copies a folder that holds keys. os.CopyFS would let everyone read them, and
// would not sync them against a drill's power cut.
func copyPrivately(to, from string) error {
	source := os.DirFS(from)
	return fs.WalkDir(source, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, path), 0o700)
		}
		data, err := fs.ReadFile(source, path)
		if err != nil {
			return err
		}
		return renameio.WriteFile(filepath.Join(to, path), data, 0o600)
	})
}

func open(spec Spec, prepare func(*Cluster) error) (c *Cluster, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	spec.Binary = cmp.Or(spec.Binary, self)
	if spec.Dir, err = filepath.Abs(spec.Dir); err != nil {
		return nil, err
	}
	c = &Cluster{spec: spec, Files: FilesIn(spec.Dir), byName: map[string]*Site{}}
	if c.lock, err = datadir.Lock(spec.Dir); err != nil {
		return nil, err
	}
	if err = prepare(c); err == nil {
		err = c.equip()
	}
	if err != nil {
		c.ports.release()
		c.lock.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) create() (err error) {
	if Exists(c.spec.Dir) {
		return fmt.Errorf("%s already holds a cluster", c.spec.Dir)
	}
	if _, err := os.Stat(filepath.Join(c.spec.Dir, "data")); err == nil {
		return fmt.Errorf("%s holds data but no cluster's configuration: choose another directory", c.spec.Dir)
	}
	if c.Topology, err = c.spec.topology(&c.ports); err != nil {
		return err
	}
	if err := c.Files.Init(c.Topology, c.options()); err != nil {
		return err
	}
	c.spec.New = true
	return c.format()
}

func (c *Cluster) options() provision.Options {
	return provision.Options{
		// Relative to each site's configuration, so that the whole directory can be moved or copied.
		DataRoot: filepath.Join("..", "..", "..", "data"),
		Lab:      config.Lab{PlainClients: !c.spec.ClientTLS, Profiling: true},
		Only:     c.spec.Only,
	}
}

func (c *Cluster) format() error {
	if err := c.loadSites(); err != nil {
		return err
	}
	for _, site := range c.Sites {
		site.unused = c.spec.New
	}
	return each(c.Sites, func(site *Site) error {
		cfg, err := config.Load(c.Files.Config(site.Name))
		if err != nil {
			return err
		}
		return provision.FormatFounder(cfg)
	})
}

func (c *Cluster) reopen() (err error) {
	if c.Topology, err = topology.Load(c.Files.Topology()); err != nil {
		return err
	}
	if c.spec.Only != nil {
		return c.loadSites() // Whoever spread the cluster over machines chose its ports.
	}
	for site := range c.Topology.Sites() {
		for _, addr := range []string{site.Addr, site.PeerAddr, site.HTTPAddr} {
			parsed, err := netip.ParseAddrPort(addr)
			if err != nil {
				return err
			}
			if err := c.ports.claim(int(parsed.Port())); err != nil {
				return err
			}
		}
	}
	return c.loadSites()
}

func (c *Cluster) loadSites() error {
	for r, region := range c.Topology.Regions {
		for i, listed := range region.Sites {
			if c.spec.Only != nil && !c.spec.Only(listed) || c.byName[listed.Name] != nil {
				continue
			}
			cfg, err := config.Load(c.Files.Config(listed.Name))
			if err != nil {
				return err
			}
			c.markRoot, c.spec.ClientTLS = config.MarkRoot(cfg.ClusterID), !cfg.Lab.PlainClients
			scheme := "https://"
			if cfg.Lab.PlainClients {
				scheme = "http://"
			}
			site := &Site{
				Site: listed, RegionIndex: r, Index: i,
				HTTP:    scheme + listed.HTTPAddr,
				DataDir: cfg.DataDir,
				MarkDir: cfg.MarkDir,
				Argv:    []string{c.spec.Binary, "node", "--config", c.Files.Config(listed.Name)},
				LogFile: filepath.Join(c.spec.Dir, "logs", listed.Name+".log"),
				cluster: c,
			}
			c.Sites, c.byName[site.Name] = append(c.Sites, site), site
		}
	}
	return nil
}

func (c *Cluster) equip() (err error) {
	if err := os.MkdirAll(filepath.Join(c.spec.Dir, "logs"), 0o700); err != nil {
		return err
	}
	if c.spec.ClientTLS {
		if c.TLS, err = pki.ClientConfig(c.Files.Operator()); err != nil {
			return err
		}
	}
	c.HTTP = &http.Client{Transport: &http.Transport{
		DialContext: c.spec.Dial, TLSClientConfig: c.TLS, DisableKeepAlives: true,
	}}
	c.env = c.spec.environment(len(c.Sites))
	c.tether, err = tether.New()
	return err
}

// Site finds a site by name, or is nil.
func (c *Cluster) Site(name string) *Site { return c.byName[name] }

// Start starts every node that is not running.
func (c *Cluster) Start() error {
	return each(c.Sites, func(site *Site) error {
		if site.Running() {
			return nil
		}
		return site.Start()
	})
}

// Close stops the nodes and frees their ports and marks, as if the machine were switched off.
// The directory stays.
func (c *Cluster) Close() error {
	var stopping sync.WaitGroup
	for _, site := range c.Sites {
		stopping.Go(site.Stop)
	}
	stopping.Wait()
	c.ports.release()
	c.tether.Close()
	c.lock.Close()
	return os.RemoveAll(c.markRoot)
}

func each(sites []*Site, do func(*Site) error) error {
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0), 8))
	for _, site := range sites {
		group.Go(func() error { return do(site) })
	}
	return group.Wait()
}

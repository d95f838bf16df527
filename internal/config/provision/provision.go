// Package provision turns a topology into the files that a fleet runs on, and keeps them up to date:
//
//	ca/            the authority; it stays with the operator
//	operator/      the first operator's identity
//	topology.yaml
//	founding.maps  the first groups and their voters
//	sites/NAME/    all that one node needs: node.yaml, its identity and the topology
//	former/ID/     the sites and founding maps of a cluster that a restore has replaced
//	unfinished/    only while a cluster's files are being made
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

const (
	topologyFile = "topology.yaml"
	foundingFile = "founding.maps"
	configFile   = "node.yaml"
	// parallelSites overlaps the syncs of many small files.
	parallelSites = 32
)

// Dir is the directory that holds a fleet's files.
type Dir string

// Authority is the certificate authority's directory.
func (d Dir) Authority() string { return filepath.Join(string(d), "ca") }

// Operator is the directory of the first operator's identity.
func (d Dir) Operator() string { return filepath.Join(string(d), "operator") }

// Topology is the topology file.
func (d Dir) Topology() string { return filepath.Join(string(d), topologyFile) }

// Site is the directory to copy to a site's machine.
func (d Dir) Site(name string) string { return filepath.Join(string(d), "sites", name) }

// Config is a site's configuration file.
func (d Dir) Config(site string) string { return filepath.Join(d.Site(site), configFile) }

// Options are the choices that go into each new node's configuration.
type Options struct {
	// DataRoot is the parent of the data directories, which are named after their sites.
	DataRoot string
	// KeepsDataDirs has the sites of a cluster that is replaced keep theirs instead.
	KeepsDataDirs bool
	Lab           config.Lab
	// founding is set only for the sites that a cluster begins with.
	founding string
	// former is the files of the cluster that a restore replaces.
	former Dir
	// Only, if set, picks the sites to provision.
	Only func(topology.Site) bool
}

// Init creates a new cluster's files. It refuses a directory that already has an authority or sites, unless it was itself cut short there.
func (d Dir) Init(fleet *topology.Topology, options Options) error {
	return d.create(fleet, directory.Founding(fleet), options)
}

func (d Dir) create(fleet *topology.Topology, maps []*wire.Map, options Options) error {
	replaces, begun, err := d.begun()
	if err != nil {
		return err
	}
	if !begun || replaces != "" {
		// Sites that are left from another authority would pass for this cluster's.
		for _, path := range []string{d.Site(""), d.Authority()} {
			if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
				return cmp.Or(err, fmt.Errorf("%s: %w", path, fs.ErrExist))
			}
		}
		if err := d.begin(""); err != nil {
			return err
		}
	}
	if err := d.makeAuthority(fleet.Cluster); err != nil {
		return err
	}
	authority, err := pki.OpenAuthority(d.Authority())
	if err != nil {
		return err
	}
	return d.found(authority, fleet, maps, options)
}

// makeAuthority has one appear whole, unless an earlier try has.
func (d Dir) makeAuthority(cluster string) error {
	if _, err := os.Stat(d.Authority()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	clusterID := newClusterID()
	draft := filepath.Join(d.unfinished(), clusterID)
	if _, err := pki.NewAuthority(draft, cluster, clusterID); err != nil {
		return err
	}
	if err := os.Rename(draft, d.Authority()); err != nil {
		return err
	}
	return durable.Sync(string(d))
}

func newClusterID() string { return strings.ToLower(rand.Text()[:16]) }

// InitForRestore creates a new cluster's files under the authority that the directory has, so that
// clients keep their certificates. They can then call before the restore, so its homes begin closed.
// It returns the operator's identities for the former clusters, any of which may be the one that still runs.
// A directory that has no authority gets a new one, and then there are none.
func (d Dir) InitForRestore(fleet *topology.Topology, options Options) (formerOperators []string, err error) {
	maps := directory.Founding(fleet)
	maps[0].AwaitsRestore = true
	replaces, begun, err := d.begun()
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(d.Authority()); errors.Is(err, fs.ErrNotExist) || begun && replaces == "" {
		return nil, d.create(fleet, maps, options)
	}
	authority, lock, err := d.lockAuthority()
	if err != nil {
		return nil, err
	}
	replaces = cmp.Or(replaces, authority.ClusterID())
	options.former = Dir(filepath.Join(string(d), "former", replaces))
	if replaces == authority.ClusterID() {
		err = d.leaveCluster(authority, options.former)
	}
	if err := errors.Join(err, lock.Close()); err != nil {
		return nil, err
	}
	founded, err := fs.Glob(os.DirFS(string(d)), "former/*/"+foundingFile)
	if err != nil {
		return nil, err
	}
	// Each former cluster but the first was made for a restore, under a generation above the one before.
	maps[0].SpentGenerations = uint32(max(len(founded)-1, 0))
	for _, path := range founded {
		formerOperators = append(formerOperators, Dir(filepath.Join(string(d), filepath.Dir(path))).Operator())
	}
	return formerOperators, d.found(authority, fleet, maps, options)
}

// leaveCluster frees the authority and the directory for the next one.
func (d Dir) leaveCluster(authority *pki.Authority, former Dir) error {
	if err := d.begin(authority.ClusterID()); err != nil {
		return err
	}
	if err := d.setAside(string(former)); err != nil {
		return err
	}
	return authority.PassTo(newClusterID())
}

// setAside keeps a cluster's files. The founding maps go first, so that what is left is no cluster.
func (d Dir) setAside(former string) error {
	if err := durable.MkdirAll(former); err != nil {
		return err
	}
	for _, path := range []string{d.founding(), d.Site("")} {
		if err := os.Rename(path, filepath.Join(former, filepath.Base(path))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := errors.Join(durable.Sync(former), durable.Sync(string(d))); err != nil {
			return err
		}
	}
	return d.copyOperator(Dir(former))
}

// copyOperator keeps the operator's identity as it is before the old nodes are revoked, since it will then refuse them.
func (d Dir) copyOperator(former Dir) error {
	files, err := os.ReadDir(d.Operator())
	if errors.Is(err, fs.ErrNotExist) {
		// The operator has moved that identity away, so no revocation reaches it.
		return nil
	}
	err = errors.Join(err, durable.MkdirAll(former.Operator()))
	for _, file := range files {
		if err == nil && !file.IsDir() {
			var content []byte
			if content, err = os.ReadFile(filepath.Join(d.Operator(), file.Name())); err == nil {
				err = durable.WriteFile(filepath.Join(former.Operator(), file.Name()), content, 0o600)
			} else if errors.Is(err, fs.ErrNotExist) {
				// A link to a shared ledger leads nowhere until the first restore.
				err = nil
			}
		}
	}
	return err
}

func (d Dir) found(authority *pki.Authority, fleet *topology.Topology, maps []*wire.Map, options Options) error {
	if _, err := os.Stat(pki.FilesIn(d.Operator()).Cert); errors.Is(err, fs.ErrNotExist) {
		operator := auth.Identity{Role: auth.RoleOperator, Name: "admin"}
		if _, err := authority.Issue(d.Operator(), operator, nil, pki.DefaultLifetime); err != nil {
			return err
		}
	}
	options.founding = foundingFile
	if _, err := d.update(fleet, options); err != nil {
		return err
	}
	return d.finish(func(path string) error { return mapfile.Write(path, authority.ClusterID(), maps...) })
}

func (d Dir) founding() string { return filepath.Join(string(d), foundingFile) }

// Update gives every site the topology, and provisions the sites that are new, which it names.
func (d Dir) Update(fleet *topology.Topology, options Options) (added []string, err error) {
	if _, err := os.Stat(d.founding()); err != nil {
		return nil, fmt.Errorf("%s holds no cluster, or its creation was cut short: %w", d, err)
	}
	if err := d.checkGrowth(fleet); err != nil {
		return nil, err
	}
	return d.update(fleet, options)
}

// checkGrowth refuses a new site if the cluster was founded with one voter, and no earlier release has given it a third site.
func (d Dir) checkGrowth(fleet *topology.Topology) error {
	const smallestQuorum = 3
	sites, err := fs.Glob(os.DirFS(d.Site("")), "*/"+configFile)
	if err != nil || len(sites) == 0 || len(sites) >= smallestQuorum {
		return err
	}
	cfg, err := config.Load(d.Site(sites[0]))
	if err != nil {
		return err
	}
	founding, _, err := mapfile.Read(d.founding(), cfg.ClusterID)
	if err != nil || directory.Atlas(founding).Voters() > 1 {
		return err
	}
	for site := range fleet.Sites() {
		if directory.Home(directory.Atlas(founding).Root(), site.Name) == nil && !slices.Contains(sites, site.Name+"/"+configFile) {
			return fmt.Errorf("site %s: %w", site.Name, placement.ErrOneVoter)
		}
	}
	return nil
}

// AddFounders provisions sites that the cluster begins with and that Options.Only kept from Init.
func (d Dir) AddFounders(fleet *topology.Topology, options Options) error {
	options.founding = foundingFile
	if _, err := d.Update(fleet, options); err != nil {
		return err
	}
	return d.share(d.founding())
}

func (d Dir) update(fleet *topology.Topology, options Options) (added []string, err error) {
	authority, lock, err := d.lockAuthority()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := errors.Join(d.writeTopology(fleet), durable.MkdirAll(d.Site(""))); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(parallelSites)
	for site := range fleet.Sites() {
		if _, err := os.Stat(d.Config(site.Name)); errors.Is(err, fs.ErrNotExist) && (options.Only == nil || options.Only(site)) {
			added = append(added, site.Name)
			group.Go(func() error { return d.addSite(authority, site, options) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return added, errors.Join(d.share(d.Topology()), d.shareTrust(authority))
}

// writeTopology leaves alone a file that already says the same, which may be the operator's own
// copy, with its comments.
func (d Dir) writeTopology(fleet *topology.Topology) error {
	data, err := fleet.Marshal()
	if err != nil {
		return err
	}
	if present, err := topology.Load(d.Topology()); err == nil {
		if same, err := present.Marshal(); err == nil && string(same) == string(data) {
			return nil
		}
	}
	return durable.WriteFile(d.Topology(), data, 0o644)
}

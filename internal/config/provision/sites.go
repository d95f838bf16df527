package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/yamlfile"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/durable"
)

func (d Dir) addSite(authority *pki.Authority, site topology.Site, options Options) error {
	id := auth.Identity{Role: auth.RoleNode, Name: site.Name}
	hosts := clientHosts(site)
	if options.former != "" {
		kept, err := d.keptHosts(site.Name, options.former.Site(site.Name))
		if err != nil {
			return err
		}
		hosts = append(hosts, kept...)
	}
	if _, err := authority.Issue(d.Site(site.Name), id, hosts, pki.DefaultLifetime); err != nil {
		return err
	}
	cfg, err := options.configOf(site.Name)
	if err != nil {
		return err
	}
	cfg.ClusterID = authority.ClusterID()
	data, err := yamlfile.Encode(cfg)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.Config(site.Name), data, 0o644)
}

// configOf keeps what the operator has set in the site's file for the former cluster.
func (o Options) configOf(site string) (config.Config, error) {
	dataDir := filepath.Join(o.DataRoot, site)
	cfg := config.Config{Topology: topologyFile, DataDir: dataDir, TLS: pki.FilesIn(""), Lab: o.Lab}
	if o.former != "" {
		data, err := yamlfile.Read(o.former.Config(site))
		if err == nil {
			err = yamlfile.Decode(data, &cfg)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return cfg, fmt.Errorf("%s: %w. Correct or remove that file, and repeat the command", o.former.Config(site), err)
		}
	}
	if !o.KeepsDataDirs {
		cfg.DataDir = dataDir
	}
	cfg.Version, cfg.Site, cfg.Voters, cfg.Founding = config.StampedVersion, site, 0, cmp.Or(cfg.Founding, o.founding)
	return cfg, nil
}

func clientHosts(site topology.Site) []string {
	host, _, _ := net.SplitHostPort(site.Addr)
	httpHost, _, _ := net.SplitHostPort(site.HTTPAddr)
	return []string{host, httpHost}
}

// share puts a file into every site's directory as a hard link: thousands of copies of a large
// topology would fill a disk, and a symbolic link would not survive being copied to the site.
func (d Dir) share(path string) error {
	sites, err := os.ReadDir(d.Site(""))
	if err != nil {
		return err
	}
	if path, err = filepath.Abs(path); err != nil {
		return err
	}
	source, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	// The operator may have written the file, just now.
	if err := errors.Join(durable.Sync(source), durable.Sync(filepath.Dir(source))); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(parallelSites)
	for _, site := range sites {
		if site.IsDir() {
			group.Go(func() error { return link(source, filepath.Join(d.Site(site.Name()), filepath.Base(path))) })
		}
	}
	return group.Wait()
}

// link replaces target with a hard link to source, or with a copy where the file system has no links.
func link(source, target string) error {
	temporary := target + "." + rand.Text()
	if err := os.Link(source, temporary); err != nil {
		content, readErr := os.ReadFile(source)
		if readErr != nil {
			return errors.Join(err, readErr)
		}
		return durable.WriteFile(target, content, 0o644)
	}
	err := os.Rename(temporary, target)
	// Renaming onto another link to the same file leaves both names.
	os.Remove(temporary)
	return errors.Join(err, durable.Sync(filepath.Dir(target)))
}

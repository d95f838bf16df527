package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

// calledByFile, in the data directory, names the site that has shown the machine to be from before its cluster grew.
// The node has its marks by then, and would otherwise serve again after each restart until the next call.
const calledByFile = "called-by"

// outside implements host.Outside.
type outside struct{ *Node }

func (o outside) Listed() bool { return max(o.Topology().SiteCount(), o.origin.file.SiteCount()) > 1 }

func (o outside) Reached() bool { return o.Maps.Gossip.Reached() }

func (o outside) Grown() error {
	atlas := o.Maps.Atlas()
	// The maps do not keep the names of a retired region's sites.
	if slices.ContainsFunc(atlas.Root().GetRegions(), func(region *wire.RegionEntry) bool { return region.State == wire.RegionEntry_RETIRED }) {
		return nil
	}
	for _, site := range o.membership.acquaintances() {
		_, mapped := o.Topology().Site(site)
		if _, listed := o.origin.file.Site(site); !mapped && !listed && !atlas.SiteRetired(site) {
			path := filepath.Join(o.Config.DataDir, calledByFile)
			return errors.Join(errGrown(site, path), durable.WriteFile(path, []byte(site), 0o600))
		}
	}
	return nil
}

func errGrown(site, path string) error {
	return fmt.Errorf("this node is its cluster's only voter by its disk, but site %s of that cluster has called, which its files do not list. "+
		"If the cluster has grown since, start it with its present files on an empty data folder. If not, stop that site and delete %s", site, path)
}

// checkNotGrown refuses a data directory that Grown has marked.
func checkNotGrown(dataDir string) error {
	path := filepath.Join(dataDir, calledByFile)
	site, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(errGrown(string(site), path), err)
}

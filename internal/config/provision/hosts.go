package provision

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/config/yamlfile"
	"example.com/kestrel/internal/shared/durable"
)

// hostEdits holds the names that the operator has added to a site's certificate, as true, or dropped from it.
// The authority keeps them, since that certificate may have been written to any directory.
type hostEdits map[string]bool

func (d Dir) hostEditsFile(site string) string {
	return filepath.Join(d.Authority(), "hosts", site+".yaml")
}

func (d Dir) readHostEdits(site string) (hostEdits, error) {
	edits := hostEdits{}
	data, err := yamlfile.Read(d.hostEditsFile(site))
	if errors.Is(err, fs.ErrNotExist) {
		return edits, nil
	} else if err != nil {
		return nil, err
	}
	return edits, yamlfile.Decode(data, &edits)
}

// editHosts records what the operator has asked of a certificate.
func (d Dir) editHosts(site string, added, dropped []string) error {
	edits, err := d.readHostEdits(site)
	if err != nil || len(added)+len(dropped) == 0 {
		return err
	}
	for _, host := range slices.Concat(added, dropped) {
		edits[host] = slices.Contains(added, host)
	}
	data, err := yamlfile.Encode(edits)
	if err = errors.Join(err, durable.MkdirAll(filepath.Dir(d.hostEditsFile(site)))); err != nil {
		return err
	}
	return durable.WriteFile(d.hostEditsFile(site), data, 0o644)
}

// keptHosts returns the names that a site's next certificate takes over from one in some directories.
func (d Dir) keptHosts(site string, dirs ...string) ([]string, error) {
	hosts, err := formerHosts(dirs...)
	if err != nil {
		return nil, err
	}
	edits, err := d.readHostEdits(site)
	for host, added := range edits {
		if hosts = slices.DeleteFunc(hosts, func(listed string) bool { return listed == host }); added {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	return hosts, err
}

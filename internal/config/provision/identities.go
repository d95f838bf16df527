package provision

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
)

// lockAuthority reads the authority only once nobody else can change it.
func (d Dir) lockAuthority() (*pki.Authority, io.Closer, error) {
	// Locking would create the directory.
	if _, err := os.Stat(d.Authority()); err != nil {
		return nil, nil, fmt.Errorf("certificate authority: %w", err)
	}
	lock, err := datadir.Lock(d.Authority())
	if err != nil {
		return nil, nil, err
	}
	authority, err := pki.OpenAuthority(d.Authority())
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return authority, lock, nil
}

// Issue writes a new identity into out. A node's also covers its addresses in the topology, and those
// of the certificate that it replaces, less the dropped ones.
func (d Dir) Issue(out string, id auth.Identity, hosts []string, lifetime time.Duration, dropped ...string) (*x509.Certificate, error) {
	authority, err := pki.OpenAuthority(d.Authority())
	if err != nil {
		return nil, err
	}
	if id.Role != auth.RoleNode {
		return authority.Issue(out, id, hosts, lifetime)
	}
	fleet, err := topology.Load(d.Topology())
	if err != nil {
		return nil, err
	}
	site, ok := fleet.Site(id.Name)
	if !ok {
		return nil, fmt.Errorf("%w: site %q is not in %s", pki.ErrCannotIssue, id.Name, d.Topology())
	}
	present, err := formerHosts(out, d.Site(id.Name))
	if err != nil {
		return nil, err
	}
	kept, err := d.keptHosts(id.Name, out, d.Site(id.Name))
	if err != nil {
		return nil, err
	}
	hosts, dropped = pki.Spelled(hosts), pki.Spelled(dropped)
	named := append(pki.Spelled(clientHosts(site)), hosts...)
	for _, host := range dropped {
		if !slices.Contains(kept, host) && !slices.Contains(present, host) || slices.Contains(named, host) {
			return nil, fmt.Errorf("%w: %q is no further name of the present one, which is for %q", pki.ErrCannotIssue, host, kept)
		}
	}
	kept = slices.DeleteFunc(kept, func(host string) bool { return slices.Contains(dropped, host) })
	cert, err := authority.Issue(out, id, append(named, kept...), lifetime)
	if err != nil {
		return nil, err
	}
	return cert, d.editHosts(id.Name, hosts, dropped)
}

// formerHosts returns the hosts of the certificate in the first of some directories that has one.
func formerHosts(dirs ...string) ([]string, error) {
	for _, dir := range dirs {
		if certs, err := pki.ReadCertificates(pki.FilesIn(dir).Cert); err == nil {
			return pki.HostsOf(certs[0]), nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, nil
}

// ErrNoMatch means that the authority never issued the certificate to revoke.
var ErrNoMatch = errors.New("no such certificate was issued")

// Revoke revokes the certificate with a serial number, or all those of a role/name, and gives
// the sites and the operator the new list. It returns the certificates that match.
func (d Dir) Revoke(serialOrIdentity string) ([]*x509.Certificate, error) {
	authority, lock, err := d.lockAuthority()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	issued, err := authority.List()
	if err != nil {
		return nil, err
	}
	var matching []*x509.Certificate
	for _, cert := range issued {
		id, _ := pki.IdentityOf(cert.Certificate)
		if id.String() == serialOrIdentity || pki.Serial(cert.Certificate) == strings.TrimLeft(strings.ToLower(serialOrIdentity), "0") {
			matching = append(matching, cert.Certificate)
		}
	}
	if len(matching) == 0 {
		return nil, fmt.Errorf("%q: %w", serialOrIdentity, ErrNoMatch)
	}
	if err := authority.Revoke(matching...); err != nil {
		return nil, err
	}
	return matching, d.shareTrust(authority)
}

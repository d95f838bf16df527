package provision

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
)

// AddAuthority creates the next authority, and has the sites and the operator trust both.
func (d Dir) AddAuthority() error { return d.changeAuthority((*pki.Authority).AddSuccessor) }

// SwitchAuthority makes the new authority sign, and gives the sites and the operator certificates
// from it. It returns the identities that are kept elsewhere and still need one.
func (d Dir) SwitchAuthority() (waiting []string, err error) {
	err = d.changeAuthority(func(authority *pki.Authority) error {
		if err := authority.Switch(); err != nil {
			return err
		}
		if err := d.reissue(authority); err != nil {
			return err
		}
		waiting, err = leftBehind(authority)
		return err
	})
	return waiting, err
}

// RetireAuthority ends the trust in the old authority. It changes nothing if that would lock out
// identities, which it then returns.
func (d Dir) RetireAuthority() (waiting []string, err error) {
	err = d.changeAuthority(func(authority *pki.Authority) error {
		if waiting, err = leftBehind(authority); err != nil || len(waiting) > 0 {
			return err
		}
		// A switch that stopped half way has issued certificates that never reached their directories.
		unswitched, err := d.unswitched(authority)
		for _, dir := range slices.Sorted(maps.Keys(unswitched)) {
			id, _ := pki.IdentityOf(unswitched[dir])
			waiting = append(waiting, id.String())
		}
		if err != nil || len(waiting) > 0 {
			return err
		}
		return authority.RetirePredecessor()
	})
	return waiting, err
}

// changeAuthority takes a step, and passes on whom to trust.
func (d Dir) changeAuthority(step func(*pki.Authority) error) error {
	authority, lock, err := d.lockAuthority()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := step(authority); err != nil {
		return err
	}
	return d.shareTrust(authority)
}

// shareTrust gives the sites and the operator the revocations and the authorities, in the order
// of [pki.Authority.WriteTrust].
func (d Dir) shareTrust(authority *pki.Authority) error {
	files := pki.FilesIn(d.Authority())
	if err := d.share(files.Revoked); err != nil {
		return err
	}
	if err := d.share(files.CA); err != nil {
		return err
	}
	// The operator may have moved that identity away.
	if _, err := os.Stat(d.Operator()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return authority.WriteTrust(d.Operator())
}

func inForce(cert pki.Issued) bool { return !cert.Revoked && time.Now().Before(cert.NotAfter) }

// unswitched returns, by directory, the certificates in force that are from the old authority, or lie beside the wrong key.
func (d Dir) unswitched(authority *pki.Authority) (map[string]*x509.Certificate, error) {
	issued, err := authority.List()
	if err != nil {
		return nil, err
	}
	valid := map[string]bool{}
	for _, cert := range issued {
		valid[pki.Serial(cert.Certificate)] = inForce(cert)
	}
	sites, err := os.ReadDir(d.Site(""))
	if err != nil {
		return nil, err
	}
	dirs := []string{d.Operator()}
	for _, site := range sites {
		if site.IsDir() {
			dirs = append(dirs, d.Site(site.Name()))
		}
	}
	found := map[string]*x509.Certificate{}
	for _, dir := range dirs {
		certs, err := pki.ReadCertificates(filepath.Join(dir, pki.CertFile))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if valid[pki.Serial(certs[0])] && (!authority.Signed(certs[0]) || pki.HasOtherKey(dir, certs[0])) {
			found[dir] = certs[0]
		}
	}
	return found, nil
}

// reissue replaces those certificates. Each new one expires when the old would have.
func (d Dir) reissue(authority *pki.Authority) error {
	unswitched, err := d.unswitched(authority)
	if err != nil {
		return err
	}
	fleet, err := topology.Load(d.Topology())
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(parallelSites)
	for dir, cert := range unswitched {
		group.Go(func() error {
			id, err := pki.IdentityOf(cert)
			var hosts []string
			if err == nil && id.Role == auth.RoleNode {
				hosts, err = d.keptHosts(id.Name, dir)
			}
			if site, listed := fleet.Site(id.Name); listed {
				hosts = append(hosts, clientHosts(site)...)
			}
			if err == nil {
				_, err = authority.Issue(dir, id, hosts, time.Until(cert.NotAfter))
			}
			return err
		})
	}
	return group.Wait()
}

// leftBehind names the identities whose certificates in force are all from the old authority.
func leftBehind(authority *pki.Authority) (waiting []string, err error) {
	issued, err := authority.List()
	renewed := map[string]bool{}
	for _, cert := range issued {
		if id, _ := pki.IdentityOf(cert.Certificate); inForce(cert) {
			renewed[id.String()] = renewed[id.String()] || authority.Signed(cert.Certificate)
		}
	}
	for id, done := range renewed {
		if !done {
			waiting = append(waiting, id)
		}
	}
	slices.Sort(waiting)
	return waiting, err
}

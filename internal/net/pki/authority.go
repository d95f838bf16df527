package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/durable"
)

// DefaultLifetime is how long a certificate lasts unless its issuer chooses otherwise.
const DefaultLifetime = 2 * 365 * 24 * time.Hour

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	authorityKeyFile  = "ca.key"
	issuedDir         = "issued"
	// clusterFile holds the ID of the cluster that a restore has put in the place of the first.
	clusterFile = "cluster-id"
)

// ErrCannotIssue says that the request for a certificate is wrong.
var ErrCannotIssue = errors.New("cannot issue the certificate")

// validFrom lies before any clock, so that a machine that boots with its clock reset still joins.
var validFrom = time.Unix(0, 0)

// Authority is a cluster's certificate authority, kept in a directory with a copy of each
// certificate that it issued. Issue is safe for concurrent use.
type Authority struct {
	dir, clusterID string
	// pair signs. It is one of trusted, which holds two while the authority is being replaced.
	pair    *tls.Certificate
	trusted []*x509.Certificate
}

// NewAuthority creates an authority in dir, which must not exist.
func NewAuthority(dir, cluster, clusterID string) (*Authority, error) {
	if err := durable.Mkdir(dir); err != nil {
		return nil, err
	}
	cert, key, err := sign(nil, authorityTemplate(pkix.Name{Organization: []string{"Kestrel"}, CommonName: cluster, SerialNumber: clusterID}))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(
		durable.Mkdir(filepath.Join(dir, issuedDir)),
		writeKey(filepath.Join(dir, authorityKeyFile), key),
		writeCertificates(filepath.Join(dir, CAFile), cert),
	); err != nil {
		return nil, err
	}
	a, err := OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	return a, a.writeRevoked(big.NewInt(1), nil)
}

func authorityTemplate(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             validFrom,
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
}

// OpenAuthority loads the authority in dir.
func OpenAuthority(dir string) (*Authority, error) {
	a := &Authority{dir: dir}
	var err error
	if a.trusted, err = ReadCertificates(filepath.Join(dir, CAFile)); err == nil {
		a.pair, err = loadSigner(a.trusted, filepath.Join(dir, authorityKeyFile))
	}
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	a.clusterID = a.pair.Leaf.Subject.SerialNumber
	if id, err := readPEM(filepath.Join(dir, clusterFile)); err == nil {
		a.clusterID = strings.TrimSpace(string(id))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	return a, nil
}

// loadSigner pairs a key with whichever of the certificates is its own.
func loadSigner(certs []*x509.Certificate, keyPath string) (*tls.Certificate, error) {
	key, err := readKey(keyPath)
	if err != nil {
		return nil, err
	}
	for _, cert := range certs {
		var pair tls.Certificate
		if pair, err = tls.X509KeyPair(encodeBlock(certificateBlock, cert.Raw), key); err == nil {
			return &pair, nil
		}
	}
	return nil, fmt.Errorf("%s: %w", keyPath, err)
}

// ClusterID identifies the cluster that the authority serves.
func (a *Authority) ClusterID() string { return a.clusterID }

// PassTo makes the authority serve a new cluster. Every node's certificate is revoked, and all others stay in force.
func (a *Authority) PassTo(clusterID string) error {
	issued, err := a.List()
	if err != nil {
		return err
	}
	var nodes []*x509.Certificate
	for _, cert := range issued {
		if id, _ := IdentityOf(cert.Certificate); id.Role == auth.RoleNode {
			nodes = append(nodes, cert.Certificate)
		}
	}
	if err := a.Revoke(nodes...); err != nil {
		return err
	}
	a.clusterID = clusterID
	return writeFile(filepath.Join(a.dir, clusterFile), []byte(clusterID+"\n"), publicMode)
}

// Issue writes a new key, its certificate and whom to trust into dir, replacing
// any there. Hosts are the names and addresses at which clients reach a node.
func (a *Authority) Issue(dir string, id auth.Identity, hosts []string, lifetime time.Duration) (*x509.Certificate, error) {
	if err := id.Validate(); err != nil {
		return nil, err
	}
	if end := a.pair.Leaf.NotAfter; time.Now().Add(lifetime).After(end) {
		return nil, fmt.Errorf("%w: it would outlast the authority, which expires on %s", ErrCannotIssue, end.Format(time.DateOnly))
	}
	if _, err := os.Stat(filepath.Join(dir, authorityKeyFile)); err == nil {
		return nil, fmt.Errorf("%w: %s is an authority's own directory", ErrCannotIssue, dir)
	}
	cert, key, err := sign(a.pair, leafTemplate(id, hosts, lifetime))
	if err != nil {
		return nil, err
	}
	// The record comes first: a certificate that is in use can always be found and revoked.
	if err := writeCertificates(filepath.Join(a.dir, issuedDir, Serial(cert)+".crt"), cert); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	if err := a.WriteTrust(dir); err != nil {
		return nil, err
	}
	if err := writeKey(filepath.Join(dir, KeyFile), key); err != nil {
		return nil, err
	}
	// The certificate comes last, and so shows that the rest is there.
	return cert, writeCertificates(filepath.Join(dir, CertFile), cert)
}

// HasOtherKey reports whether a directory has a key that is not a certificate's.
func HasOtherKey(dir string, cert *x509.Certificate) bool {
	key, err := readPEM(filepath.Join(dir, KeyFile))
	if err != nil {
		return false
	}
	_, err = tls.X509KeyPair(encodeBlock(certificateBlock, cert.Raw), key)
	return err != nil
}

var everyNodesHosts = []string{nodeName, "localhost", "127.0.0.1", "::1"}

// HostsOf returns the names and addresses for which a node's certificate was issued.
func HostsOf(cert *x509.Certificate) []string {
	hosts := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return slices.DeleteFunc(hosts, func(host string) bool { return slices.Contains(everyNodesHosts, host) })
}

// Spelled returns the hosts as [HostsOf] would, since an address has many spellings.
func Spelled(hosts []string) []string {
	hosts = slices.Clone(hosts)
	for i, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			hosts[i] = ip.String()
		}
	}
	return hosts
}

func leafTemplate(id auth.Identity, hosts []string, lifetime time.Duration) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{OrganizationalUnit: []string{string(id.Role)}, CommonName: id.Name},
		NotBefore:   validFrom,
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, identityURI(id))
	if id.Role != auth.RoleNode {
		return template
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	hosts = slices.Concat(everyNodesHosts, Spelled(hosts))
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// sign makes a key and certifies it. With no issuer, the certificate signs itself.
func sign(issuer *tls.Certificate, template *x509.Certificate) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	cert, err := x509.ParseCertificate(der)
	return cert, key, err
}

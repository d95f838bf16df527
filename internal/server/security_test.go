package server_test

import (
	"crypto/tls"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/net/pki"
)

const (
	patience = 30 * time.Second
	interval = 50 * time.Millisecond
)

// secured is a cluster that is configured as in production.
type secured struct {
	*testing.T
	*launch.Cluster
}

func (s secured) run(args ...string) (string, error) {
	out, err := exec.CommandContext(s.Context(), launchtest.Binary(s), args...).CombinedOutput()
	return string(out), err
}

func (s secured) cert(args ...string) {
	s.Helper()
	out, err := s.run(append([]string{"cert", "--dir", string(s.Files)}, args...)...)
	require.NoError(s, err, out)
}

func (s secured) issue(identity string, flags ...string) (dir string, config *tls.Config) {
	s.Helper()
	dir = s.TempDir()
	s.cert(append([]string{"issue", identity, "--out", dir}, flags...)...)
	config, err := pki.ClientConfig(dir)
	require.NoError(s, err)
	return dir, config
}

// as runs a client command under an identity.
func (s secured) as(dir string, args ...string) (string, error) {
	return s.run(append(args, "--addr", s.Sites[0].Addr, "--identity", dir)...)
}

func (s secured) health(config *tls.Config) healthpb.HealthClient {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient(s.Sites[0].Addr, grpc.WithTransportCredentials(security))
	require.NoError(s, err)
	s.Cleanup(func() { conn.Close() })
	return healthpb.NewHealthClient(conn)
}

// admitted says which of the gRPC and HTTP ports answer a caller.
func (s secured) admitted(config *tls.Config) (ports [2]bool) {
	_, err := s.health(config).Check(s.Context(), &healthpb.HealthCheckRequest{})
	ports[0] = err == nil
	url := s.Sites[0].HTTP
	if config == nil {
		url = "http://" + s.Sites[0].HTTPAddr
	}
	web := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	if response, err := web.Get(url + "/livez"); err == nil {
		response.Body.Close()
		ports[1] = response.StatusCode == http.StatusOK
	}
	return ports
}

// serial is that of the certificate that a node serves.
func (s secured) serial(site *launch.Site) string {
	conn, err := tls.Dial("tcp", site.HTTPAddr, s.TLS)
	require.NoError(s, err)
	defer conn.Close()
	return pki.Serial(conn.ConnectionState().PeerCertificates[0])
}

func TestSecurity(t *testing.T) {
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}, ClientTLS: true})
	for name, test := range map[string]func(secured){
		"every port needs an identity": everyPortNeedsAnIdentity,
		"roles limit callers":          rolesLimitCallers,
		"every method is guarded":      everyMethodIsGuarded,
		"expiry cuts a live call":      expiryCutsALiveCall,
		"revocation cuts a live call":  revocationCutsALiveCall,
		"rotation needs no restart":    rotationNeedsNoRestart,
		"values stay out of logs":      valuesStayOutOfLogs,
		"keys are private":             keysArePrivate,
	} {
		t.Run(name, func(t *testing.T) { test(secured{t, cluster}) })
	}
}

func everyPortNeedsAnIdentity(s secured) {
	require.Equal(s, [2]bool{true, true}, s.admitted(s.TLS))

	out, _ := s.run("get", "r0-s0/a", "--addr", s.Sites[0].Addr)
	require.Contains(s, out, "needs an identity")

	other := s.TempDir()
	out, err := s.run("init", "../../examples/topology/three-regions.yaml", "--dir", other)
	require.NoError(s, err, out)
	foreign, err := pki.ClientConfig(filepath.Join(other, "operator"))
	require.NoError(s, err)
	foreign.RootCAs = s.TLS.RootCAs
	_, expired := s.issue("operator/late", "--lifetime", "1ns")
	for name, config := range map[string]*tls.Config{
		"no TLS": nil, "no certificate": {RootCAs: s.TLS.RootCAs}, "another cluster's": foreign, "expired": expired,
	} {
		require.Zero(s, s.admitted(config), name)
	}
}

func rolesLimitCallers(s secured) {
	agent, _ := s.issue("agent/h1")
	controller, _ := s.issue("controller/c1", "--prefix", "r0-s0/mine/")
	node := s.Files.Site("r0-s1")
	for _, c := range []struct {
		identity, command string
		allowed           bool
	}{
		{agent, "report h1 cpu=1", true},
		{agent, "report h2 cpu=1", false},
		{agent, "search cpu<50", false},
		{agent, "get r0-s0/mine/a", false},
		{controller, "search cpu<50", true},
		{controller, "locate r0-s0/mine/a", true},
		{controller, "get r0-s0/theirs/a", false},
		{controller, "put r0-s0/theirs/a v --fence 1", false},
		{controller, "report h1 cpu=1", false},
		{controller, "status", false},
		{node, "get r0-s0/mine/a", false},
		{s.Files.Operator(), "status", true},
	} {
		out, err := s.as(c.identity, strings.Fields(c.command)...)
		if c.allowed {
			require.NoError(s, err, "%s: %s", c.command, out)
		} else {
			require.Error(s, err, c.command)
			require.Contains(s, out, "may not", c.command)
		}
	}
}

func revocationCutsALiveCall(s secured) {
	_, config := s.issue("operator/leaver")
	watch, err := s.health(config).Watch(s.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(s, err)
	_, err = watch.Recv()
	require.NoError(s, err)

	s.cert("revoke", "operator/leaver")
	require.Eventually(s, func() bool { _, err := watch.Recv(); return err != nil }, patience, interval)
	require.Zero(s, s.admitted(config))
	require.Equal(s, [2]bool{true, true}, s.admitted(s.TLS))
}

func rotationNeedsNoRestart(s secured) {
	old := map[string]*launch.Site{}
	for _, site := range s.Sites {
		old[s.serial(site)] = site
		s.cert("issue", "node/"+site.Name)
	}
	for serial, site := range old {
		require.Eventually(s, func() bool { return s.serial(site) != serial }, patience, interval)
	}
	// Every connection and key between the nodes now rests on a revoked certificate. The last
	// revocation shows when they have read the list.
	_, witness := s.issue("operator/witness")
	for serial := range old {
		s.cert("revoke", serial)
	}
	s.cert("revoke", "operator/witness")
	require.Eventually(s, func() bool { return s.admitted(witness) == [2]bool{} }, patience, interval)
	launchtest.WaitReady(s, s.Cluster)
}

func valuesStayOutOfLogs(s secured) {
	const secret = "correct-horse"
	c, err := client.Dial([]string{s.Sites[0].Addr}, client.WithTLS(s.TLS))
	require.NoError(s, err)
	defer c.Close()
	session, err := c.Open(s.Context(), client.Controller{Name: "writer"})
	require.NoError(s, err)
	lease, err := session.TryAcquire(s.Context(), "r0-s0/secret")
	require.NoError(s, err)
	_, err = lease.Put(s.Context(), []byte(secret))
	require.NoError(s, err)
	_, err = c.Put(s.Context(), "r0-s0/secret", []byte(secret), 1<<40)
	require.ErrorIs(s, err, client.ErrFenced)
	for _, site := range s.Sites {
		log, err := os.ReadFile(site.LogFile)
		require.NoError(s, err)
		require.NotContains(s, string(log), secret)
	}
}

func keysArePrivate(s secured) {
	keys, err := filepath.Glob(filepath.Join(s.Files.Site("*"), "*.key"))
	require.NoError(s, err)
	require.Len(s, keys, len(s.Sites))
	for _, key := range append(keys, filepath.Join(s.Files.Authority(), "ca.key"), filepath.Join(s.Files.Operator(), pki.KeyFile)) {
		info, err := os.Stat(key)
		require.NoError(s, err)
		require.EqualValues(s, 0o600, info.Mode().Perm(), key)
	}
}

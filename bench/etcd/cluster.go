//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"example.com/kestrel/internal/lab/testnet"
)

const (
	regions    = 3
	darkRegion = 0
	clientPort = 2379
	peerPort   = 2380
)

// memberRegions spreads the members 2-2-1 over the three closest regions. Member 0 leads.
var memberRegions = []int{0, 0, 1, 1, 2}

type member struct {
	region  int
	addr    netip.Addr
	id      uint64
	process *exec.Cmd
	// client is in the member's own region.
	client *clientv3.Client
}

func (m *member) url(port uint16) string {
	return "https://" + netip.AddrPortFrom(m.addr, port).String()
}

func (m *member) status(ctx context.Context) (*clientv3.StatusResponse, error) {
	return m.client.Status(ctx, m.url(clientPort))
}

// cluster is five etcd processes with mutual TLS on a test network of their own.
type cluster struct {
	network *testnet.Network
	dir     string
	tls     *tls.Config
	members []*member
	clients []*clientv3.Client
	version string
}

func startCluster(ctx context.Context, s settings) (*cluster, error) {
	matrix := testnet.Reference(regions)
	if s.RoundTripMs != 0 {
		matrix = testnet.Uniform(regions, time.Duration(s.RoundTripMs)*time.Millisecond)
	}
	network, err := testnet.New(matrix)
	if err != nil {
		return nil, err
	}
	c := &cluster{network: network}
	if err := c.start(ctx, s); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) start(ctx context.Context, s settings) (err error) {
	if c.dir, err = os.MkdirTemp("", "kestrel-etcd-"); err != nil {
		return err
	}
	for region := range regions {
		if err := c.network.Do(region, func() error { return configureTCP(s.TuneTCP) }); err != nil {
			return err
		}
	}
	var hosts, peers []string
	for i, region := range memberRegions {
		m := &member{region: region, addr: testnet.SiteAddr(region, i)}
		c.members = append(c.members, m)
		hosts = append(hosts, m.addr.String()+":0", testnet.ObserverAddr(region).String()+":0")
		peers = append(peers, m.addr.String()+"="+m.url(peerPort))
	}
	identity, err := transport.SelfCert(zap.NewNop(), filepath.Join(c.dir, "tls"), hosts, 1, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	trusting := transport.TLSInfo{CertFile: identity.CertFile, KeyFile: identity.KeyFile, TrustedCAFile: identity.CertFile}
	if c.tls, err = trusting.ClientConfig(); err != nil {
		return err
	}
	for _, m := range c.members {
		if err := c.startMember(m, s, identity, strings.Join(peers, ",")); err != nil {
			return err
		}
	}
	for _, m := range c.members {
		if m.client, err = c.connect(m, testnet.ObserverAddr(m.region)); err != nil {
			return err
		}
		status, err := m.status(ctx)
		if err != nil {
			return err
		}
		m.id, c.version = status.Header.MemberId, status.Version
	}
	return c.restoreLeader(ctx)
}

// configureTCP sets what an operator would for long links, in the calling thread's namespace alone.
func configureTCP(largeBuffers bool) error {
	set := func(name, value string) error {
		return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0o600)
	}
	if err := set("tcp_congestion_control", "bbr"); err != nil {
		return fmt.Errorf("select BBR, which net.ipv4.tcp_allowed_congestion_control must list: %w", err)
	}
	if !largeBuffers {
		return nil
	}
	const buffers = "4096 4194304 67108864"
	return errors.Join(set("tcp_wmem", buffers), set("tcp_rmem", buffers))
}

func (c *cluster) startMember(m *member, s settings, identity transport.TLSInfo, peers string) error {
	args := []string{memberCommand}
	for name, value := range map[string]any{
		"name":                        m.addr,
		"data-dir":                    filepath.Join(c.dir, m.addr.String()),
		"initial-cluster":             peers,
		"listen-peer-urls":            m.url(peerPort),
		"initial-advertise-peer-urls": m.url(peerPort),
		"listen-client-urls":          m.url(clientPort),
		"advertise-client-urls":       m.url(clientPort),
		// Moving HTTP to a port of its own lets gRPC run on its native, faster server.
		"listen-client-http-urls": m.url(peerPort + 1),
		"cert-file":               identity.CertFile,
		"key-file":                identity.KeyFile,
		"trusted-ca-file":         identity.CertFile,
		"client-cert-auth":        true,
		"peer-cert-file":          identity.CertFile,
		"peer-key-file":           identity.KeyFile,
		"peer-trusted-ca-file":    identity.CertFile,
		"peer-client-cert-auth":   true,
		"election-timeout":        s.ElectionMs,
		"heartbeat-interval":      s.ElectionMs / 10,
		"max-txn-ops":             max(s.Batch, bulkBatch),
		"quota-backend-bytes":     int64(8) << 30,
		"max-request-bytes":       8 << 20,
		// The log makes a write durable, so the database may commit less often.
		"backend-batch-limit":    100_000,
		"backend-batch-interval": time.Second,
		// A follower that missed a blip catches up from the log, not from a snapshot.
		"snapshot-count":           100_000,
		"snapshot-catchup-entries": 100_000,
		// Every write takes a wide-area round trip, and none should pay for a slow-request report.
		"warning-apply-duration":         time.Minute,
		"warning-unary-request-duration": time.Minute,
		"log-level":                      "fatal",
	} {
		args = append(args, fmt.Sprintf("--%s=%v", name, value))
	}
	process := exec.Command("/proc/self/exe", append(args, strings.Fields(s.MemberFlags)...)...)
	process.Stderr = os.Stderr
	// etcd has memory to spare here, so let it trade some for time.
	process.Env = append(os.Environ(), "GOGC=400", fmt.Sprint("GOMAXPROCS=", s.MemberCores))
	if err := c.network.Start(m.region, process); err != nil {
		return err
	}
	m.process = process
	return nil
}

// connect makes a client at an address in the member's region.
func (c *cluster) connect(m *member, from netip.Addr) (*clientv3.Client, error) {
	dial := func(ctx context.Context, address string) (conn net.Conn, err error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
		err = c.network.Do(m.region, func() (err error) {
			conn, err = dialer.DialContext(ctx, "tcp4", address)
			return err
		})
		return conn, err
	}
	client, err := clientv3.New(clientv3.Config{
		Endpoints:   []string{m.url(clientPort)},
		TLS:         c.tls,
		Logger:      zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
	})
	if err == nil {
		c.clients = append(c.clients, client)
	}
	return client, err
}

// awaitLeader returns the first of the members to say that it leads.
func awaitLeader(ctx context.Context, members []*member) (*member, error) {
	for {
		for _, m := range members {
			if status, err := m.status(ctx); err == nil && status.Leader == m.id {
				return m, nil
			}
		}
		if err := sleep(ctx, 5*time.Millisecond); err != nil {
			return nil, fmt.Errorf("wait for a leader: %w", err)
		}
	}
}

// restoreLeader makes member 0 the leader.
func (c *cluster) restoreLeader(ctx context.Context) error {
	for {
		leader, err := awaitLeader(ctx, c.members)
		if err != nil || leader == c.members[0] {
			return err
		}
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		_, _ = leader.client.MoveLeader(attempt, c.members[0].id) // The next round sees whether it moved.
		cancel()
	}
}

func (c *cluster) survivors() (members []*member) {
	for _, m := range c.members {
		if m.region != darkRegion {
			members = append(members, m)
		}
	}
	return members
}

// cpu is the processor time that all members have used.
func (c *cluster) cpu() (total time.Duration, err error) {
	for _, m := range c.members {
		clock := int32(^m.process.Process.Pid<<3 | 2) // As clock_getcpuclockid computes it.
		var used unix.Timespec
		if err := unix.ClockGettime(clock, &used); err != nil {
			return 0, fmt.Errorf("read the processor time of member %s: %w", m.addr, err)
		}
		total += time.Duration(used.Nano())
	}
	return total, nil
}

func (c *cluster) close() {
	for _, m := range c.members {
		if m.process != nil {
			_ = m.process.Process.Kill()
			_ = m.process.Wait()
		}
	}
	for _, client := range c.clients {
		_ = client.Close()
	}
	c.network.Close()
	_ = os.RemoveAll(c.dir)
}

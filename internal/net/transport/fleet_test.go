package transport

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
)

// patience bounds a wait for something that must happen. It is no claim about speed.
const patience = 30 * time.Second

// fleet is a set of real transports on loopback under one authority.
type fleet struct {
	testing.TB
	dir       string
	authority *pki.Authority
	addrs     map[string]string
	clusters  map[string]Cluster
	topology  atomic.Pointer[topology.Topology]
}

type received struct {
	from    string
	payload []byte
}

type site struct {
	*Transport
	inbox chan received
}

func newFleet(t testing.TB) *fleet {
	f := &fleet{TB: t, dir: t.TempDir(), addrs: map[string]string{}, clusters: map[string]Cluster{}}
	var err error
	f.authority, err = pki.NewAuthority(filepath.Join(f.dir, "ca"), "test", "id")
	require.NoError(t, err)
	f.publish()
	return f
}

func (f *fleet) publish() {
	region := topology.Region{Name: "r"}
	for name, addr := range f.addrs {
		region.Sites = append(region.Sites, topology.Site{Name: name, Region: "r", PeerAddr: addr})
	}
	f.topology.Store(topology.New([]topology.Region{region}))
}

func (f *fleet) keyring(name string) *pki.Keyring {
	dir := filepath.Join(f.dir, name)
	_, err := f.authority.Issue(dir, auth.Identity{Role: auth.RoleNode, Name: name}, nil, time.Hour)
	require.NoError(f, err)
	files := pki.FilesIn(dir)
	files.Revoked = filepath.Join(f.dir, "ca", pki.RevokedFile)
	keyring, err := pki.OpenKeyring(files, name)
	require.NoError(f, err)
	return keyring
}

// start runs a site, at the address that it had before if it had one.
func (f *fleet) start(name string) *site { return f.startWith(name, Listen) }

func (f *fleet) startWith(name string, listen func(Options) (*Transport, error)) *site {
	s := f.prepare(name, listen)
	s.Start()
	return s
}

func (f *fleet) prepare(name string, listen func(Options) (*Transport, error)) *site {
	options := Options{
		Site: name, Addr: f.addrs[name], Keyring: f.keyring(name), Membership: member(f.clusters[name]),
		Topology: f.topology.Load, Log: slog.New(slog.DiscardHandler),
	}
	if options.Addr == "" {
		// An address of its own keeps a stopped site's port from every other socket on the machine.
		options.Addr = loopbackHost(len(f.addrs)) + ":0"
	}
	transport, err := listen(options)
	require.NoError(f, err)
	f.Cleanup(func() { transport.Close() })
	f.addrs[name] = transport.listener.Addr().String()
	f.publish()
	s := &site{transport, make(chan received, 1<<16)}
	s.Handle(KindGroup, func(from string, payload []byte) { s.inbox <- received{from, payload} })
	return s
}

func (f *fleet) next(s *site) received {
	f.Helper()
	select {
	case message := <-s.inbox:
		return message
	case <-time.After(patience):
		f.Fatal("no message arrived")
		return received{}
	}
}

// pass sends one message and requires it to be the next to arrive.
func (f *fleet) pass(from, to *site, lane Lane, text string) {
	f.Helper()
	require.True(f, from.Send(to.options.Site, lane, KindGroup, []byte(text)))
	require.Equal(f, received{from.options.Site, []byte(text)}, f.next(to))
}

// reach sends until a message arrives.
func (f *fleet) reach(from, to *site, lane Lane) {
	f.Helper()
	f.eventually(func() bool {
		from.Send(to.options.Site, lane, KindGroup, nil)
		return len(to.inbox) > 0
	})
}

func (f *fleet) eventually(condition func() bool) {
	f.Helper()
	require.Eventually(f, condition, patience, 2*time.Millisecond)
}

// sendingKey waits until a site can send datagrams to another, and returns a copy of its key.
func (f *fleet) sendingKey(from *site, to string) *key {
	var found key
	f.eventually(func() bool {
		l := &from.peer(to).links[LaneDatagram]
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.peer.keys.sending != nil {
			found = *l.peer.keys.sending
		}
		return found.aead != nil
	})
	return &found
}

func loopbackHost(index int) string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.77.0.%d", index+1)
}

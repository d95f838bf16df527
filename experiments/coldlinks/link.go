//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/lab/testnet"
)

const (
	serverName = "coldlinks.test"
	// unsentBytes keeps padding from piling up in the socket ahead of the burst.
	unsentBytes = 128 << 10
	// stateOpen is TCP_CA_Open: no loss is being repaired.
	stateOpen = 0
)

// link is both ends of one connection.
type link struct {
	sender, receiver *tls.Conn
	socket           syscall.RawConn
}

// connect gives every trial its own addresses, so that none learns from another's cached metrics.
func (t *trial) connect() (*link, error) {
	var (
		listener net.Listener
		dialled  net.Conn
		l        link
	)
	if err := t.network.Do(t.region, func() (err error) {
		config := net.ListenConfig{Control: t.setOptions}
		config.SetMultipathTCP(false)
		listener, err = config.Listen(context.Background(), "tcp4", testnet.SiteAddr(t.region, t.site).String()+":0")
		return err
	}); err != nil {
		return nil, err
	}
	defer func() { _ = listener.Close() }()
	if err := t.network.Do(0, func() (err error) {
		dialer := net.Dialer{Control: t.setOptions, LocalAddr: &net.TCPAddr{IP: testnet.SiteAddr(0, t.site).AsSlice()}}
		dialled, err = dialer.Dial("tcp4", listener.Addr().String())
		return err
	}); err != nil {
		return nil, err
	}
	l.sender = tls.Client(dialled, t.tls)
	handshake := make(chan error, 1)
	go func() { handshake <- l.sender.Handshake() }()
	accepted, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	l.receiver = tls.Server(accepted, t.tls)
	l.socket, err = dialled.(*net.TCPConn).SyscallConn()
	return &l, errors.Join(err, l.receiver.Handshake(), <-handshake)
}

func (s strategy) setOptions(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		err = errors.Join(
			unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, cmp.Or(s.congestion, "bbr")),
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes))
		if s.buffer > 0 {
			err = errors.Join(err,
				unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, s.buffer),
				unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, s.buffer))
		}
	})
	return errors.Join(controlErr, err)
}

// restart switches to Reno and back. BBR then begins again in its start-up phase but keeps the
// congestion window, and its ten seconds to the next PROBE_RTT begin again too. During loss recovery
// the window is small for the moment and would stay so; restart then does nothing and reports false.
func (l *link) restart() (done bool) {
	_ = l.socket.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		done = err == nil && info.Ca_state == stateOpen &&
			unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil &&
			unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil
	})
	return done
}

func (l *link) restartEvery(ctx context.Context, interval time.Duration) {
	const retry = 20 * time.Millisecond
	for wait := interval; interval > 0; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if wait = retry; l.restart() {
			wait = interval
		}
	}
}

func (l *link) close() {
	_ = l.sender.NetConn().Close()
	_ = l.receiver.NetConn().Close()
}

// selfSigned returns one configuration that serves both ends.
func selfSigned() (*tls.Config, error) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: []string{serverName}, NotAfter: time.Now().Add(24 * time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      roots, ServerName: serverName, MinVersion: tls.VersionTLS13,
	}, nil
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
)

// spareAddresses is where the sites' second addresses start in a region's plan.
const spareAddresses = 1000

// hostsCached is how long a Go program may keep what it has read from /etc/hosts.
const hostsCached = 5 * time.Second

// addressBook gives host names their addresses, in a file that each process sees as /etc/hosts.
type addressBook struct {
	file  string
	mu    sync.Mutex
	addrs map[string]netip.Addr
}

func hostName(region, site int) string { return launch.SiteName(region, site) + ".test" }

func (b *addressBook) lookUp(host string) netip.Addr {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.addrs[host]
}

// publish rewrites the file in place, since a mount does not follow a rename.
func (b *addressBook) publish(site *launch.Site, addr netip.Addr) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.addrs[hostName(site.RegionIndex, site.Index)] = addr
	var text []byte
	for host, addr := range b.addrs {
		text = fmt.Appendf(text, "%-15s %s\n", addr, host)
	}
	file, err := os.OpenFile(b.file, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

// addresses lists all that the sites' nodes and actors may use.
func (r *run) addresses(sites ...*launch.Site) (addrs []netip.Addr) {
	for _, site := range sites {
		if addrs = append(addrs, testnet.SiteAddr(site.RegionIndex, site.Index)); r.book != nil {
			addrs = append(addrs, testnet.SiteAddr(site.RegionIndex, spareAddresses+site.Index))
		}
	}
	return addrs
}

// dial reaches a node from inside its region, past every fault of the network.
func (r *run) dial(ctx context.Context, addr string) (net.Conn, error) {
	if r.network == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	if host, port, _ := net.SplitHostPort(addr); r.book != nil {
		addr = net.JoinHostPort(r.book.lookUp(host).String(), port)
	}
	return r.network.DialContext(ctx, "tcp", addr)
}

// create formats a cluster, whose sites all have their first address.
func (r *run) create(spec launch.Spec) (*launch.Cluster, error) {
	cluster, err := launch.Create(spec)
	if err != nil || r.book == nil {
		return cluster, err
	}
	for _, site := range cluster.Sites {
		addr := r.addresses(site)[0]
		if err := errors.Join(bind(cluster, site, addr), r.book.publish(site, addr)); err != nil {
			return nil, errors.Join(err, cluster.Close())
		}
	}
	return cluster, nil
}

// bind tells a node its address, because the sites of a region share their interfaces.
func bind(cluster *launch.Cluster, site *launch.Site, addr netip.Addr) error {
	path := cluster.Files.Config(site.Name)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	at := func(advertised string) string {
		_, port, _ := net.SplitHostPort(advertised)
		return net.JoinHostPort(addr.String(), port)
	}
	rest, _, _ := strings.Cut(string(text), "listen:")
	return os.WriteFile(path, fmt.Appendf(nil, "%slisten: {addr: %q, peer_addr: %q, http_addr: %q}\n", rest, at(site.Addr), at(site.PeerAddr), at(site.HTTPAddr)), 0o600)
}

// renumber restarts a node at its other address. Its name follows only at the end of the fault,
// and until then its hosts report to the old one.
func (o *round) renumber() {
	site := o.site()
	if len(o.take(site)) == 0 {
		return
	}
	delete(o.down, site.Name)
	addrs := o.addresses(site)
	next := addrs[0]
	if o.book.lookUp(hostName(site.RegionIndex, site.Index)) == next {
		next = addrs[1]
	}
	var astray *record.Entry
	o.whileDown([]*launch.Site{site}, fmt.Sprint("renumber ", site.Name, " to ", next), func() {
		astray = o.log.Begin(record.Entry{Kind: record.Hold, Detail: site.Name})
		site.Kill()
		o.check(errors.Join(bind(o.cluster, site, next), site.Start()))
	}, func() {
		o.check(o.book.publish(site, next))
		astray.Return = record.Now() + hostsCached
		o.log.Add(astray)
	})
}

// keepLease demands that a controller that can reach only this site's node gets a record, and stays out of doubt.
func (r *run) keepLease(site *launch.Site) {
	const twoTTLs = 3200 * time.Millisecond
	err := func() error {
		local, err := client.Dial([]string{site.Addr}, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != site.Addr {
				return nil, errors.New("not this site's node")
			}
			return r.dial(ctx, addr)
		}))
		if err != nil {
			return err
		}
		defer local.Close()
		session, err := local.Open(r.ctx, client.Controller{Name: "probe"})
		if err != nil {
			return err
		}
		lease, err := session.TryAcquire(r.ctx, site.Name+"/probe")
		if err != nil {
			return err
		}
		held := lease.Context()
		r.sleep(twoTTLs)
		return context.Cause(held)
	}()
	if err != nil && r.ctx.Err() == nil {
		r.fail("rejoins", "no steady lease through %s in a healthy cluster: %v", site.Name, err)
	}
}

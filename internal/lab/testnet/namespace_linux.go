package testnet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	deviceName = "wan"
	deviceMTU  = 1500
	// devicePackets is how many packets may wait for the router in each queue. More are dropped
	// and counted.
	devicePackets = 16384
)

// Routing rules, first to last. The kernel's rule for local addresses is moved behind the others,
// so that traffic between two sites of one region can be diverted to the router. A blackhole
// route would be simpler, but it fails the send, and a real fault does not.
const (
	priorityExempt   = 10
	priorityDivert   = 20
	prioritySeparate = 25
	priorityLocal    = 30
	tableRouter      = 100
)

// namespace is one region: all its addresses on the loopback device, and a TUN device for the rest.
type namespace struct {
	handle  netns.NsHandle
	netlink *netlink.Handle
	queues  []*os.File
	rules   []*netlink.Rule
	// uplinks is nil until a site is limited.
	uplinks *uplinks
}

func newNamespace(region, queues int) (*namespace, error) {
	s := &namespace{handle: netns.None()}
	leave, err := switchThread(func() (err error) {
		s.handle, err = netns.New()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer leave()
	if err := s.configure(region, queues); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *namespace) configure(region, queues int) (err error) {
	for range queues {
		queue, err := openQueue()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		s.queues = append(s.queues, queue)
	}
	if s.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	loopback, loopbackErr := s.netlink.LinkByName("lo")
	device, deviceErr := s.netlink.LinkByName(deviceName)
	if err := errors.Join(loopbackErr, deviceErr); err != nil {
		return err
	}
	observer := ObserverAddr(region)
	toRouter := func(table int) *netlink.Route {
		return &netlink.Route{
			LinkIndex: device.Attrs().Index,
			Dst:       ipNet(netip.MustParsePrefix("10.0.0.0/8")),
			Src:       observer.AsSlice(),
			Scope:     netlink.SCOPE_LINK,
			Table:     table,
		}
	}
	// Without a queueing discipline, every overflow shows in the device's own counter.
	noQueue := &netlink.GenericQdisc{
		QdiscType:  "noqueue",
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Parent: netlink.HANDLE_ROOT},
	}
	return errors.Join(
		s.netlink.LinkSetUp(loopback),
		// An address on the loopback device makes its whole subnet local.
		s.netlink.AddrAdd(loopback, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(observer, 16))}),
		s.netlink.LinkSetMTU(device, deviceMTU),
		s.netlink.LinkSetTxQLen(device, devicePackets),
		s.netlink.QdiscReplace(noQueue),
		s.netlink.LinkSetUp(device),
		s.netlink.RouteAdd(toRouter(unix.RT_TABLE_MAIN)),
		s.netlink.RouteAdd(toRouter(tableRouter)),
		s.netlink.RuleAdd(newRule(priorityLocal, unix.RT_TABLE_LOCAL)),
		s.netlink.RuleDel(newRule(0, unix.RT_TABLE_LOCAL)),
	)
}

// openQueue adds a queue to the TUN device of the thread's namespace. The device takes over
// checksums and TCP segmentation, so a run of segments costs the router one read and one write.
func openQueue() (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE | unix.IFF_VNET_HDR)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	// The descriptor is still blocking, which keeps it out of this process's poller.
	queue := os.NewFile(uintptr(fd), deviceName)
	if err := errors.Join(
		unix.IoctlIfreq(fd, unix.TUNSETIFF, request),
		unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
	); err != nil {
		return nil, errors.Join(fmt.Errorf("create TUN device: %w", err), queue.Close())
	}
	return queue, nil
}

func (s *namespace) enter() (leave func(), err error) {
	return switchThread(func() error { return netns.Set(s.handle) })
}

// switchThread pins the goroutine to its thread and moves that to another namespace. The thread is
// brought back rather than discarded, since its end would kill the children that it started.
func switchThread(move func() error) (leave func(), err error) {
	runtime.LockOSThread()
	home, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return nil, err
	}
	release := func() {
		_ = home.Close()
		runtime.UnlockOSThread()
	}
	if err := move(); err != nil {
		release()
		return nil, err
	}
	return func() {
		if err := netns.Set(home); err != nil {
			panic(fmt.Sprintf("testnet: a thread cannot return to its namespace: %v", err))
		}
		release()
	}, nil
}

// divert sends traffic inside the region to the router, and lets in what that sends back.
func (s *namespace) divert(from, to netip.Prefix) error {
	rule := newRule(priorityDivert, tableRouter)
	rule.IifName = "lo"
	return s.addRule(rule, from, to)
}

// separate sends all traffic between some addresses of the region to the router, and takes it back from there.
func (s *namespace) separate(sites netip.Prefix) error {
	leave, err := s.enter()
	if err != nil {
		return err
	}
	defer leave()
	rule := newRule(prioritySeparate, tableRouter)
	rule.Src, rule.Dst, rule.IifName = ipNet(sites), ipNet(sites), "lo"
	return errors.Join(os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/accept_local", []byte("1"), 0), s.netlink.RuleAdd(rule))
}

// exempt keeps traffic from being diverted.
func (s *namespace) exempt(from, to netip.Prefix) error {
	return s.addRule(newRule(priorityExempt, unix.RT_TABLE_LOCAL), from, to)
}

func (s *namespace) addRule(rule *netlink.Rule, from, to netip.Prefix) error {
	rule.Src, rule.Dst = ipNet(from), ipNet(to)
	if err := s.netlink.RuleAdd(rule); err != nil {
		return fmt.Errorf("add routing rule from %s to %s: %w", from, to, err)
	}
	s.rules = append(s.rules, rule)
	return nil
}

func (s *namespace) clearRules() (err error) {
	for _, rule := range s.rules {
		err = errors.Join(err, s.netlink.RuleDel(rule))
	}
	s.rules = nil
	return err
}

func (s *namespace) disableOffloads() error {
	return unix.IoctlSetInt(int(s.queues[0].Fd()), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM)
}

// dropped counts the packets that found the device's queue full.
func (s *namespace) dropped() (uint64, error) {
	device, err := s.netlink.LinkByName(deviceName)
	if err != nil {
		return 0, err
	}
	return device.Attrs().Statistics.TxDropped, nil
}

func (s *namespace) close() {
	for _, queue := range s.queues {
		_ = queue.Close()
	}
	if s.netlink != nil {
		s.netlink.Close()
	}
	_ = s.handle.Close()
}

func newRule(priority, table int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Table = unix.AF_INET, priority, table
	return rule
}

func ipNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

func dieWithParent(cmd *exec.Cmd) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
}

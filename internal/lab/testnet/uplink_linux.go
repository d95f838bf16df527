package testnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	shaperName = "uplinks"
	// shaperRoot is the major number of every site's class, and siteTable the filters' hash table.
	shaperRoot = 1
	siteTable  = 0x100 << 20
	// ethernetHeader is counted by the kernel when it turns a queue's length into bytes.
	ethernetHeader = 14
)

// uplinks is a region's device that all limited traffic passes, whether it stays in the region or
// leaves it. A packet gets there as a copy, so its sender learns of a full queue only by the loss,
// as it would from a switch.
type uplinks struct {
	device netlink.Link
	sites  map[netip.Addr]bool
}

func (s *namespace) limit(region int, site netip.Addr, bandwidth Bandwidth) error {
	if s.uplinks == nil {
		if err := s.addUplinks(region); err != nil {
			return fmt.Errorf("limiting bandwidth needs the kernel's ifb, htb, u32 and mirred: %w", err)
		}
	}
	if s.uplinks.sites[site] {
		return nil
	}
	s.uplinks.sites[site] = true
	index := s.uplinks.device.Attrs().Index
	class := netlink.MakeHandle(shaperRoot, uint16(len(s.uplinks.sites)))
	return errors.Join(
		s.netlink.ClassAdd(netlink.NewHtbClass(
			netlink.ClassAttrs{LinkIndex: index, Parent: netlink.MakeHandle(shaperRoot, 0), Handle: class},
			netlink.HtbClassAttrs{Rate: uint64(bandwidth), Buffer: maxFrame, Cbuffer: maxFrame, Quantum: maxFrame})),
		// A bfifo takes its size from the device's.
		s.netlink.LinkSetTxQLen(s.uplinks.device, bandwidth.queueBytes()/(deviceMTU+ethernetHeader)),
		s.netlink.QdiscAdd(&netlink.GenericQdisc{QdiscType: "bfifo", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: class}}),
		s.netlink.FilterAdd(&netlink.U32{
			FilterAttrs: filterOn(index, netlink.MakeHandle(shaperRoot, 0)),
			Hash:        siteTable | uint32(site.As4()[3])<<12,
			Sel:         selector(match(ipSource, only(site))),
			ClassId:     class,
		}))
}

func (s *namespace) addUplinks(region int) error {
	device := &netlink.Ifb{LinkAttrs: netlink.LinkAttrs{Name: shaperName, MTU: deviceMTU, TxQLen: devicePackets}}
	if err := s.netlink.LinkAdd(device); err != nil {
		return err
	}
	loopback, loopbackErr := s.netlink.LinkByName("lo")
	wan, wanErr := s.netlink.LinkByName(deviceName)
	if err := errors.Join(loopbackErr, wanErr); err != nil {
		return err
	}
	s.uplinks = &uplinks{device, map[netip.Addr]bool{}}
	root := filterOn(device.Index, netlink.MakeHandle(shaperRoot, 0))
	table := root
	table.Handle = siteTable
	fromSites := match(ipSource, sitesOf(region))
	byLastOctet := &netlink.TcU32Sel{Keys: []netlink.TcU32Key{fromSites}, Hoff: ipSource, Hmask: 0xff}
	return errors.Join(
		s.netlink.QdiscAdd(netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: device.Index, Parent: netlink.HANDLE_ROOT, Handle: root.Parent})),
		s.netlink.FilterAdd(&netlink.U32{FilterAttrs: table, Divisor: 256, Sel: selector(fromSites)}),
		s.netlink.FilterAdd(&netlink.U32{FilterAttrs: root, Link: siteTable, Sel: byLastOctet}),
		s.netlink.LinkSetUp(device),
		// With segments of 64 KiB, one loss would be the last packet in flight far too often.
		s.netlink.LinkSetMTU(loopback, deviceMTU),
		s.redirect(loopback, fromSites, match(ipDestination, sitesOf(region))),
		s.redirect(wan, fromSites))
}

// redirect sends what a device transmits, if it matches all the keys, through the uplinks.
func (s *namespace) redirect(from netlink.Link, keys ...netlink.TcU32Key) error {
	index := from.Attrs().Index
	return errors.Join(
		s.netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}}),
		s.netlink.FilterAdd(&netlink.U32{
			FilterAttrs: filterOn(index, netlink.HANDLE_MIN_EGRESS),
			Sel:         selector(keys...),
			Actions:     []netlink.Action{netlink.NewMirredAction(s.uplinks.device.Attrs().Index)},
		}))
}

// congested counts the runs of packets that found an uplink's queue full.
func (s *namespace) congested() (drops uint64, err error) {
	if s.uplinks == nil {
		return 0, nil
	}
	classes, err := s.netlink.ClassList(s.uplinks.device, netlink.MakeHandle(shaperRoot, 0))
	for _, class := range classes {
		drops += uint64(class.Attrs().Statistics.Queue.Drops)
	}
	return drops, err
}

func filterOn(device int, parent uint32) netlink.FilterAttrs {
	return netlink.FilterAttrs{LinkIndex: device, Parent: parent, Priority: 1, Protocol: unix.ETH_P_IP}
}

func selector(keys ...netlink.TcU32Key) *netlink.TcU32Sel {
	return &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: keys}
}

// match selects the packets whose address at an offset in the IP header lies in a prefix.
func match(offset int32, prefix netip.Prefix) netlink.TcU32Key {
	return netlink.TcU32Key{Off: offset, Val: binary.BigEndian.Uint32(prefix.Addr().AsSlice()), Mask: binary.BigEndian.Uint32(ipNet(prefix).Mask)}
}

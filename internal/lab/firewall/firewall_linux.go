package firewall

import (
	"errors"
	"fmt"
	"net"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Offsets into the headers of IPv4, and of TCP and UDP.
const (
	sourceAddr, destinationAddr, addrBytes = 12, 16, 4
	sourcePort, destinationPort, portBytes = 0, 2, 2
)

// Wall is a cut that is ready to be made at a moment's notice.
type Wall struct {
	cut     Cut
	conn    *nftables.Conn
	table   *nftables.Table
	near    *nftables.Set
	in, out *nftables.Chain
}

// New prepares a wall, in place of any that a killed drill left. It drops nothing yet, and must be closed.
func New(cut Cut) (*Wall, error) {
	w := &Wall{cut: cut}
	if err := w.prepare(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return w, nil
}

func (w *Wall) prepare() error {
	device, err := deviceTo(w.cut.Far.AsSlice())
	if err != nil {
		return err
	}
	if w.conn, err = nftables.New(nftables.AsLasting()); err != nil {
		return err
	}
	w.table = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "kestrel-drill-" + w.cut.Self.String()}
	w.conn.DelTable(w.conn.AddTable(w.table))
	w.conn.AddTable(w.table)
	chain := func(name string, hook *nftables.ChainHook) *nftables.Chain {
		return w.conn.AddChain(&nftables.Chain{
			Table: w.table, Name: name, Device: device, Hooknum: hook, Type: nftables.ChainTypeFilter, Priority: nftables.ChainPriorityFilter,
		})
	}
	w.in, w.out = chain("in", nftables.ChainHookIngress), chain("out", nftables.ChainHookEgress)
	w.near = &nftables.Set{Table: w.table, Name: "near", KeyType: nftables.TypeIPAddr}
	var near []nftables.SetElement
	for _, addr := range w.cut.Near {
		near = append(near, nftables.SetElement{Key: addr.AsSlice()})
	}
	if err := errors.Join(w.conn.AddSet(w.near, near), w.conn.Flush()); err != nil {
		return errors.Join(err, w.conn.CloseLasting())
	}
	return nil
}

func deviceTo(far net.IP) (string, error) {
	routes, err := netlink.RouteGet(far)
	if err != nil || len(routes) == 0 || far.To4() == nil {
		return "", errors.Join(fmt.Errorf("there is no IPv4 route to %v", far), err)
	}
	link, err := netlink.LinkByIndex(routes[0].LinkIndex)
	if err != nil {
		return "", err
	}
	if link.Attrs().Flags&net.FlagLoopback != 0 {
		return "", fmt.Errorf("%v is this machine", far)
	}
	return link.Attrs().Name, nil
}

// Raise returns once packets are being dropped.
func (w *Wall) Raise() error {
	for chain, remote := range map[*nftables.Chain]uint32{w.in: sourceAddr, w.out: destinationAddr} {
		for _, port := range []uint32{sourcePort, destinationPort} {
			w.conn.AddRule(&nftables.Rule{Table: w.table, Chain: chain, Exprs: w.drop(remote, port)})
		}
	}
	return w.conn.Flush()
}

func (w *Wall) drop(remote, port uint32) []expr.Any {
	const register = 1
	encode := binaryutil.BigEndian.PutUint16
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyPROTOCOL, Register: register},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: encode(unix.ETH_P_IP)},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: remote, Len: addrBytes, DestRegister: register},
		&expr.Lookup{SourceRegister: register, SetName: w.near.Name, Invert: true},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: port, Len: portBytes, DestRegister: register},
		&expr.Range{Op: expr.CmpOpEq, Register: register, FromData: encode(w.cut.FirstPort), ToData: encode(w.cut.LastPort)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
}

// Lower lets packets through again.
func (w *Wall) Lower() error {
	w.conn.FlushTable(w.table)
	return w.conn.Flush()
}

// Close removes the wall.
func (w *Wall) Close() error {
	w.conn.DelTable(w.table)
	return errors.Join(w.conn.Flush(), w.conn.CloseLasting())
}

package drill

import (
	"context"
	"errors"
	"io"
	"net"
	"os/exec"

	"example.com/kestrel/internal/lab/confine"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testdisk"
	"example.com/kestrel/internal/lab/testnet"
)

// stage is what a drill's programs run on: this machine, or in tests a fleet on virtual time.
type stage interface {
	newNetwork(d *Drill) (*testnet.Network, error)
	// dial reaches a node from its own region.
	dial(ctx context.Context, d *Drill, addr string) (net.Conn, error)
	startNode(d *Drill, node *launch.Site, cmd *exec.Cmd) (launch.Process, error)
	// startLoad returns the program's input and output too.
	startLoad(d *Drill, region int, cmd *exec.Cmd) (launch.Process, io.WriteCloser, io.Reader, error)
	confine(node *launch.Site, limits confine.Limits) (group, error)
	mount(node *launch.Site, bytes int64) (disk, error)
	// tryClocks fails unless processes can be given clocks of their own.
	tryClocks() error
}

// group is a [confine.Group], or its like.
type group interface {
	SetCPU(cores float64) error
	Kills() (int, error)
	Close() error
}

// disk is a [testdisk.Disk], or its like.
type disk interface {
	Stall() error
	Resume() error
	Fill() error
	Free() error
	Close() error
}

// thisMachine runs real processes.
type thisMachine struct{}

func (thisMachine) newNetwork(d *Drill) (*testnet.Network, error) {
	if d.SharesMachine {
		return testnet.NewSmall(d.roundTrips())
	}
	return testnet.New(d.roundTrips())
}

func (thisMachine) dial(ctx context.Context, d *Drill, addr string) (net.Conn, error) {
	return d.network.DialContext(ctx, "tcp", addr)
}

func (m thisMachine) startNode(d *Drill, node *launch.Site, cmd *exec.Cmd) (launch.Process, error) {
	if group, confined := d.groups[node.Name].(*confine.Group); confined {
		group.Enclose(cmd)
	}
	return m.start(d, node.RegionIndex, cmd)
}

func (m thisMachine) startLoad(d *Drill, region int, cmd *exec.Cmd) (launch.Process, io.WriteCloser, io.Reader, error) {
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, nil, nil, err
	}
	process, err := m.start(d, region, cmd)
	return process, in, out, err
}

func (thisMachine) start(d *Drill, region int, cmd *exec.Cmd) (launch.Process, error) {
	if d.clocksApart {
		offsetClocks(cmd, d.started.Add(1))
	}
	if d.Loopback {
		return launch.Command{Cmd: cmd}, cmd.Start()
	}
	return launch.Command{Cmd: cmd}, d.network.Start(region, cmd)
}

func (thisMachine) confine(_ *launch.Site, limits confine.Limits) (group, error) {
	return confine.New(limits)
}

func (thisMachine) mount(node *launch.Site, bytes int64) (disk, error) {
	return testdisk.Mount(node.DataDir, bytes)
}

func (thisMachine) tryClocks() error { return tryClocks() }

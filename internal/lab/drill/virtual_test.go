package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"time"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/lab/confine"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/lab/virtual"
	"example.com/kestrel/internal/net/socket"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/shared/sleep"
)

var errFullDisk = errors.New("a virtual disk is never full")

// virtualFleet is the stage on which each of a drill's programs is a virtual process.
type virtualFleet struct {
	network *virtual.Network

	mu       sync.Mutex
	machines map[string]*virtual.Machine
}

// machine is that of a site's node, in a drill on virtual time. It has the faults that real drills lack.
func (d *Drill) machine(site int32) *virtual.Machine {
	return d.stage.(*virtualFleet).machineOf(d.cluster.Sites[site])
}

func (f *virtualFleet) machineOf(node *launch.Site) *virtual.Machine {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.machines[node.Name] == nil {
		f.machines[node.Name] = f.network.NewMachine(testnet.SiteAddr(node.RegionIndex, node.Index))
	}
	return f.machines[node.Name]
}

func (f *virtualFleet) newNetwork(d *Drill) (_ *testnet.Network, err error) {
	if f.network, err = virtual.NewNetwork(d.roundTrips()); err != nil {
		return nil, err
	}
	f.machines = map[string]*virtual.Machine{}
	return f.network.Links.Network, nil
}

func (f *virtualFleet) dial(ctx context.Context, _ *Drill, addr string) (net.Conn, error) {
	return f.network.Dial(ctx, addr, socket.Timing{})
}

type program func(ctx context.Context, signals <-chan os.Signal, log io.Writer) error

func startProgram(d *Drill, machine *virtual.Machine, cmd *exec.Cmd, main program) (*virtual.Process, error) {
	// The caller closes its own copy of the log, as it would after starting a real process.
	log, err := os.OpenFile(cmd.Stderr.(*os.File).Name(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	if d.clocksApart {
		machine.SetClock(time.Duration(offsetSeconds(d.started.Add(1), monotonicStride)-offsetSpan/2)*time.Second, 1)
	}
	process := machine.Start(cmd.Env, func(ctx context.Context, signals <-chan os.Signal) error {
		err := main(ctx, signals, log)
		if err != nil {
			fmt.Fprintln(log, err)
		}
		return err
	})
	process.CloseAtEnd(log)
	return process, nil
}

func (f *virtualFleet) startNode(d *Drill, node *launch.Site, cmd *exec.Cmd) (launch.Process, error) {
	return startProgram(d, f.machineOf(node), cmd, func(ctx context.Context, _ <-chan os.Signal, log io.Writer) error {
		cfg, err := config.Load(d.cluster.Files.Config(node.Name))
		if err != nil {
			return err
		}
		go reportLateness()
		return server.Run(ctx, cfg, slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: cfg.LogLevel})))
	})
}

// reportLateness is the part of threads.GovernNode that does not read or change the whole program.
func reportLateness() {
	const period = 500 * time.Millisecond
	for {
		due := <-time.After(sleep.ToBeat(period))
		threads.Woke(time.Since(due))
	}
}

func (f *virtualFleet) startLoad(d *Drill, region int, cmd *exec.Cmd) (launch.Process, io.WriteCloser, io.Reader, error) {
	in, out := virtual.NewPipe(), virtual.NewPipe()
	process, err := startProgram(d, f.network.NewMachine(testnet.ObserverAddr(region)), cmd, func(ctx context.Context, signals <-chan os.Signal, _ io.Writer) error {
		if cmd.Args[len(cmd.Args)-1] == "search-worker" {
			return workOnSearch(ctx, in)
		}
		return work(ctx, in, out, signals)
	})
	if err != nil {
		return nil, nil, nil, err
	}
	process.CloseAtEnd(out)
	return process, in, out, nil
}

func (f *virtualFleet) confine(node *launch.Site, limits confine.Limits) (group, error) {
	if limits.MemoryBytes > 0 {
		return nil, errors.New("a virtual machine's memory has no limit")
	}
	machine := f.machineOf(node)
	return virtualGroup{machine}, machine.SetCPU(limits.CPU)
}

func (f *virtualFleet) mount(node *launch.Site, bytes int64) (disk, error) {
	if bytes < ownDiskBytes {
		return nil, errFullDisk
	}
	return virtualDisk{&f.machineOf(node).Disk}, errors.Join(os.RemoveAll(node.DataDir), os.Mkdir(node.DataDir, 0o700))
}

func (*virtualFleet) tryClocks() error { return nil }

type virtualGroup struct{ *virtual.Machine }

func (virtualGroup) Kills() (int, error) { return 0, nil }
func (g virtualGroup) Close() error      { return g.SetCPU(0) }

type virtualDisk struct{ *virtual.Disk }

func (virtualDisk) Fill() error    { return errFullDisk }
func (virtualDisk) Free() error    { return nil }
func (d virtualDisk) Close() error { return d.Resume() }

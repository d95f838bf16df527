package testnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// routerVariable marks a process as the router, and holds the number of queues for each region.
const routerVariable = "KESTREL_TESTNET_ROUTER"

// firstQueueFD is where exec.Cmd puts ExtraFiles.
const firstQueueFD = 3

func init() {
	queues, err := strconv.Atoi(os.Getenv(routerVariable))
	if err != nil {
		return
	}
	// Initialization is tied to the main thread, and the router has no use for that.
	go func() {
		if err := runRouter(queues); !errors.Is(err, io.EOF) {
			fmt.Fprintln(os.Stderr, "test network router:", err)
			os.Exit(1)
		}
		os.Exit(0)
	}()
	select {}
}

// queuesPerRegion allows the router about one worker for every three cores, and at least one for
// each region.
func queuesPerRegion(regions int) int { return min(max(runtime.NumCPU()/3/regions, 1), 4) }

// routerProcess is the parent's end of the router. Conditions go to its standard input, and each
// is answered with the counters.
type routerProcess struct {
	cmd     *exec.Cmd
	input   io.WriteCloser
	replies *json.Decoder
}

func startRouter(regions []*namespace) (*routerProcess, error) {
	cmd := exec.Command("/proc/self/exe")
	cmd.Args = []string{"testnet-router"}
	cmd.Env = append(os.Environ(), fmt.Sprintf("%s=%d", routerVariable, len(regions[0].queues)))
	cmd.Stderr = os.Stderr
	// Its own process group spares it Ctrl-C, so the network lasts while the caller cleans up.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	for _, region := range regions {
		cmd.ExtraFiles = append(cmd.ExtraFiles, region.queues...)
	}
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the router: %w", err)
	}
	return &routerProcess{cmd: cmd, input: input, replies: json.NewDecoder(output)}, nil
}

func (r *routerProcess) exchange(c *conditions) (stats Stats, err error) {
	if err = json.NewEncoder(r.input).Encode(c); err == nil {
		err = r.replies.Decode(&stats)
	}
	if err != nil {
		return Stats{}, fmt.Errorf("the test network's router has stopped: %w", err)
	}
	return stats, nil
}

func (r *routerProcess) stop() {
	_ = r.input.Close()
	_ = r.cmd.Wait() // A failure has already gone to standard error.
}

// runRouter routes until its standard input ends, as it does however the parent dies.
func runRouter(queues int) error {
	var (
		current atomic.Pointer[conditions]
		workers []*worker
	)
	requests, replies := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		next := new(conditions)
		if err := requests.Decode(next); err != nil {
			return err
		}
		if current.Swap(next) == nil {
			var err error
			if workers, err = startWorkers(&current, queues); err != nil {
				return err
			}
		}
		stats := Stats{RouterCPU: processCPU()}
		for _, w := range workers {
			stats.add(w.snapshot())
		}
		if err := replies.Encode(stats); err != nil {
			return err
		}
	}
}

// startWorkers gives every queue of every region a worker. Worker k of a region writes to queue k
// of the others, and the kernel sends a flow's replies down the queue that it came from, so a
// connection keeps to one worker in each direction and stays in order.
func startWorkers(current *atomic.Pointer[conditions], queues int) ([]*worker, error) {
	regions := len(current.Load().RoundTrips)
	// With a processor each, workers never wait for Go's scheduler after a system call.
	runtime.GOMAXPROCS(regions*queues + 2)
	raisePriority()
	var workers []*worker
	for queue := range queues {
		devices := make([]int, regions)
		for region := range devices {
			devices[region] = firstQueueFD + region*queues + queue
			if err := unix.SetNonblock(devices[region], true); err != nil {
				return nil, err
			}
		}
		for region := range regions {
			w := newWorker(region, devices, current)
			workers = append(workers, w)
			go w.run()
		}
	}
	return workers, nil
}

// raisePriority puts the router ahead of the programs under test; later threads inherit it.
// Where that is not allowed the router runs as it is, and Stats shows whether it fell behind.
func raisePriority() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0)
		}
	}
}

func processCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // This clock always exists.
	return time.Duration(used.Nano())
}

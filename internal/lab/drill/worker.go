package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/process/threads"
)

// sitesPerWorker keeps each load process's pauses and queues short. It has fewer if they have several controllers.
const sitesPerWorker = 50

// Assignment is the part of the load that one process runs.
type Assignment struct {
	load.Config
	History string `json:"history"`
	// Identity is the directory of the clients' certificate, if they need one.
	Identity string `json:"identity,omitempty"`
}

// clientOptions makes clients use the certificate in a directory, if one is named.
func clientOptions(identity string) ([]client.Option, error) {
	if identity == "" {
		return nil, nil
	}
	config, err := pki.ClientConfig(identity)
	return []client.Option{client.WithTLS(config)}, err
}

// run calls drive with the assigned load, which begins a storm or asks for wanted records as the signals say.
func (a Assignment) run(signals <-chan os.Signal, drive func(*load.Load) error) error {
	options, err := clientOptions(a.Identity)
	if err != nil {
		return err
	}
	file, err := os.Create(a.History)
	if err != nil {
		return err
	}
	defer file.Close()
	controllers, err := load.New(a.Config, file, options...)
	if err != nil {
		return err
	}
	defer controllers.Close()
	go func() {
		for signal := range signals {
			if signal == wantedSignal {
				controllers.Want(a.firstRegion())
			} else {
				controllers.Storm()
			}
		}
	}()
	return drive(controllers)
}

// Work is the body of a drill's load process: it reads its assignment and then steps.
func Work(ctx context.Context, in io.Reader, out io.Writer) error {
	go threads.Govern(ctx)
	return work(ctx, in, out, catchSignals())
}

func work(ctx context.Context, in io.Reader, out io.Writer, signals <-chan os.Signal) error {
	steps := json.NewDecoder(in)
	var assignment Assignment
	if err := steps.Decode(&assignment); err != nil {
		return fmt.Errorf("read the assignment: %w", err)
	}
	return assignment.run(signals, func(l *load.Load) error { return l.Follow(ctx, steps, json.NewEncoder(out)) })
}

// worker is the drill's side of a load process. A machine's death freezes it: to the cluster that is
// the same, and the controllers come back to try their fences.
type worker struct {
	Assignment
	process launch.Process
	// sending guards steps.
	sending sync.Mutex
	steps   *json.Encoder
	results chan error
	latest  atomic.Pointer[load.Status]
	exited  chan struct{}
	// crashes says that its end is part of the drill.
	crashes atomic.Bool
}

// startWorkers starts at least two load processes in each region, and keeps the victims apart.
func (d *Drill) startWorkers(victims sites) error {
	for region := range d.Regions {
		local := d.region(region)
		others := without(local, victims)
		groups := slices.Collect(slices.Chunk(others, max(1, min(sitesPerWorker/max(d.Workload.Controllers, 1), (len(others)+1)/2))))
		if apart := without(local, others); len(apart) > 0 {
			groups = append(groups, apart)
		}
		for _, group := range groups {
			w, err := d.startWorker(region, "load-"+d.siteName(group), d.loadAt(group, d.Workload))
			if err != nil {
				return fmt.Errorf("start a load process: %w", err)
			}
			d.workers = append(d.workers, w)
		}
	}
	return nil
}

func (d *Drill) startWorker(region int, name string, config load.Config) (*worker, error) {
	path := filepath.Join(d.Dir, name)
	w := &worker{
		Assignment: Assignment{Config: config, History: path + ".history"},
		results:    make(chan error, 1), exited: make(chan struct{}),
	}
	if d.ClientTLS {
		w.Identity = d.cluster.Files.Operator()
	}
	w.latest.Store(&load.Status{})
	log, err := os.Create(path + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(d.Binary, "drill", "worker")
	cmd.Stderr = log
	cmd.Env = append([]string{"GOMAXPROCS=4", "GOGC=300"}, os.Environ()...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process, in, out, err := d.stage.startLoad(d, region, cmd)
	if err != nil {
		return nil, err
	}
	w.process = process
	setNiceness(process.PID(), workerNiceness)
	d.processes, w.steps = append(d.processes, w), json.NewEncoder(in)
	go func() {
		w.listen(json.NewDecoder(out))
		if err := process.Wait(); !w.crashes.Load() {
			d.abort(errors.Join(fmt.Errorf("a load process ended; see %s", log.Name()), err))
		}
		close(w.exited)
	}()
	return w, w.steps.Encode(w.Assignment)
}

func (w *worker) listen(updates *json.Decoder) {
	for {
		var update load.Update
		if updates.Decode(&update) != nil {
			return
		}
		w.latest.Store(&update.Status)
		switch {
		case update.Error != "":
			w.results <- errors.New(update.Error)
		case update.Done:
			w.results <- nil
		}
	}
}

func (w *worker) send(order load.Order) error {
	w.sending.Lock()
	defer w.sending.Unlock()
	return w.steps.Encode(order)
}

func (w *worker) signal(signal syscall.Signal) { _ = w.process.Signal(signal) }

// workersOf finds the load processes that run any of the controllers.
func (d *Drill) workersOf(controllers sites) []*worker {
	return slices.DeleteFunc(slices.Clone(d.workers), func(w *worker) bool {
		return !slices.ContainsFunc(w.Sites, func(site int32) bool { return slices.Contains(controllers, site) })
	})
}

// step takes the load processes through one step together.
func (d *Drill) step(step load.Step, workers []*worker) error {
	return d.order(load.Order{Step: step}, workers)
}

func (d *Drill) order(order load.Order, workers []*worker) (err error) {
	// A worker has room for one result, which an aborted drill may not have collected.
	if d.ctx.Err() != nil {
		return context.Cause(d.ctx)
	}
	for _, w := range workers {
		if err := w.send(order); err != nil {
			return err
		}
	}
	for _, w := range workers {
		select {
		case failure := <-w.results:
			if err == nil {
				err = failure
			}
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		}
	}
	return err
}

// status adds up the latest word from some load processes.
func status(workers []*worker) (total load.Status) {
	for _, w := range workers {
		s := w.latest.Load()
		total.Written += s.Written
		total.Doubted += s.Doubted
		total.Inherited += s.Inherited
		total.Returned += s.Returned
		total.Writes += s.Writes
		total.WritesFailed += s.WritesFailed
	}
	return total
}

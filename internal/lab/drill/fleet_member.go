package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/firewall"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/load"
)

// Where a machine keeps the plan, and its nodes' files.
const planDir, nodesDir = "plan", "nodes"

// lastWords is how long a machine that is done waits for its last reply to leave.
const lastWords = 2 * time.Second

var (
	errPassed     = errors.New("the drill passed")
	errNotStarted = errors.New("its nodes or its load never started")
)

// member takes the conductor's steps on one machine.
type member struct {
	Fleet
	addrs map[string]netip.Addr
	end   context.CancelCauseFunc

	// mutex makes the steps take turns. All that follows is nil until its step has succeeded.
	mutex   sync.Mutex
	machine *Machine
	cluster *launch.Cluster
	load    *loadProcess
	wall    *firewall.Wall
}

// serve returns when the drill has ended or the conductor is gone, and leaves no process behind.
func (m *member) serve(ctx context.Context, listener net.Listener) error {
	ctx, m.end = context.WithCancelCause(ctx)
	defer m.end(nil)
	// The conductor may have been started a whole JoinLimit after this machine.
	lonely := time.AfterFunc(2*m.JoinLimit, func() { m.end(fmt.Errorf("there was no word from %s", m.conductorHost())) })
	defer lonely.Stop()

	mux := http.NewServeMux()
	mux.HandleFunc("POST "+attendPath, func(w http.ResponseWriter, request *http.Request) {
		lonely.Stop()
		_ = http.NewResponseController(w).Flush() // If it fails, the request ends.
		<-request.Context().Done()
		m.end(fmt.Errorf("the conductor, %s, is gone", m.conductorHost()))
	})
	mux.HandleFunc("POST "+filesPath, m.sendFiles)
	clockStep.handle(mux, func(context.Context, none) (history.Time, error) { return history.Unshifted(), nil })
	nodesStep.handle(mux, inTurn(m, m.startNodes))
	setUpStep.handle(mux, inTurn(m, m.setUp))
	trafficStep.handle(mux, inTurn(m, m.startTraffic))
	restStep.handle(mux, inTurn(m, m.awaitRest))
	playStep.handle(mux, inTurn(m, m.play))
	readBackStep.handle(mux, inTurn(m, m.readBack))
	stopStep.handle(mux, inTurn(m, m.stop))
	gatherStep.handle(mux, inTurn(m, m.gather))
	checkStep.handle(mux, inTurn(m, m.check))
	verdictStep.handle(mux, m.hearVerdict)

	server := &http.Server{Handler: m.guard(mux), BaseContext: func(net.Listener) context.Context { return ctx }, ReadHeaderTimeout: m.JoinLimit}
	go func() { m.end(server.Serve(listener)) }()
	<-ctx.Done()
	closing, cancel := context.WithTimeout(context.Background(), lastWords)
	defer cancel()
	_ = server.Shutdown(closing) // What is left ends with the process.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.tearDown(); err != nil || !errors.Is(context.Cause(ctx), errPassed) {
		return errors.Join(context.Cause(ctx), err)
	}
	return nil
}

func inTurn[In, Out any](m *member, do func(context.Context, In) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, in In) (Out, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return do(ctx, in)
	}
}

// guard lets the conductor give orders, and the drill's other machines fetch histories.
func (m *member) guard(next http.Handler) http.Handler {
	digest, machines := m.digest(), slices.Collect(maps.Values(m.addrs))
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		from, _ := netip.ParseAddrPort(request.RemoteAddr)
		switch {
		case from.Addr() != m.addrs[m.conductorHost()] && (request.URL.Path != filesPath || !slices.Contains(machines, from.Addr())):
			http.Error(w, "it takes orders only from "+m.conductorHost(), http.StatusForbidden)
		case request.Header.Get(digestHeader) != digest:
			http.Error(w, "it was started with other options", http.StatusConflict)
		default:
			next.ServeHTTP(w, request)
		}
	})
}

func (m *member) startNodes(ctx context.Context, order nodesOrder) (_ none, err error) {
	if m.machine != nil {
		return none{}, errors.New("it has a plan already")
	}
	history.Shift(-order.Ahead)
	dir := filepath.Join(m.Dir, planDir)
	if err := unpack(dir, order.Plan); err != nil {
		return none{}, err
	}
	plan, err := ReadPlan(dir)
	if err != nil {
		return none{}, err
	}
	m.machine = &Machine{Plan: plan, Host: m.Host, Dir: m.Dir, ClockAhead: order.Ahead, Progress: m.Progress}
	if err := m.prepareWall(); err != nil {
		return none{}, err
	}
	spec := m.machine.nodesSpec(filepath.Join(m.Dir, nodesDir))
	spec.New = true
	spec.Start = func(_ *launch.Site, cmd *exec.Cmd) error { return m.start(cmd) }
	if m.cluster, err = launch.Join(spec, dir); err != nil {
		return none{}, err
	}
	if err := m.cluster.Start(); err != nil {
		return none{}, err
	}
	if plan.Workload.ColdStart {
		return none{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, m.StepLimit)
	defer cancel()
	return none{}, m.cluster.WaitReady(ctx)
}

func (m *member) start(cmd *exec.Cmd) error {
	if m.ClocksApart {
		offsetClocks(cmd, rand.Int64N(math.MaxInt32))
	}
	return cmd.Start()
}

func (m *member) setUp(ctx context.Context, _ none) (_ none, err error) {
	if m.cluster == nil || m.load != nil {
		return none{}, errNotStarted
	}
	if m.load, err = startLoad(*m.machine, m.StepLimit, m.start); err != nil {
		return none{}, err
	}
	// The fault must be on time. Children would inherit this priority, and all have been started.
	setNiceness(os.Getpid(), memberNiceness)
	return none{}, m.load.await(ctx, load.MomentStart)
}

func (m *member) readBack(ctx context.Context, at history.Time) (none, error) {
	if m.load == nil {
		return none{}, errNotStarted
	}
	m.load.tell(at)
	return none{}, m.load.await(ctx, load.MomentEnd)
}

// stop ends the load and the nodes, and makes what there is of the histories fit for the check.
func (m *member) stop(ctx context.Context, _ none) (milestones []milestone, err error) {
	if m.load != nil {
		m.load.finish(ctx)
	}
	if m.cluster != nil {
		milestones = readMilestones(m.cluster.Sites)
		for _, node := range m.cluster.Sites {
			if !node.Running() {
				err = errors.Join(err, fmt.Errorf("node %s ended by itself: %s", node.Name, node.LogTail()))
			}
		}
	}
	return milestones, errors.Join(err, m.tearDown(), m.sealHistories())
}

func (m *member) tearDown() (err error) {
	if m.load != nil {
		m.load.kill()
	}
	if m.wall != nil {
		err = m.wall.Close()
	}
	if m.cluster != nil {
		for _, node := range m.cluster.Sites {
			err = errors.Join(err, node.Wipe())
		}
		err = errors.Join(err, m.cluster.Close())
	}
	m.load, m.wall, m.cluster = nil, nil, nil
	return err
}

func (m *member) check(ctx context.Context, order checkOrder) (*Share, error) {
	if m.machine == nil {
		return nil, errNotStarted
	}
	return m.machine.Check(ctx, order.Run, order.Checkers)
}

func (m *member) hearVerdict(_ context.Context, passed bool) (none, error) {
	if passed {
		m.end(errPassed)
	} else {
		m.end(fmt.Errorf("the drill failed; %s has the result", m.conductorHost()))
	}
	return none{}, nil
}

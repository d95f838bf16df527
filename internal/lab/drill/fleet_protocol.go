package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/meter"
)

// The machines of a fleet drill speak JSON over HTTP. The conductor takes all through these steps
// together, in this order. No step names a program or a path, and a machine obeys only the conductor.
var (
	clockStep    = step[none, history.Time]{"clock"}
	nodesStep    = step[nodesOrder, none]{"start-nodes"}
	setUpStep    = step[none, none]{"set-up"}
	trafficStep  = step[history.Time, none]{"start-traffic"}
	restStep     = step[history.Time, *Rest]{"await-rest"}
	playStep     = step[programme, played]{"play"}
	readBackStep = step[history.Time, none]{"read-back"}
	stopStep     = step[none, []milestone]{"stop"}
	gatherStep   = step[[]string, []string]{"gather"}
	checkStep    = step[checkOrder, *Share]{"check"}
	verdictStep  = step[bool, none]{"verdict"}
)

const (
	// attendPath stays open for the whole drill, so that a machine knows when its conductor is gone.
	attendPath = "/attend"
	// filesPath gives a machine's histories to its checker.
	filesPath    = "/files"
	digestHeader = "Drill-Options"
	// mostOrderBytes has room for the packed plan of the largest fleet.
	mostOrderBytes = 16 << 20
)

type none struct{}

type nodesOrder struct {
	// Plan is the plan's directory, packed.
	Plan []byte
	// Ahead is how far the machine's clock is ahead of the conductor's, by which all times are given.
	Ahead time.Duration
}

// programme has the times of the traffic's measured part, of the fault, of any pause of owners, and of the traffic's end.
type programme struct {
	Calm, Fault, Heal, Pause, Stop history.Time
}

// played is what one machine did and used.
type played struct {
	// A machine that had a fault or a pause began it, had it in full effect, and began to undo it.
	Began, Struck, Healed history.Time
	// LoadResidentMB is the memory of its load as the traffic ended.
	LoadResidentMB float64
	Readings       meter.Readings
	// Nodes has the calm of each site's node.
	Nodes map[string]nodeUsage
}

type checkOrder struct {
	Run      check.Run
	Checkers []string
}

// step is one request that a machine answers.
type step[In, Out any] struct{ name string }

type reply[Out any] struct {
	Out Out
	// Problem fails the drill, but the machine goes on.
	Problem string
}

func (s step[In, Out]) handle(mux *http.ServeMux, do func(context.Context, In) (Out, error)) {
	mux.HandleFunc("POST /"+s.name, func(w http.ResponseWriter, request *http.Request) {
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, request.Body, mostOrderBytes)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		out, err := do(request.Context(), in)
		answer := reply[Out]{Out: out}
		if err != nil {
			answer.Problem = err.Error()
		}
		_ = json.NewEncoder(w).Encode(answer) // The caller notices.
	})
}

func (s step[In, Out]) call(ctx context.Context, c caller, host string, in In) (answer reply[Out], err error) {
	order, err := json.Marshal(in)
	if err != nil {
		return answer, err
	}
	body, err := c.post(ctx, host, "/"+s.name, order)
	if err != nil {
		return answer, err
	}
	defer body.Close()
	// A body that is read to its end leaves the connection for the next step.
	text, err := io.ReadAll(body)
	if err != nil {
		return answer, err
	}
	return answer, json.Unmarshal(text, &answer)
}

// errRefused says that a machine is there, but takes part in another drill.
var errRefused = errors.New("refused")

// caller reaches the other machines.
type caller struct {
	plan   FleetPlan
	digest string
	client *http.Client
}

func newCaller(plan FleetPlan, from netip.Addr) caller {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))}
	return caller{plan, plan.digest(), &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}}
}

func (c caller) post(ctx context.Context, host, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.plan.controlAddr(host)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(digestHeader, c.digest)
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return nil, fmt.Errorf("%w: %s", errRefused, bytes.TrimSpace(reason))
	}
	return response.Body, nil
}

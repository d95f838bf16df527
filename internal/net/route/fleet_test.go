package route_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

const (
	self      = "r1-s3"
	oldLeader = "r0-s0"
	newLeader = "r1-s0"
)

var (
	cell, otherCell = group.Cell(1, 1), group.Cell(1, 2)
	voters          = []string{oldLeader, "r0-s1", newLeader, "r1-s1", "r2-s0"}
)

// delivery is an operation as a replica received it.
type delivery struct {
	*wire.Operation
	from, site string
	cell       group.ID
}

// subscriber is a request about a subscription as a replica received it.
type subscriber struct {
	*wire.Request
	site string
}

// fleet is a caller and scripted replicas, on a fake clock.
type fleet struct {
	*route.Caller
	t   *testing.T
	hub *transporttest.Hub
	// networks has each site's end of the hub.
	networks map[string]transport.Network
	// moved is the bytes that have crossed any connection.
	moved atomic.Int64
	// crowding is that of every machine.
	crowding atomic.Int64

	mu       sync.Mutex
	leader   string
	term     uint64
	applied  uint64
	commands int
	seen     []delivery
	// outcome, if set, is the answer to every command, and result otherwise that to each operation.
	// A nil result loses the reply.
	outcome wire.Reply_Outcome
	result  func(delivery) *wire.Result
	// query says whether a site answers a query.
	query func(site string) bool
	// answer, if set, is what a cell then says.
	answer func(group.ID) *wire.Answer
	// subscribed lists the requests about subscriptions, which are answered unless silent is the site.
	subscribed []subscriber
	silent     string
	intakes    map[string]*stream.Intake
	window     int
	// stalled has frames taken and never answered.
	stalled bool
	// starved is said in every reply.
	starved bool
	// delay is how late the old leader's replies leave, and late holds them in order.
	delay time.Duration
	late  []func()
}

type meteredNetwork struct {
	transport.Network
	moved *atomic.Int64
}

func (n meteredNetwork) Moved(string) int64 { return n.moved.Load() }

// coldNetwork is connected only to the sites that it has heard from.
type coldNetwork struct {
	transport.Network
	heard *sync.Map
}

func (n coldNetwork) Connected(to string) bool {
	_, heard := n.heard.Load(to)
	return heard
}

func (n coldNetwork) Handle(kind transport.Kind, handler transport.Handler) {
	n.Network.Handle(kind, func(from string, payload []byte) {
		n.heard.Store(from, true)
		handler(from, payload)
	})
}

func withFleet(t *testing.T, test func(*fleet)) { withFleetOf(t, 4, false, test) }

func withFleetOf(t *testing.T, regionSites int, cold bool, test func(*fleet)) {
	bubble.Test(t, func(t *testing.T) {
		f := &fleet{t: t, hub: transporttest.NewHub(), networks: map[string]transport.Network{}, leader: oldLeader, term: 1, applied: 100}
		f.intakes, f.window = map[string]*stream.Intake{}, 8<<20
		f.result = func(delivery) *wire.Result { return &wire.Result{} }
		defer f.hub.Close()
		layout := topologytest.Reference(3, regionSites)
		for site := range layout.Sites() {
			network, table := transport.Network(meteredNetwork{f.hub.Join(site.Name), &f.moved}), route.NewTable()
			if cold {
				network = coldNetwork{network, &sync.Map{}}
			}
			caller := route.NewCaller(route.Config{Site: site.Name, Network: network, Topology: func() *topology.Topology { return layout }, Table: table, Strain: f.strain})
			defer caller.Close()
			f.networks[site.Name], f.intakes[site.Name] = network, &stream.Intake{}
			network.Handle(transport.KindGroup, func(from string, payload []byte) { f.serve(network, site.Name, from, payload) })
			if site.Name == self {
				f.Caller = caller
				table.Learn(cell, voters, 0)
				table.SetHome("home", cell, 0)
			}
		}
		test(f)
	})
}

func (f *fleet) strain() strain.Reading { return strain.Reading{Crowding: int(f.crowding.Load())} }

func (f *fleet) serve(network transport.Network, site, from string, payload []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	envelope, command := &wire.Envelope{}, &wire.Command{}
	require.NoError(f.t, envelope.UnmarshalVT(payload))
	require.NoError(f.t, command.UnmarshalVT(envelope.Request.Command))
	f.applied++
	request, reply := envelope.Request, stream.Refusal(envelope, wire.Reply_OK)
	reply.Leader, reply.Term, reply.Applied, reply.Starved = f.leader, f.term, f.applied, f.starved
	reply.MostCrowding = strain.MostCrowding
	switch {
	case request.Subscribe:
		if f.subscribed = append(f.subscribed, subscriber{request, site}); site == f.silent || request.Query == nil {
			return
		}
	case request.Query != nil:
		if f.query == nil || !f.query(site) {
			return
		}
		if f.answer != nil {
			reply.Body = wire.Encode(f.answer(group.ID(envelope.Group)))
		}
	case len(command.Operations) > 0 && f.stalled:
		f.intakes[site].Take(request, f.term, 0)
		return
	case len(command.Operations) == 0:
		reply.Status = &wire.ReplicaStatus{Standing: true}
	case f.outcome != wire.Reply_OK:
		reply.Outcome = f.outcome
	default:
		var inlet *stream.Inlet
		if site == f.leader {
			inlet = f.intakes[site].Take(request, f.term, 0)
		}
		if inlet == nil {
			reply.Outcome = wire.Reply_UNAVAILABLE
			break
		}
		f.intakes[site].Finish(inlet, request.Sequence, request.Hungry, true)
		f.commands++
		results := &wire.Results{}
		for _, op := range command.Operations {
			d := delivery{op, from, site, group.ID(envelope.Group)}
			f.seen = append(f.seen, d)
			result := f.result(d)
			if result == nil {
				return
			}
			results.Results = append(results.Results, result)
		}
		reply.Body, _ = results.MarshalVT()
	}
	f.intakes[site].Describe(reply, f.window)
	encoded, _ := reply.MarshalVT()
	send := func() { network.Send(from, transport.LaneRequest, transport.KindReply, encoded) }
	if f.delay > 0 && site == oldLeader {
		f.late = append(f.late, send)
		time.AfterFunc(f.delay, func() {
			f.change(func() {
				f.late[0]()
				f.late = f.late[1:]
			})
		})
	} else {
		send()
	}
}

func (f *fleet) change(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// answerWith scripts the results of the next operations. The last one repeats.
func (f *fleet) answerWith(results ...*wire.Result) {
	f.change(func() {
		f.seen = nil
		f.result = func(delivery) *wire.Result { return results[min(len(f.seen), len(results))-1] }
	})
}

type outcome struct {
	cell   group.ID
	result *wire.Result
	err    error
}

// write makes an operation whose outcome comes on the channel.
func write(sequence, after uint64, value []byte) (*route.Operation, <-chan outcome) {
	done := make(chan outcome, 1)
	mutation := &wire.Mutation{Key: "home/key", Sequence: sequence, After: after, Value: value}
	return &route.Operation{
		Body: &wire.Operation{Kind: &wire.Operation_Write{Write: &wire.Write{Mutations: []*wire.Mutation{mutation}}}},
		Home: "home", Deadline: time.Now().Add(14 * time.Second),
		Done: func(cell group.ID, result *wire.Result, err error) { done <- outcome{cell, result, err} },
	}, done
}

func (f *fleet) start(sequence, after uint64) <-chan outcome {
	op, done := write(sequence, after, nil)
	f.Submit(op)
	return done
}

func (f *fleet) write(sequence uint64) outcome { return <-f.start(sequence, 0) }

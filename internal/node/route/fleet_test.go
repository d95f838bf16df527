package route_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/node/route"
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

// fleet is a caller and scripted replicas, on a fake clock.
type fleet struct {
	*route.Caller
	t   *testing.T
	hub *transporttest.Hub
	// networks has each site's end of the hub.
	networks map[string]transport.Network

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
	// delay is how late the old leader's replies leave.
	delay time.Duration
}

func withFleet(t *testing.T, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, hub: transporttest.NewHub(), networks: map[string]transport.Network{}, leader: oldLeader, term: 1, applied: 100}
		f.result = func(delivery) *wire.Result { return &wire.Result{} }
		defer f.hub.Close()
		layout := topologytest.Reference(3, 4)
		for site := range layout.Sites() {
			network, table := f.hub.Join(site.Name), route.NewTable()
			caller := route.NewCaller(route.Config{Site: site.Name, Network: network, Topology: func() *topology.Topology { return layout }, Table: table})
			defer caller.Close()
			f.networks[site.Name] = network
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

func (f *fleet) serve(network transport.Network, site, from string, payload []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	envelope, command := &wire.Envelope{}, &wire.Command{}
	require.NoError(f.t, envelope.UnmarshalVT(payload))
	require.NoError(f.t, command.UnmarshalVT(envelope.Request.Command))
	f.applied++
	reply := &wire.Reply{Id: envelope.Request.Id, Group: envelope.Group, Leader: f.leader, Term: f.term, Applied: f.applied}
	switch {
	case envelope.Request.Query != nil:
		if !f.query(site) {
			return
		}
	case len(command.Operations) == 0:
		reply.Status = &wire.ReplicaStatus{Standing: true}
	case f.outcome != wire.Reply_OK:
		reply.Outcome = f.outcome
	default:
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
	encoded, _ := reply.MarshalVT()
	send := func() { network.Send(from, transport.LaneRequest, transport.KindReply, encoded) }
	if f.delay > 0 && site == oldLeader {
		time.AfterFunc(f.delay, send)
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

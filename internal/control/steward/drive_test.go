package steward

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// movedRecords of a mebibyte each take three pages.
const movedRecords = 5

// lossyCell is a real cell state on one site, behind a link that loses what the test says.
type lossyCell struct {
	mu     sync.Mutex
	state  *lease.State
	values map[string][]byte
	index  uint64
	intake stream.Intake
	lose   func(*wire.MoveStep) (request, reply bool)
}

func (c *lossyCell) Get(key string) ([]byte, bool) {
	value, found := c.values[key]
	return value, found
}
func (c *lossyCell) Set(key string, value []byte) { c.values[key] = value }
func (c *lossyCell) Delete(key string)            { delete(c.values, key) }

func serveCell(t *testing.T, network transport.Network, site string) *lossyCell {
	c := &lossyCell{state: lease.New(), values: map[string][]byte{}}
	require.NoError(t, c.state.Load(c, func(string, func(string, []byte) error) error { return nil }))
	network.Handle(transport.KindGroup, func(from string, payload []byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		envelope, command := &wire.Envelope{}, &wire.Command{}
		require.NoError(t, envelope.UnmarshalVT(payload))
		require.NoError(t, command.UnmarshalVT(envelope.Request.Command))
		reply := stream.Refusal(envelope, wire.Reply_OK)
		reply.Leader, reply.Term, reply.Status = site, 1, &wire.ReplicaStatus{Standing: true, Leading: true}
		var loseRequest, loseReply bool
		if len(command.Operations) > 0 && c.lose != nil {
			loseRequest, loseReply = c.lose(command.Operations[0].GetMove())
		}
		if envelope.Request.Query != nil {
			reply.Body, _ = c.state.Query(envelope.Request.Query)
		} else if len(command.Operations) > 0 && !loseRequest {
			reply.Outcome = wire.Reply_UNAVAILABLE
			if inlet := c.intake.Take(envelope.Request, 1, 0); inlet != nil {
				c.index++
				reply.Outcome, reply.Body = wire.Reply_OK, c.state.Apply(c.index, envelope.Request.Command, true)
				c.intake.Finish(inlet, reply.Sequence, envelope.Request.Hungry, true)
			}
		}
		c.intake.Describe(reply, 8<<20)
		if reply.Applied = c.index; !loseRequest && !loseReply {
			network.Send(from, transport.LaneRequest, transport.KindReply, wire.Encode(reply))
		}
	})
	return c
}

func (c *lossyCell) setLoss(lose func(*wire.MoveStep) (request, reply bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lose = lose
}

func TestAFrozenHomeEndsUpInExactlyOneCell(t *testing.T) {
	lastPage := func(step *wire.MoveStep) bool { return step.Step == wire.MoveStep_INSTALL && step.Page.Next == "" }
	for name, test := range map[string]struct {
		lose func(*wire.MoveStep) (request, reply bool)
		// The old cell's phase after a minute of loss, and the phases of both once the link has healed.
		during, old, target wire.HomeState_Phase
	}{
		"no loss": {nil, wire.HomeState_MOVED, wire.HomeState_MOVED, wire.HomeState_SERVING},
		"the last page is lost": {
			func(step *wire.MoveStep) (bool, bool) { return lastPage(step), false },
			wire.HomeState_SERVING, wire.HomeState_SERVING, wire.HomeState_REFUSED,
		},
		"the answer to the last page is lost": {
			func(step *wire.MoveStep) (bool, bool) { return false, lastPage(step) },
			wire.HomeState_MOVED, wire.HomeState_MOVED, wire.HomeState_SERVING,
		},
		"the target takes the last page and falls silent": {
			func(step *wire.MoveStep) (bool, bool) { return step.Step == wire.MoveStep_REFUSE, lastPage(step) },
			wire.HomeState_MOVED, wire.HomeState_MOVED, wire.HomeState_SERVING,
		},
		"the target's refusal is lost": {
			func(step *wire.MoveStep) (bool, bool) { return lastPage(step), true },
			wire.HomeState_FROZEN, wire.HomeState_SERVING, wire.HomeState_REFUSED,
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s, target := frozenHome(t)
				target.setLoss(test.lose)
				ctx, stop := context.WithCancel(t.Context())
				var tending sync.WaitGroup
				defer tending.Wait()
				defer stop()
				tending.Go(func() { s.tendCell(ctx, firstCell, nil) })
				state := func(cell group.ID) *wire.HomeState {
					home, err := s.homeState(ctx, cell, "home")
					require.NoError(t, err)
					return home
				}
				time.Sleep(time.Minute)
				require.Equal(t, test.during, state(firstCell).Phase)
				target.setLoss(nil)
				time.Sleep(time.Minute)
				old, moved := state(firstCell), state(firstCell+1)
				require.Equal(t, []wire.HomeState_Phase{test.old, test.target}, []wire.HomeState_Phase{old.Phase, moved.Phase})
				require.EqualValues(t, movedRecords, old.Records+moved.Records)
			})
		})
	}
}

// frozenHome returns the steward of a cell that has frozen a home for the next cell, and that cell.
func frozenHome(t *testing.T) (*Steward, *lossyCell) {
	s, target := servedHome(t)
	freezeHome(t, s)
	return s, target
}

func freezeHome(t *testing.T, s *Steward) *wire.HomeState {
	result, err := s.moveStep(t.Context(), firstCell, &wire.MoveStep{
		Step: wire.MoveStep_FREEZE, Home: "home", Epoch: 1, Target: uint64(firstCell + 1), TargetVoters: []string{"r1-s0"},
	})
	require.NoError(t, err)
	require.Equal(t, wire.Code_OK, result.Code, result.Detail)
	return result.Home
}

func servedHome(t *testing.T) (*Steward, *lossyCell) {
	hub, base, table := transporttest.NewHub(), topologytest.Reference(2, 1), route.NewTable()
	t.Cleanup(hub.Close)
	network := hub.Join("r0-s0")
	serveCell(t, network, "r0-s0")
	target := serveCell(t, hub.Join("r1-s0"), "r1-s0")
	table.Learn(firstCell, []string{"r0-s0"}, 0)
	caller := route.NewCaller(route.Config{Site: "r0-s0", Network: network, Topology: func() *topology.Topology { return base }, Table: table})
	t.Cleanup(caller.Close)

	do := func(operation *wire.Operation) *wire.Result {
		result, err := caller.Do(t.Context(), firstCell, operation)
		require.NoError(t, err)
		require.Equal(t, wire.Code_OK, result.Code, result.Detail)
		return result
	}
	do(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "home"}}})
	for i := range movedRecords {
		acquire := &wire.Acquire{Key: fmt.Sprint("home/", i), Controller: &wire.Controller{Name: "c", Site: "r0-s0", TtlMs: 2000}}
		grant := do(&wire.Operation{Session: 1, Kind: &wire.Operation_Acquire{Acquire: acquire}}).Grant
		put := &wire.Mutation{Key: acquire.Key, Fence: grant.Fence, Value: bytes.Repeat([]byte{1}, 1<<20)}
		do(&wire.Operation{Session: 1, Kind: &wire.Operation_Write{Write: &wire.Write{Mutations: []*wire.Mutation{put}}}})
	}
	return &Steward{Config: Config{Site: "r0-s0", Caller: caller, Log: slog.New(slog.DiscardHandler)}}, target
}

func TestALeaderThatStepsDownLeavesItsMoveToTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, target := frozenHome(t)
		leading, stepDown := context.WithCancel(t.Context())
		target.setLoss(func(*wire.MoveStep) (request, reply bool) {
			stepDown()
			return false, false
		})
		s.tendCell(leading, firstCell, nil)
		time.Sleep(time.Second)

		next, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		s.tendCell(next, firstCell, nil)
		moved, err := s.homeState(t.Context(), firstCell+1, "home")
		require.NoError(t, err)
		require.Equal(t, wire.HomeState_SERVING, moved.Phase)
		require.EqualValues(t, movedRecords, moved.Records)
	})
}

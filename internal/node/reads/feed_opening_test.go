package reads

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// fedFleet is a node with two idle cells, on a fake clock. That of the home "near" answers at once, and that of "far" from farAt on.
type fedFleet struct {
	*Server
	t     *testing.T
	farAt time.Time
	// amend, if set, may change each answer.
	amend func(*wire.Query, *wire.Answer)
}

var nearCell, farCell = group.Cell(1, 1), group.Cell(2, 1)

func newFedFleet(t *testing.T, farAfter time.Duration) *fedFleet {
	fleet, err := topology.Parse([]byte("regions:\n- name: r\n  sites: [{name: a, host: a}, {name: near, host: b}, {name: far, host: c}]\n"))
	require.NoError(t, err)
	f := &fedFleet{t: t, farAt: time.Now().Add(farAfter)}
	hub, table, layout := transporttest.NewHub(), route.NewTable(), func() *topology.Topology { return fleet }
	t.Cleanup(hub.Close)
	for name, cell := range map[string]group.ID{"near": nearCell, "far": farCell} {
		table.SetHome(name, cell, 0)
		table.Learn(cell, []string{name}, 0)
		f.serve(hub.Join(name), name)
	}
	network := hub.Join("a")
	caller := route.NewCaller(route.Config{Site: "a", Network: network, Topology: layout, Table: table})
	t.Cleanup(caller.Close)
	f.Server = New(Config{
		Network: network, Topology: layout, Caller: caller, Logger: slog.New(slog.DiscardHandler), Leaving: t.Context(),
		ReadBytes: 64 << 20, WatchBytes: 64 << 20, OpeningBytes: 1 << 20, Incarnation: func(context.Context) (uint32, error) { return 1, nil },
	})
	return f
}

func (f *fedFleet) serve(network transport.Network, site string) {
	network.Handle(transport.KindGroup, func(from string, payload []byte) {
		envelope, query := &wire.Envelope{}, &wire.Query{}
		if envelope.UnmarshalVT(payload) != nil || envelope.Request == nil || query.UnmarshalVT(envelope.Request.Query) != nil {
			return
		}
		answer := &wire.Answer{Position: 7, Followed: true}
		for range query.GetFeed().GetHomes() {
			answer.Parts = append(answer.Parts, &wire.Answer{Position: 7})
		}
		if f.amend != nil {
			f.amend(query, answer)
		}
		reply := &wire.Reply{Id: envelope.Request.Id, Group: envelope.Group, Leader: site, Body: wire.Encode(answer)}
		go func() {
			if site == "near" || sleep.Until(f.t.Context(), f.farAt) {
				network.Send(from, transport.LaneRequest, transport.KindReply, wire.Encode(reply))
			}
		}()
	})
}

// told is a batch, and how long after the call it was sent.
type told struct {
	*kestrelv1.FeedBatch
	after time.Duration
}

type toldStream struct {
	callStream[kestrelv1.FeedResponse]
	began time.Time
	told  []told
}

func (s *toldStream) SendMsg(message any) error {
	for _, batch := range message.(*kestrelv1.FeedResponse).Batches {
		s.told = append(s.told, told{batch, time.Since(s.began)})
	}
	return nil
}

// feed returns all that a call is told in 20 s.
func (f *fedFleet) feed(request *kestrelv1.FeedRequest) ([]told, error) {
	return f.feedFor(20*time.Second, request)
}

func (f *fedFleet) feedFor(span time.Duration, request *kestrelv1.FeedRequest) ([]told, error) {
	ctx, cancel := context.WithTimeout(auth.With(f.t.Context(), auth.Anyone), span)
	defer cancel()
	stream := &toldStream{callStream: callStream[kestrelv1.FeedResponse]{ctx: ctx}, began: time.Now()}
	err := f.Feed(request, stream)
	return stream.told, err
}

func TestAFeedFromNowSaysNothingUntilItsHomesHaveBegun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const slow = 1200 * time.Millisecond
		all, _ := newFedFleet(t, slow).feed(&kestrelv1.FeedRequest{FromNow: true})
		require.Equal(t, slow, all[0].after)
		require.ElementsMatch(t, []string{"near", "far"}, []string{all[0].Home, all[1].Home}, "a call that resumes after the first status has every position")
		require.Equal(t, []string{"far", "near"}, all[2].FromNowHomes)
		require.Empty(t, all[2].Unreachable)
		require.Zero(t, all[len(all)-1].Behind)
	})
}

func TestAHomeThatHasYetToBeginIsFlaggedAndHoldsUpNoOtherForLong(t *testing.T) {
	for name, call := range map[string]struct {
		request *kestrelv1.FeedRequest
		nearBy  time.Duration
	}{
		"new":     {&kestrelv1.FeedRequest{FromNow: true}, openingPatience},
		"resumed": {&kestrelv1.FeedRequest{FromNowHomes: []string{"far", "near"}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				all, _ := newFedFleet(t, 12*time.Second).feed(call.request)
				synced := map[string]time.Duration{}
				for _, batch := range all {
					if batch.Kind == kestrelv1.FeedBatch_SYNCED {
						synced[batch.Home] = batch.after
					}
					if _, begun := synced["far"]; !begun && batch.Kind == kestrelv1.FeedBatch_STATUS {
						require.Contains(t, batch.Unreachable, "far", "after %v", batch.after)
					}
				}
				require.Len(t, synced, 2)
				require.Equal(t, call.nearBy, synced["near"])
				require.Empty(t, all[len(all)-1].Unreachable)
				require.Zero(t, all[len(all)-1].Behind)
			})
		})
	}
}

func TestAFeedFromNowIsRefusedIfItsHomesCannotAllBeginAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFedFleet(t, 0)
		const homes = 100
		for i := range homes - 2 {
			f.config.Caller.Table().SetHome(fmt.Sprint("h", i), nearCell, 0)
		}
		all, err := f.feed(&kestrelv1.FeedRequest{FromNow: true})
		require.Zero(t, len(all))
		require.Equal(t, kestrelv1.Failure_REFUSED, failure.Of(err).Detail.Reason)
		require.ErrorContains(t, err, "100 homes")
		require.Zero(t, f.watches.calls.Used())

		for _, inTurns := range []*kestrelv1.FeedRequest{{}, {FromNow: true, ForBackup: true}} {
			all, _ = f.feed(inTurns)
			require.Greater(t, len(all), homes)
			require.Zero(t, all[len(all)-1].Behind)
		}
	})
}

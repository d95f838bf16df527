package route_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

func (f *fleet) subscribe() (*route.Subscription, <-chan string) {
	subscription, pages := f.NewSubscription(), make(chan string, 16)
	subscription.Start(cell, &wire.StreamQuery{}, func(push route.Response) { pages <- string(push.Next) })
	return subscription, pages
}

// server is the last request that started or renewed a subscription.
func (f *fleet) server() (last subscriber) {
	synctest.Wait()
	f.change(func() {
		for _, s := range f.subscribed {
			if s.Query != nil {
				last = s
			}
		}
	})
	return last
}

func (f *fleet) push(from subscriber, progress, bytes int, next string) {
	push := &wire.Reply{Id: from.Id, Group: uint64(cell), Leader: oldLeader, Term: 1, Progress: uint64(progress), Body: make([]byte, bytes), Next: []byte(next)}
	f.networks[from.site].Send(self, transport.LaneRequest, transport.KindReply, wire.Encode(push))
}

func TestPagesArePushedWithoutBeingAskedForAndCreditFollowsTheReader(t *testing.T) {
	withFleet(t, func(f *fleet) {
		subscription, pages := f.subscribe()
		first := f.server()
		const page = 1 << 20
		for i, next := range []string{"a", "b", "c"} {
			f.push(first, i*page, page, next)
			require.Equal(t, next, <-pages)
		}
		time.Sleep(10 * time.Second)
		require.Same(t, first.Request, f.server().Request, "nobody polls")
		subscription.Consumed(3 * page)
		require.Equal(t, first.Credit+3*page, f.server().Credit)
	})
}

func TestALostPushIsFetchedAgain(t *testing.T) {
	withFleet(t, func(f *fleet) {
		_, pages := f.subscribe()
		first := f.server()
		f.push(first, 0, 10, "a")
		f.push(first, 20, 10, "c")
		again := f.server()
		require.NotEqual(t, first.Id, again.Id)
		require.Equal(t, "a", string(again.Query))
		require.Len(t, pages, 1)
	})
}

func TestNudgeMovesASubscriptionOffALaggingReplica(t *testing.T) {
	withFleet(t, func(f *fleet) {
		subscription, _ := f.subscribe()
		first := f.server()
		time.Sleep(10 * time.Second)
		subscription.Nudge()
		time.Sleep(500*time.Millisecond - 1)
		require.ElementsMatch(t, []string{"r1-s0", "r1-s1"}, []string{first.site, f.server().site}, "the nearest replicas are asked")
	})
}

func TestNudgeMovesASubscriptionAtOnceOffAReplicaThatHasLeftItsGroup(t *testing.T) {
	withFleet(t, func(f *fleet) {
		subscription, _ := f.subscribe()
		require.Equal(t, "r1-s1", f.server().site)
		f.change(func() { f.silent = "r1-s1" })
		f.Table().Learn(cell, []string{oldLeader, "r0-s1", newLeader, "r1-s2", "r2-s0"}, 7)
		subscription.Nudge()
		require.Equal(t, "r1-s2", f.server().site)
	})
}

func TestABusyReplicaKeepsItsSubscriptionThroughABurst(t *testing.T) {
	withFleet(t, func(f *fleet) {
		subscription, _ := f.subscribe()
		first := f.server()
		time.Sleep(time.Second)
		f.hub.Leave(first.site)
		subscription.Nudge()
		time.Sleep(2 * time.Second)
		require.Equal(t, first.site, f.server().site, "its peers still hear it")
		time.Sleep(2 * time.Second)
		require.NotEqual(t, first.site, f.server().site)
	})
}

func TestGrantsComeFromTheVoterThatWouldNotLead(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.subscribe()
		require.Equal(t, "r1-s1", f.server().site)
		f.change(func() { f.leader, f.term = "r1-s1", 2 })
		time.Sleep(time.Minute)
		require.Equal(t, "r1-s0", f.server().site)
	})
}

package sidecar_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/sidecar"
	"example.com/kestrel/kestreltest"
)

func aWithdrawalGivesTheWholeBundleBack(s scene) {
	back := make(chan *client.Lease, 8)
	rival := s.rival(client.Controller{Capacity: 100, Notify: func(event client.Event) {
		if event.Kind == client.Granted && event.Lease.Pushed() {
			back <- event.Lease
		}
	}})
	_, err := rival.CreateBundle(s.Context(), s.name, map[string][]byte{s.key: {1}, s.key + "2": {2}})
	require.NoError(s, err)
	p := s.program(10 * time.Second)
	p.take("request", object{"key": s.key})
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", p.lastID)
	for _, recall := range []message{p.event("recalled"), p.event("recalled")} {
		p.send("finished", recall.with(object{}))
	}
	p.event("released")
	p.event("released")
	require.Eventually(s, func() bool { return len(back) == 2 }, patience, 10*time.Millisecond)
	require.Len(s, (<-back).Mates(), 2)
}

func aWithdrawalUndoesALeaseThatWasLostInAPause(s scene) {
	p := s.program(0)
	p.take("acquire", object{"key": s.key})
	p.paused.Store(true)
	s.AwaitOwner(s.key, "")
	require.Equal(s, s.name, s.record().Pool)
	p.paused.Store(false)
	p.event("lost")
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", p.lastID)
	require.Eventually(s, func() bool { return s.record().Pool == "" }, patience, 10*time.Millisecond)
}

func aWithdrawalLeavesWhatWasHeldBefore(s scene) {
	p := s.program(10 * time.Second)
	leases := p.take("create", object{"bundle": s.name, "records": map[string][]byte{s.key: {1}, s.key + "2": {2}}})
	for _, lease := range leases {
		p.take("acquire", object{"key": lease.Key})
		fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", p.lastID)
		answer, events := p.answer(p.send("put", lease.with(object{})))
		require.Empty(s, answer.Error)
		require.Empty(s, events)
	}
}

func aLeaseGoesBackWithTheLastOfItsCalls(s scene) {
	p := s.program(10 * time.Second)
	lease := p.take("acquire", object{"key": s.key})[0]
	first := p.lastID
	p.take("acquire", object{"key": s.key})
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", p.lastID)
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", p.lastID)
	answer, events := p.answer(p.send("put", lease.with(object{})))
	require.Empty(s, answer.Error)
	require.Empty(s, events)
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", first)
	p.send("finished", p.event("recalled").with(object{}))
	p.event("released")
}

func aBundleGoesBackWithTheLastOfItsCalls(s scene) {
	p := s.program(10 * time.Second)
	leases := p.take("create", object{"bundle": s.name, "records": map[string][]byte{s.key: {1}, s.key + "2": {2}}})
	first := p.lastID
	p.take("acquire", object{"key": leases[1].Key})
	second := p.lastID
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", first)
	answer, events := p.answer(p.send("put", leases[1].with(object{})))
	require.Empty(s, answer.Error)
	require.Empty(s, events)
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", second)
	p.event("recalled")
	p.event("recalled")
}

func aWithdrawalSparesAnEarlierLeaseWithTheLabel(s scene) {
	_, err := s.rival(client.Controller{Capacity: 100}).CreateBundle(s.Context(), s.name, map[string][]byte{s.key: {1}, s.key + "2": {2}})
	require.NoError(s, err)
	p := s.program(10 * time.Second)
	own := p.take("acquire", object{"key": s.key + "-own", "bundle": s.name})[0]
	p.take("request", object{"key": s.key})
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", p.lastID)
	for _, recall := range []message{p.event("recalled"), p.event("recalled")} {
		p.send("finished", recall.with(object{}))
	}
	p.event("released")
	p.event("released")
	s.AwaitOwner(s.key+"2", "rival-"+s.name+"@r0-s0")
	answer, events := p.answer(p.send("put", own.with(object{})))
	require.Empty(s, answer.Error)
	require.NotContains(s, events, "recalled "+own.Key)
}

func aWithdrawalSparesTheLeaseOfACallThatIsRunning(s scene) {
	p := s.program(10 * time.Second)
	for i := range 50 {
		key := fmt.Sprint(s.key, i)
		lease := p.take("acquire", object{"key": key})[0]
		p.lastID++
		fmt.Fprintf(p.socket, `{"call": "acquire", "id": %d, "key": %q}`+"\n"+`{"call": "withdraw", "id": %d}`+"\n", p.lastID, key, p.lastID-1)
		_, events := p.answer(p.lastID)
		require.Empty(s, events)
		answer, events := p.answer(p.send("put", lease.with(object{})))
		require.Empty(s, answer.Error)
		require.Empty(s, events)
	}
}

func aLargeBundlesValuesGoAhead(s scene) {
	rival, values := s.rival(client.Controller{}), map[string][]byte{}
	for i := range 40 {
		values[fmt.Sprint(s.key, i)] = bytes.Repeat([]byte{byte(i)}, 32<<10)
	}
	_, err := rival.CreateBundle(s.Context(), s.name, values)
	require.NoError(s, err)
	p := connect(s.T, s.socket).open(object{"name": s.name, "pool": s.name, "capacity": 100, "ttl_ms": 10_000, "revision": 1})
	p.must("wait_standby", object{})
	require.NoError(s, rival.Close(s.Context()))
	for range values {
		ahead := p.event("value")
		require.Equal(s, values[ahead.Key], ahead.Value)
	}
	require.Len(s, p.event("granted").Leases, len(values))
}

func aStoppingSidecarWaitsForTheWork(s scene) {
	p := s.program(3 * time.Second)
	slow, quick := p.take("acquire", object{"key": s.key})[0], p.take("acquire", object{"key": s.key + "-quick"})[0]
	require.NoError(s, s.rival(client.Controller{Capacity: 100}).WaitStandby(s.Context()))
	lastDeadline := p.untilUs.Load()
	go s.stop()
	p.event("recalled")
	p.event("recalled")
	p.send("finished", quick.with(object{}))
	require.Equal(s, quick.Key, p.event("released").Key)
	// A session's own close gives up 5 s after the deadline.
	require.Eventually(s, func() bool { return p.clockUs() > lastDeadline+7e6 }, patience, 10*time.Millisecond)
	p.must("put", slow.with(object{"value": []byte("last words")}))
	p.send("finished", slow.with(object{}))
	p.event("released")
}

func aCloseWaitsForNoDeadlineOnceItsRecallsAreRead(s scene) {
	_, err := s.rival(client.Controller{}).TryAcquire(s.Context(), s.key)
	require.NoError(s, err)
	p := s.program(10 * time.Second)
	job := p.take("acquire", object{"key": s.key + "-job"})[0]
	waiting := p.send("acquire", object{"key": s.key, "wait": true})
	require.Eventually(s, func() bool { return len(s.record().Queue) == 1 }, patience, 10*time.Millisecond)
	lastDeadline := p.untilUs.Load()
	p.send("close", object{})
	// The wait ends as the work's grace begins.
	p.answer(waiting)
	require.Less(s, p.clockUs(), lastDeadline)
	p.send("finished", job.with(object{}))
	p.event("released")
}

func aStoppingSidecarEndsWaitsInQueues(s scene) {
	_, err := s.rival(client.Controller{}).TryAcquire(s.Context(), s.key)
	require.NoError(s, err)
	p := s.program(3 * time.Second)
	job := p.take("acquire", object{"key": s.key + "-job"})[0]
	waiting := p.send("acquire", object{"key": s.key, "wait": true})
	require.Eventually(s, func() bool { return len(s.record().Queue) == 1 }, patience, 10*time.Millisecond)
	go s.stop()
	answer, _ := p.answer(waiting)
	require.Equal(s, "refused", answer.Error)
	answer, _ = p.answer(p.send("acquire", object{"key": s.key, "wait": true}))
	require.Equal(s, "refused", answer.Error)
	p.must("put", job.with(object{"value": []byte("last words")}))
	p.send("finished", job.with(object{}))
	p.event("released")
}

// contest returns a program that gets receipts, and a rival's lease of the scene's key. Its sidecar is on the returned machine.
func contest(t *testing.T) (s scene, machine *kestreltest.Machine, waiter *program, lease *client.Lease) {
	s = scene{T: t, Cluster: kestreltest.Start(t), key: "r0-s0/wanted"}
	lease, err := s.rival(client.Controller{}).TryAcquire(t.Context(), s.key)
	require.NoError(t, err)
	machine = s.Machine("r0-s0")
	s.socket, _ = serve(t, machine.Client)
	return s, machine, connect(t, s.socket).open(object{"name": "waiter", "pool": "waiters", "ttl_ms": 10_000, "revision": 1}), lease
}

// awaitGrant queues a program behind a lease, which it releases. It returns the acquire's receipt.
func (s scene) awaitGrant(p *program, lease *client.Lease) (receipt string) {
	p.send("acquire", object{"key": s.key, "wait": true})
	receipt = p.event("asking").Receipt
	require.Eventually(s, func() bool { return len(s.record().Queue) == 1 }, patience, 10*time.Millisecond)
	require.NoError(s, lease.Release(s.Context()))
	p.event("granted")
	return receipt
}

func TestTheNextSidecarCancelsWhatTheLastLeftUnanswered(t *testing.T) {
	s, _, first, lease := contest(t)
	receipt := s.awaitGrant(first, lease)

	next := connect(t, s.socket).open(object{"name": "waiter", "revision": 1, "unanswered": []string{receipt, "no receipt"}})
	next.event("cancelled")
	require.Equal(t, []string{"", ""}, []string{s.record().Owner, s.record().Pool})
}

func TestAProgramHasAReceiptUntilItsAcquireIsUndone(t *testing.T) {
	s, _, p, lease := contest(t)
	skipTo := func(event string) (m message) {
		for m.Event != event {
			m = p.next()
		}
		return m
	}

	waiting := p.send("acquire", object{"key": s.key, "wait": true})
	require.Eventually(t, func() bool { return len(s.record().Queue) == 1 }, patience, 10*time.Millisecond)
	fmt.Fprintf(p.socket, `{"call": "cancel", "id": %d}`+"\n", waiting)
	_, events := p.answer(waiting)
	require.Contains(t, events, "undoing ")
	if !slices.Contains(events, "undone ") {
		skipTo("undone")
	}
	require.NoError(t, lease.Release(t.Context()))

	// The work on a withdrawn grant never finishes, so its cancel is left to the next sidecar.
	p.take("acquire", object{"key": s.key})
	fmt.Fprintf(p.socket, `{"call": "withdraw", "id": %d}`+"\n", p.lastID)
	receipt := skipTo("undoing").Receipt
	next := connect(t, s.socket).open(object{"name": "waiter", "revision": 1, "unanswered": []string{receipt}})
	next.event("cancelled")
	require.Equal(t, []string{"", ""}, []string{s.record().Owner, s.record().Pool})
}

func TestASidecarKeepsItsOwnSocketAndNoOther(t *testing.T) {
	path := socketPath(t)
	answers := func() bool {
		socket, err := net.Dial("unix", path)
		if err != nil {
			return false
		}
		defer socket.Close()
		_, err = socket.Read(make([]byte, 1))
		return err == nil
	}
	listener, err := sidecar.Listen(path, 0o600)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		(&sidecar.Server{Log: slog.New(slog.DiscardHandler)}).Serve(ctx, listener)
	}()
	require.True(t, answers())
	require.NoError(t, os.Remove(path))
	require.Eventually(t, answers, patience, 10*time.Millisecond)

	other, err := sidecar.Listen(path+"2", 0o600)
	require.NoError(t, err)
	defer other.Close()
	require.NoError(t, os.Rename(path+"2", path))
	stop()
	<-stopped
	require.FileExists(t, path)
}

package sidecar_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/sidecar"
	"example.com/kestrel/kestreltest"
)

// scene is one test's sidecar, pool and key in a cluster that it shares.
type scene struct {
	*testing.T
	*kestreltest.Cluster
	socket, name, key string
	stop              func()
}

func TestProtocol(t *testing.T) {
	cluster := kestreltest.Start(t)
	machine := cluster.Machine("r0-s0")
	var running sync.WaitGroup
	defer running.Wait()
	for name, test := range map[string]func(scene){
		"paused":         func(s scene) { losesItsLease(s, func(p *program) { p.paused.Store(true) }) },
		"stuck-reader":   func(s scene) { losesItsLease(s, func(p *program) { p.stuck.Store(true) }) },
		"closed-socket":  aClosedSocketProvesNothing,
		"stop-in-pause":  aStoppingSidecarOutwaitsAPausedProgram,
		"late-reading":   aLateReadingShortensTheDeadline,
		"recall":         aRecalledLeaseWaitsForTheProgram,
		"ordered-writes": pipelinedWritesApplyInOrder,
		"ordered-batch":  batchesAndPutsApplyInOrder,
		"handoff":        aHandoffEndsItsBundleBeforeItsAnswer,
		"inherit":        aBundleComesInOneEvent,
		"cancel":         aCancelLeavesTheQueue,
		"scan":           aScanExpiresWithItsReports,
		"withdraw":       aWithdrawalGivesTheWholeBundleBack,
		"withdraw-twice": aLeaseGoesBackWithTheLastOfItsCalls,
		"withdraw-late":  aWithdrawalSparesTheLeaseOfACallThatIsRunning,
		"withdraw-mates": aBundleGoesBackWithTheLastOfItsCalls,
		"withdraw-label": aWithdrawalSparesAnEarlierLeaseWithTheLabel,
		"withdraw-held":  aWithdrawalLeavesWhatWasHeldBefore,
		"withdraw-lost":  aWithdrawalUndoesALeaseThatWasLostInAPause,
		"large-bundle":   aLargeBundlesValuesGoAhead,
		"stop-in-work":   aStoppingSidecarWaitsForTheWork,
		"stop-in-queue":  aStoppingSidecarEndsWaitsInQueues,
		"close-in-work":  aCloseWaitsForNoDeadlineOnceItsRecallsAreRead,
		"bad-input":      badInputCostsNoLease,
	} {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				s := scene{T: t, Cluster: cluster, name: name, key: "r0-s0/" + name}
				s.socket, s.stop = serve(t, machine.Client)
				test(s)
			})
		})
	}
}

func (s scene) program(ttl time.Duration) *program {
	return connect(s.T, s.socket).open(object{"name": s.name, "pool": s.name, "ttl_ms": ttl.Milliseconds(), "pid": os.Getpid()})
}

func (s scene) rival(controller client.Controller) *client.Session {
	controller.Name, controller.Pool, controller.TTL = "rival-"+s.name, s.name, 10*time.Second
	session, err := s.Operator.Open(s.Context(), controller)
	require.NoError(s, err)
	return session
}

// heir returns a function that waits for an inheritance, and checks that the program had stopped believing by then.
func (s scene) heir(p *program) (inherits func()) {
	overlaps := make(chan bool, 1)
	session := s.rival(client.Controller{Capacity: 100, Notify: func(event client.Event) {
		if event.Kind == client.Granted {
			overlaps <- p.believes()
		}
	}})
	require.NoError(s, session.WaitStandby(s.Context()))
	return func() {
		select {
		case overlap := <-overlaps:
			require.False(s, overlap, "the heir has the record before the program's deadline")
		case <-time.After(patience):
			s.Fatal("nobody inherited")
		}
	}
}

func (s scene) record() client.Record {
	record, err := s.Operator.Get(s.Context(), s.key)
	require.NoError(s, err)
	return record
}

func losesItsLease(s scene, fault func(*program)) {
	p := s.program(3 * time.Second)
	lease := p.take("acquire", object{"key": s.key})[0]
	inherits, first := s.heir(p), p.untilUs.Load()
	require.Eventually(s, func() bool { return p.untilUs.Load() > first+3e6 }, patience, 10*time.Millisecond, "it is not renewed")
	fault(p)
	inherits()
	p.paused.Store(false)
	p.stuck.Store(false)
	require.Equal(s, lease.Fence, p.event("lost").Fence)
	late, _ := p.answer(p.send("put", lease.with(object{})))
	require.Equal(s, "fenced", late.Error)
	p.take("acquire", object{"key": s.key + "-next"})
}

func aClosedSocketProvesNothing(s scene) {
	p := s.program(5 * time.Second)
	p.take("acquire", object{"key": s.key})
	inherits := s.heir(p)
	p.socket.Close()
	inherits()
}

func aStoppingSidecarOutwaitsAPausedProgram(s scene) {
	p := s.program(10 * time.Second)
	p.take("acquire", object{"key": s.key})
	inherits := s.heir(p)
	p.paused.Store(true)
	s.stop()
	inherits()
}

func aLateReadingShortensTheDeadline(s scene) {
	p := connect(s.T, s.socket)
	p.must("open", object{"name": s.name, "ttl_ms": 10_000, "clock_us": p.clockUs() - 60e6})
	p.send("alive", object{"read": 2, "clock_us": p.clockUs() - 60e6})
	p.take("acquire", object{"key": s.key})
	require.NotZero(s, p.untilUs.Load())
	require.False(s, p.believes())

	// It does not undo a prompt one.
	p.send("alive", object{"read": 3, "clock_us": p.clockUs()})
	p.send("alive", object{"read": 4, "clock_us": p.clockUs() - 60e6})
	p.must("get", object{"key": s.key})
	require.True(s, p.believes())
}

func aRecalledLeaseWaitsForTheProgram(s scene) {
	p := s.program(10 * time.Second)
	lease := p.take("acquire", object{"key": s.key})[0]
	require.NoError(s, s.Operator.Revoke(s.Context(), s.key, false))
	p.event("recalled")
	// Other leases' events do not wait with it.
	_, events := p.answer(p.send("acquire", object{"key": s.key + "-other"}))
	require.Equal(s, []string{"granted "}, events)
	p.must("put", lease.with(object{"value": []byte("last words")}))
	p.send("finished", lease.with(object{}))
	require.Equal(s, s.key, p.event("released").Key)
	require.Equal(s, "last words", string(s.record().Value))
}

func pipelinedWritesApplyInOrder(s scene) {
	p := s.program(10 * time.Second)
	lease := p.take("acquire", object{"key": s.key})[0]
	for version := range 500 {
		p.send("put", lease.with(object{"value": fmt.Append(nil, version+1), "if_version": version}))
	}
	p.must("release", lease.with(object{}))
	record := s.record()
	require.Equal(s, []any{"500", ""}, []any{string(record.Value), record.Owner})
}

func batchesAndPutsApplyInOrder(s scene) {
	p := s.program(10 * time.Second)
	lease := p.take("acquire", object{"key": s.key})[0]
	for version := 0; version < 200; version += 2 {
		p.send("write", object{"mutations": []object{lease.with(object{"value": fmt.Append(nil, version+1), "if_version": version})}})
		p.send("put", lease.with(object{"value": fmt.Append(nil, version+2), "if_version": version + 1}))
	}
	p.must("release", lease.with(object{}))
	require.Equal(s, "200", string(s.record().Value))
}

func aHandoffEndsItsBundleBeforeItsAnswer(s scene) {
	p, rival := s.program(10*time.Second), s.rival(client.Controller{})
	leases := p.take("create", object{"bundle": "pair", "records": map[string][]byte{s.key: {1}, s.key + "2": {2}}})
	refusal, events := p.answer(p.send("handoff", leases[0].with(object{"to": "nobody"})))
	require.NotEmpty(s, refusal.Error)
	require.Empty(s, events)
	answer, events := p.answer(p.send("handoff", leases[0].with(object{"to": "rival-" + s.name + "@" + rival.Site()})))
	require.Empty(s, answer.Error, answer.Message)
	require.ElementsMatch(s, []string{"released " + s.key, "released " + s.key + "2"}, events)
}

func aBundleComesInOneEvent(s scene) {
	rival := s.rival(client.Controller{})
	_, err := rival.CreateBundle(s.Context(), "pair", map[string][]byte{s.key: {1}, s.key + "2": {2}})
	require.NoError(s, err)
	p := connect(s.T, s.socket).open(object{"name": s.name, "pool": s.name, "capacity": 100, "ttl_ms": 10_000})
	p.must("wait_standby", object{})
	require.NoError(s, rival.Close(s.Context()))
	leases := p.event("granted").Leases
	require.Len(s, leases, 2)
	require.Equal(s, [][]byte{{1}, {2}}, [][]byte{leases[0].Value, leases[1].Value})
}

func aCancelLeavesTheQueue(s scene) {
	_, err := s.rival(client.Controller{}).TryAcquire(s.Context(), s.key)
	require.NoError(s, err)
	p := s.program(10 * time.Second)
	id := p.send("acquire", object{"key": s.key, "wait": true})
	require.Eventually(s, func() bool { return len(s.record().Queue) == 1 }, patience, 10*time.Millisecond)
	fmt.Fprintf(p.socket, `{"call": "cancel", "id": %d}`+"\n", id)
	answer, _ := p.answer(id)
	require.Contains(s, answer.Message, "withdrawn")
	require.Eventually(s, func() bool { return len(s.record().Queue) == 0 }, patience, 10*time.Millisecond)
}

func badInputCostsNoLease(s scene) {
	p := s.program(10 * time.Second)
	lease := p.take("acquire", object{"key": s.key})[0]
	for line, complaint := range map[string]string{
		`{"call": "put"`:                           "unexpected EOF",
		`{"call": "fly"}`:                          `no call "fly"`,
		`{"call": "put", "ifversion": 3}`:          "unknown field",
		`{"call": "put", "value": "not base64!"}`:  "base64",
		`{"call": "put", "fence": -1}`:             "fence",
		`{"call": "get"} {"call": "get"}`:          "one request",
		"{\"call\": \"get\", \"key\": \"a/\xff\"}": "UTF-8",
		`{"call": "alive"}`:                        "clock_us",
		`{"call": "open", "name": "again"}`:        "one session",
		`{"call": "create"}`:                       "at least one record",
		`{"call": "write"}`:                        "1 to 256",
	} {
		fmt.Fprintln(p.socket, line)
		answer, _ := p.answer(0)
		require.Equal(s, "invalid", answer.Error, line)
		require.Contains(s, answer.Message, complaint)
	}
	require.Equal(s, "1", string(p.must("put", lease.with(object{})).Result))

	other := connect(s.T, s.socket)
	answer, _ := other.answer(other.send("put", lease.with(object{})))
	require.Contains(s, answer.Message, "needs a session")
	fmt.Fprint(other.socket, strings.Repeat(" ", 8<<20))
	require.Contains(s, other.next().Message, "over the limit")
}

func TestDoubtEndsTheDeadlineAndResumptionRenewsIt(t *testing.T) {
	machine := kestreltest.Start(t).Machine("r0-s0")
	socket, _ := serve(t, machine.Client)
	p := connect(t, socket).open(object{"name": "doubter", "ttl_ms": 3000})
	p.take("acquire", object{"key": "r0-s0/doubted"})
	session, err := machine.Open(t.Context(), client.Controller{Name: "beside", TTL: 3 * time.Second})
	require.NoError(t, err)
	beside, err := session.TryAcquire(t.Context(), "r0-s0/beside")
	require.NoError(t, err)
	resume := machine.Doubt(beside)
	p.event("doubt")
	require.False(t, p.believes())
	resume()
	p.event("resumed")
	require.Eventually(t, p.believes, patience, time.Millisecond)
}

func TestListenReplacesOnlyADeadSocket(t *testing.T) {
	path := socketPath(t)
	require.NoError(t, os.WriteFile(path, []byte("precious"), 0o600))
	_, err := sidecar.Listen(path, 0o600)
	require.ErrorContains(t, err, "no socket")
	require.NoError(t, os.Remove(path))

	first, err := sidecar.Listen(path, 0o600)
	require.NoError(t, err)
	_, err = sidecar.Listen(path, 0o600)
	require.ErrorContains(t, err, "another process")

	first.(*net.UnixListener).SetUnlinkOnClose(false)
	first.Close()
	second, err := sidecar.Listen(path, 0o660)
	require.NoError(t, err)
	defer second.Close()
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o660, info.Mode().Perm())

	_, err = sidecar.Listen("@"+path, 0o600)
	require.ErrorIs(t, err, client.ErrInvalid)
}

func aScanExpiresWithItsReports(s scene) {
	socket, _ := serve(s.T, s.Operator)
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		p := connect(s.T, socket)
		measuredUs := p.clockUs() - 1e6
		p.must("report", object{"hosts": []object{{"id": "scanned", "attrs": object{"cpu": 1}}}, "age_ms": 1000})
		first := p.must("scan", object{"clock_us": p.clockUs()})
		if first.Item == nil {
			continue
		}
		var host, flags struct {
			UntilUs int64 `json:"until_us"`
		}
		require.NoError(s, json.Unmarshal(first.Item, &host))
		require.NoError(s, json.Unmarshal(p.next().Result, &flags))
		require.LessOrEqual(s, host.UntilUs, measuredUs+5e6)
		require.Less(s, flags.UntilUs, p.clockUs()+3e6)
		return
	}
	s.Fatal("the host was never found")
}

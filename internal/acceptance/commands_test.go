package acceptance

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/shared/limits"
)

var commandTests = map[string]func(user){
	"hold-put-get":     holdPutGet,
	"hold-whole":       holdCreatesWholeRecords,
	"ttl-zero":         holdReleasesWithATTLOfZero,
	"standby-ttl-zero": standbyClosesWithATTLOfZero,
	"request":          holdRequestsAWholeBundle,
	"paused-owner":     pausedOwnerIsFenced,
	"values":           valuesOfEveryKind,
	"bad-commands":     badCommandsChangeNothing,
	"wrong-port":       wrongPortsAreExplained,
	"list-watch":       listWatchDelete,
	"handoff-drain":    handoffDrainRevoke,
	"stray-handoff":    holdPassesAStrayRecordToThePool,
	"program-exits":    programEndsItsLease,
	"program-recalled": programIsStoppedBeforeItsLeaseEnds,
	"program-queued":   queuedProgramIsStoppedCleanly,
	"stop-unopened":    stopBeforeTheSessionOpensIsClean,
	"program-lost":     programIsKilledWithItsLease,
}

// hold starts a holder of the test's key, and returns it with its fence.
func (u user) hold(site int, flags ...any) (*process, int64) {
	u.Helper()
	holder := u.kestrel(site, append([]any{"hold", u.key, "--ttl", longTTL}, flags...)...)
	return holder, number(u, holder.event("granted")["fence"])
}

func (u user) queue(site int, flags ...any) *process {
	u.Helper()
	waiter := u.kestrel(site, append([]any{"hold", u.key, "--wait", "--ttl", longTTL}, flags...)...)
	c := u.dial(0)
	u.eventually("the waiter queues", func() bool { return len(u.record(c, u.key).Queue) > 0 })
	return waiter
}

func holdPutGet(u user) {
	u.kestrel(0, "get", u.key).exits(6)
	location := u.kestrel(4, "locate", u.key).exits(0).next()
	require.NotEmpty(u, location["cell"])
	require.Len(u, location["voters"], 5)
	require.Contains(u, location["voters"], location["leader"])

	first, fence := u.hold(0, "--name", "first")
	u.kestrel(1, "hold", u.key).exits(3)
	version := u.kestrel(2, "put", u.key, "héllo <b>", "--fence", fence).exits(0).next()["version"]
	fenced := u.kestrel(2, "put", u.key, "never granted", "--fence", fence+1000).exits(3)
	require.Equal(u, 1, strings.Count(fenced.stderr.String(), u.key))
	u.kestrel(2, "put", u.key, "stale", "--fence", fence, "--if-version", 99).exits(4)
	record := u.kestrel(3, "get", u.key).exits(0).next()
	require.Equal(u, []any{u.key, "héllo <b>", version, "first@" + u.Sites[0].Name}, []any{record["key"], record["value"], record["version"], record["owner"]})
	require.Equal(u, fence, number(u, record["fence"]))

	second := u.queue(3)
	first.signal(syscall.SIGTERM).exits(0).event("released")
	grant := second.event("granted")
	require.Equal(u, "héllo <b>", grant["value"])
	require.Greater(u, number(u, grant["fence"]), fence)
	u.kestrel(0, "put", u.key, "late", "--fence", fence).exits(3)
	second.signal(syscall.SIGINT).exits(0)
	require.Empty(u, u.kestrel(0, "get", u.key).exits(0).next()["owner"])
}

func holdCreatesWholeRecords(u user) {
	u.kestrel(0, "hold", u.key, "--if-exists").exits(6)
	u.kestrel(0, "hold", u.key, "--create", "whole", "--wait").exits(2)
	creator, _ := u.hold(0, "--create", "whole")
	creator.signal(syscall.SIGTERM).exits(0)
	u.kestrel(1, "hold", u.key, "--create", "again").exits(4)
	require.Equal(u, "whole", u.kestrel(2, "hold", u.key, "--if-exists").event("granted")["value"])
}

// The default TTL is too short for a busy machine to release in every time.
func holdReleasesWithATTLOfZero(u user) {
	u.eventually("a release succeeds", func() bool {
		holder, _ := u.hold(0, "--wait", "--ttl", 0)
		receive(u, holder.signal(syscall.SIGTERM).exit)
		return !strings.Contains(holder.stderr.String(), "release failed")
	})
}

func standbyClosesWithATTLOfZero(u user) {
	u.eventually("a close succeeds", func() bool {
		standby := u.kestrel(0, "standby", "--ttl", 0)
		standby.event("ready")
		return receive(u, standby.signal(syscall.SIGTERM).exit) == 0
	})
}

func holdRequestsAWholeBundle(u user) {
	c := u.dial(0)
	owner := u.open(c, client.Controller{Name: "owner", Pool: "requested"})
	_, err := owner.CreateBundle(u.Context(), "requested", map[string][]byte{u.key: []byte("session"), u.key + "/hop": nil})
	require.NoError(u, err)
	u.kestrel(2, "hold", u.key, "--request").exits(3)
	u.kestrel(2, "hold", u.key+"/none", "--request", "--pool", "requested").exits(6)
	u.kestrel(2, "hold", u.key, "--request", "--create", "x").exits(2)
	asker := u.kestrel(2, "hold", u.key, "--request", "--pool", "requested", "--ttl", longTTL)
	require.Equal(u, "session", asker.event("granted")["value"])
	require.Equal(u, u.record(c, u.key).Owner, u.record(c, u.key+"/hop").Owner)

	lease, err := owner.Request(u.Context(), u.key+"/hop")
	require.NoError(u, err)
	require.Len(u, lease.Mates(), 2)
	asker.exits(3)
}

func pausedOwnerIsFenced(u user) {
	owner, fence := u.hold(0, "--ttl", limits.DefaultTTL)
	heir := u.queue(2)
	owner.signal(syscall.SIGSTOP)
	require.Greater(u, number(u, heir.event("granted")["fence"]), fence)
	u.kestrel(0, "put", u.key, "late", "--fence", fence).exits(3)
	owner.signal(syscall.SIGCONT).exits(3).event("lost")
}

func valuesOfEveryKind(u user) {
	_, fence := u.hold(0)
	require.Equal(u, "", u.kestrel(0, "get", u.key).exits(0).next()["value"])
	u.kestrel(0, "put", u.key, "--file", u.file("binary", []byte{0xff, 0}), "--fence", fence).exits(0)
	record := u.kestrel(0, "get", u.key).exits(0).next()
	require.Equal(u, "/wA=", record["value_base64"])
	require.NotContains(u, record, "value")

	largest := bytes.Repeat([]byte("x"), limits.ValueBytes)
	u.kestrel(1, "put", u.key, "--file", u.file("largest", largest), "--fence", fence).exits(0)
	u.kestrel(1, "put", u.key, "--file", u.file("larger", append(largest, 'y')), "--fence", fence).exits(2)
	require.True(u, string(largest) == u.kestrel(4, "get", u.key).exits(0).next()["value"])
}

func badCommandsChangeNothing(u user) {
	for complaint, args := range map[string][]any{
		"home/name":  {"hold", "no-slash"},
		"nowhere":    {"hold", "nowhere/key"},
		"limit":      {"get", u.key + strings.Repeat("k", limits.KeyBytes)},
		"control":    {"hold", u.key + "\n"},
		"TTL":        {"hold", u.key, "--ttl", "1ms"},
		`"@"`:        {"hold", u.key, "--name", "a@b"},
		"one KEY":    {"hold", u.key, "true"},
		"not found":  {"hold", u.key, "--", "no-such-program"},
		"fence":      {"put", u.key, "value"},
		"--file":     {"put", u.key, "--fence", 1},
		"host:port":  {"get", u.key, "--addr", "no-port"},
		"identity":   {"get", u.key, "--identity", u.TempDir()},
		"controller": {"drain"},
		"pool":       {"standby", "--capacity", 1},
		"home":       {"watch", "no-slash"},
	} {
		require.Contains(u, u.kestrel(0, args...).exits(2).stderr.String(), complaint)
	}
	require.Empty(u, receive(u, u.kestrel(0, "list", u.key).exits(0).lines))
}

func wrongPortsAreExplained(u user) {
	web := u.kestrel(0, "get", u.key, "--addr", u.Sites[0].HTTPAddr)
	secure := u.kestrel(0, "get", u.key, "--identity", u.Files.Operator())
	require.Contains(u, web.exits(4).stderr.String(), "HTTP port")
	require.Contains(u, secure.exits(4).stderr.String(), "takes no identity")
}

func listWatchDelete(u user) {
	watcher := u.kestrel(2, "watch", u.key)
	watcher.event("started")
	holder, fence := u.hold(0, "--name", "lister")
	granted := watcher.event("owner")
	u.kestrel(0, "put", u.key, "one", "--fence", fence).exits(0)
	require.Equal(u, "one", watcher.event("put")["value"])
	require.Equal(u, "one", u.kestrel(3, "list", u.key, "--values").exits(0).next()["value"])
	require.Equal(u, u.key, u.kestrel(3, "list", "--owner", "lister").exits(0).next()["key"])

	u.kestrel(0, "delete", u.key, "--fence", fence+1).exits(3)
	u.kestrel(0, "delete", u.key, "--fence", fence).exits(0)
	watcher.event("delete")
	holder.exits(3).event("lost")
	u.kestrel(0, "get", u.key).exits(6)
	watcher.signal(syscall.SIGINT).exits(0)

	resumed := u.kestrel(4, "watch", u.key, "--after", granted["revision"])
	for _, kind := range []string{"started", "put", "delete"} {
		resumed.event(kind)
	}
	_, recreated := u.hold(1)
	require.Greater(u, recreated, fence)
}

func handoffDrainRevoke(u user) {
	standby := func(site int, name string) *process {
		p := u.kestrel(site, "standby", "--name", name, "--pool", "drained", "--ttl", longTTL)
		p.event("ready")
		return p
	}
	one, other := standby(1, "one"), standby(2, "other")
	holder, fence := u.hold(0, "--pool", "drained")
	u.kestrel(0, "handoff", u.key, "nobody", "--fence", fence).exits(4)
	u.kestrel(0, "handoff", u.key, "one@"+u.Sites[1].Name, "--fence", fence).exits(0)
	holder.exits(3).event("lost")
	one.event("granted")

	// The hint is left out only if the cells take 2 s to list their records.
	for deadline := time.Now().Add(launchtest.Patience); ; {
		began := time.Now()
		if strings.Contains(u.kestrel(4, "drain", "--controller", "won").exits(0).stderr.String(), "holds no record") {
			break
		}
		require.True(u, time.Since(began) >= 2*time.Second && began.Before(deadline), "a drain of a mistyped name gives no hint")
	}
	require.Empty(u, u.kestrel(4, "drain", "--controller", "one").exits(0).stderr.String())
	one.event("recalled")
	one.event("released")
	other.event("granted")

	u.kestrel(4, "revoke", u.key, "--force").exits(0)
	other.event("lost")
}

func holdPassesAStrayRecordToThePool(u user) {
	heir := u.kestrel(1, "standby", "--name", "strays-heir", "--pool", "strays", "--ttl", longTTL)
	heir.event("ready")
	u.kestrel(2, "hold", u.key+"-own", "--name", "busy", "--pool", "strays", "--ttl", longTTL).event("granted")
	_, fence := u.hold(0, "--pool", "strays")
	u.kestrel(0, "handoff", u.key, "busy@"+u.Sites[2].Name, "--fence", fence).exits(0)
	require.Equal(u, u.key, heir.event("granted")["key"])
}

func programEndsItsLease(u user) {
	script := `"$0" put "$KESTREL_RECORD" "fence $KESTREL_FENCE" --fence "$KESTREL_FENCE" --json; exit 42`
	holder, fence := u.hold(0, "--", "sh", "-c", script, launchtest.Binary(u))
	holder.exits(42)
	record := u.record(u.dial(0), u.key)
	require.Equal(u, fmt.Sprint("fence ", fence), string(record.Value))
	require.Empty(u, record.Owner)
}

func queuedProgramIsStoppedCleanly(u user) {
	u.hold(0)
	ran := u.file("ran", nil)
	u.queue(1, "--", "sh", "-c", "echo yes >"+ran).signal(syscall.SIGTERM).exits(0)
	require.Empty(u, u.words(ran))
}

func stopBeforeTheSessionOpensIsClean(u user) {
	for _, command := range [][]string{{"hold", u.key}, {"standby"}} {
		mute, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(u, err)
		u.Cleanup(func() { mute.Close() })
		opening := u.start(launchtest.Binary(u), append(command, "--addr", mute.Addr().String(), "--timeout", patience.String())...)
		require.NoError(u, mute.(*net.TCPListener).SetDeadline(time.Now().Add(patience)))
		conn, err := mute.Accept()
		require.NoError(u, err)
		u.Cleanup(func() { conn.Close() })
		opening.signal(syscall.SIGTERM).exits(0)
	}
}

// holdWith runs a script under the lease, and returns once the script has saved something.
func (u user) holdWith(script string) *process {
	save := `save() { "$0" put "$KESTREL_RECORD" "$1" --fence "$KESTREL_FENCE" >/dev/null; }; `
	holder, _ := u.hold(0, "--", "sh", "-c", save+script, launchtest.Binary(u))
	c := u.dial(0)
	u.eventually("the program runs", func() bool { return len(u.record(c, u.key).Value) > 0 })
	return holder
}

func programIsStoppedBeforeItsLeaseEnds(u user) {
	holder := u.holdWith(`trap 'save goodbye; exit' TERM; save hello; while :; do sleep 0.1; done`)
	heir := u.queue(1)
	u.kestrel(2, "revoke", u.key).exits(0)
	require.Equal(u, "goodbye", heir.event("granted")["value"])
	holder.exits(3).event("recalled")
	holder.event("lost")
}

func programIsKilledWithItsLease(u user) {
	holder := u.holdWith(`trap '' TERM; save hello; while :; do sleep 0.1; done`)
	u.kestrel(2, "revoke", u.key, "--force").exits(0)
	// The program shares the holder's output, so that ends only when both are gone.
	holder.exits(3).event("lost")
}

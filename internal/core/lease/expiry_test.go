package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

func (c *testCell) putExpiring(key string, unowned, unwritten uint32) {
	expiry := &wire.Expiry{UnownedSeconds: unowned, UnwrittenSeconds: unwritten}
	c.ok(write(&wire.Mutation{Key: key, Fence: c.read(key).Fence, Value: []byte("value"), Expiry: expiry}))
}

// sweepAt does what a leader does at some time, and returns the keys that it has found due.
func (c *testCell) sweepAt(now time.Duration) (keys []string) {
	c.SetTime(now)
	due := c.TakeIdle(now, DealRecords)
	c.command(&wire.Command{Idle: due})
	for _, named := range due {
		keys = append(keys, named.Key)
	}
	return keys
}

func TestAnUnwrittenRecordExpiresAndItsOwnerIsTold(t *testing.T) {
	c := newCell(t)
	c.ok(&wire.Operation{Kind: &wire.Operation_Follow{Follow: "h"}})
	fence := c.take(1, "h/a")
	c.putExpiring("h/a", 0, 10)
	require.Empty(t, c.sweepAt(0))
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: fence}))
	require.Empty(t, c.sweepAt(5*time.Second))
	require.Empty(t, c.sweepAt(15*time.Second-1), "a plain put keeps the expiry, and starts it anew")
	revision := c.homes["h"].Revision
	require.Equal(t, []string{"h/a"}, c.sweepAt(15*time.Second))

	notice := c.sessions[1].notices[0].Grant
	require.Equal(t, []any{wire.Grant_REVOKED, fence}, []any{notice.Kind, notice.Fence})
	c.expect(wire.Code_NOT_FOUND, write(&wire.Mutation{Key: "h/a", Fence: fence}))
	require.Greater(t, c.take(2, "h/a"), fence)
	require.Nil(t, c.read("h/a").Expiry)

	query := &wire.WatchQuery{Prefix: "h/", After: revision, Whole: true}
	changes, _ := c.watch(query, 0)
	require.Equal(t, []any{wire.Event_DELETE, wire.Idle_UNWRITTEN}, []any{changes.Events[0].Kind, changes.Events[0].Expired})
	blocks, _ := c.TakeChanges()
	for block := range blocks {
		saved, err := ReadBlock(block, query, 0)
		require.NoError(t, err)
		require.Equal(t, wire.Encode(changes), wire.Encode(saved))
	}
}

func TestADeleteThatAWriteOrAGrantHasOvertakenDoesNothing(t *testing.T) {
	c := newCell(t)
	c.createAll(1, "", "value", "h/written", "h/granted")
	c.putExpiring("h/written", 0, 1)
	c.putExpiring("h/granted", 1, 0)
	c.ok(release(1, &wire.Release{Key: "h/granted", Fence: c.read("h/granted").Fence}))
	c.SetTime(0)
	due := c.TakeIdle(time.Second, 10)
	require.Len(t, due, 2)
	c.putExpiring("h/written", 0, 1)
	c.ok(release(2, &wire.Release{Key: "h/granted", Fence: c.take(2, "h/granted")}))
	c.command(&wire.Command{Idle: due})
	require.Equal(t, 2, c.records.len())
}

func TestAnOrphanedBundleExpiresInOneStep(t *testing.T) {
	c := newCell(t)
	for i := range 6 {
		key := fmt.Sprint("h/", i)
		c.createAll(1, fmt.Sprint("bundle-", i%2), "value", key)
		c.putExpiring(key, 3, 0)
	}
	require.Empty(t, c.sweepAt(time.Hour))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
	c.SetTime(time.Hour)
	for range 2 {
		c.command(&wire.Command{Idle: c.TakeIdle(time.Hour+3*time.Second, 1)})
		require.Zero(t, c.records.len()%3)
	}
	require.Zero(t, c.records.len())
	require.Zero(t, c.Orphans("pool"))
	require.Empty(t, c.idleTimers.of)
}

// A record is deleted no sooner than a model says, whatever happens to it, and no later than its time after the last restart or move.
func TestAnExpiryIsNeverEarlyAndAlwaysComes(t *testing.T) {
	expired := 0
	rapid.Check(t, func(t *rapid.T) {
		c, epoch, session := newCell(t), uint64(0), uint64(1)
		var now, writtenAt, leftAt, loadedAt, unowned, unwritten time.Duration
		exists := func() bool { return c.records.find("h/a") != nil }
		held := func() bool { return exists() && c.records.find("h/a").held() }
		dueAt := func(since time.Duration) time.Duration {
			due := never
			if unwritten > 0 {
				due = max(writtenAt, since) + unwritten
			}
			if unowned > 0 && !held() {
				due = min(due, max(leftAt, since)+unowned)
			}
			return due
		}
		t.Repeat(map[string]func(*rapid.T){
			"take": func(*rapid.T) {
				if !held() {
					c.take(session, "h/a")
				}
			},
			"put": func(t *rapid.T) {
				if held() {
					a, b := rapid.Uint32Range(0, 4).Draw(t, "unowned"), rapid.Uint32Range(0, 8).Draw(t, "unwritten")
					c.putExpiring("h/a", a, b)
					writtenAt, unowned, unwritten = now, time.Duration(a)*time.Second, time.Duration(b)*time.Second
				}
			},
			"leave": func(t *rapid.T) {
				if !held() {
					return
				}
				if leftAt = now; rapid.Bool().Draw(t, "dies") {
					c.command(&wire.Command{Expire: c.expiry(session), Deal: deal()})
					session++
				} else {
					c.ok(release(session, &wire.Release{Key: "h/a", Fence: c.read("h/a").Fence}))
				}
			},
			"restart": func(*rapid.T) {
				c.restart()
				loadedAt = now
			},
			"move": func(t *rapid.T) {
				target := emptyCell(t)
				epoch++
				c.moveTo(target, epoch)
				c, loadedAt = target, now
			},
			"wait": func(t *rapid.T) {
				now += time.Duration(rapid.IntRange(1, 3000).Draw(t, "ms")) * time.Millisecond
				earliest, latest := dueAt(0), dueAt(loadedAt)
				if len(c.sweepAt(now)) == 0 {
					require.Less(t, now, latest)
					return
				}
				require.GreaterOrEqual(t, now, earliest)
				require.False(t, exists())
				unowned, unwritten = 0, 0
				expired++
			},
			"": func(*rapid.T) { c.SetTime(now) },
		})
	})
	require.Positive(t, expired)
}

// BenchmarkExpiry measures the deletes of records that fall due together, with the leader's part.
func BenchmarkExpiry(b *testing.B) {
	c := newCell(b)
	for first := 0; first < b.N; first += 256 {
		operation := acquire(1, fmt.Sprintf("h/%09d", first))
		operation.GetAcquire().Bundle, operation.GetAcquire().Queue = operation.GetAcquire().Key, false
		for i := range 256 {
			operation.GetAcquire().Create = append(operation.GetAcquire().Create, &wire.Mutation{Key: fmt.Sprintf("h/%09d", first+i), Expiry: &wire.Expiry{UnwrittenSeconds: 1}})
		}
		c.do(operation)
	}
	c.SetTime(0)
	b.ResetTimer()
	for c.records.len() > 0 {
		c.last++
		c.Apply(c.last, wire.Encode(&wire.Command{Idle: c.TakeIdle(time.Second, 1024)}), false)
	}
}

// This is a known issue: see docs/expiry.md.
func TestAnExpiryStillStartsAfreshAfterARestartOrAMove(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/a")
	c.putExpiring("h/a", 0, 10)
	require.Empty(t, c.sweepAt(0))
	c.restart()
	require.Empty(t, c.sweepAt(9*time.Second))
	require.Empty(t, c.sweepAt(18*time.Second))
	next := emptyCell(t)
	c.moveTo(next, 1)
	require.Empty(t, next.sweepAt(18*time.Second))
	require.Empty(t, next.sweepAt(27*time.Second))
	require.Equal(t, []string{"h/a"}, next.sweepAt(28*time.Second))
}

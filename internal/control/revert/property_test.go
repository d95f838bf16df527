package revert_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

var seeds = flag.Int("revert-seeds", 1, "revert so many random histories")

// world is a cluster with controllers that change its records at random.
type world struct {
	*operator
	random   *rand.Rand
	sessions []*client.Session
	opened   int
	moves    int
}

func (w *world) open() *client.Session {
	w.opened++
	return w.member(fmt.Sprint("member-", w.opened))
}

// act makes one change. Any may fail, or leave its outcome unknown.
func act(ctx context.Context, random *rand.Rand, session *client.Session) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	home := fmt.Sprintf("r%d-s0/", random.IntN(2))
	value := func() []byte { return []byte(fmt.Sprint(random.Uint32())) }
	held := slices.DeleteFunc(session.Leases(), func(l *client.Lease) bool { return !strings.HasPrefix(l.Key(), home) })
	slices.SortFunc(held, func(a, b *client.Lease) int { return strings.Compare(a.Key(), b.Key()) })
	random.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
	switch dice := random.IntN(20); {
	case dice < 3 || len(held) < 3:
		_, _ = session.Create(ctx, fmt.Sprint(home, random.IntN(400)), value())
	case dice < 5:
		label := fmt.Sprint("bundle-", random.IntN(100))
		_, _ = session.CreateBundle(ctx, label, map[string][]byte{home + label + "/a": value(), home + label + "/b": value(), home + label + "/c": value()})
	case dice < 7:
		_ = held[0].Delete(ctx)
	case dice < 8:
		_, _ = session.Write(ctx, client.Mutation{Lease: held[0], Value: value()}, client.Mutation{Lease: held[1], Delete: true}, client.Mutation{Lease: held[2], Value: value()})
	case dice < 9:
		_, _ = held[0].Put(ctx, value(), client.Expires(client.Expiry{Unowned: time.Duration(random.IntN(3)) * time.Hour}))
	case dice < 10:
		_, _ = session.Request(ctx, fmt.Sprint(home, random.IntN(400)))
	case dice < 11:
		_ = held[0].Release(ctx)
	default:
		_, _ = held[0].Put(ctx, value())
	}
}

// fault does one, and returns once it is over. The operator's own site stays up.
func (w *world) fault(kind int) {
	switch site := w.Sites[1+w.random.IntN(len(w.Sites)-1)]; kind {
	case 0:
		site.Kill()
		time.Sleep(time.Duration(w.random.IntN(1000)) * time.Millisecond)
		require.NoError(w.T, site.Start())
		launchtest.WaitReady(w.T, w.Cluster, site)
	case 1:
		site.Pause()
		time.Sleep(2 * time.Second)
		site.Resume()
	case 2:
		w.moves++
		w.Expect(0, "", "admin", "move-home", "r1-s0", fmt.Sprint("r", (1+w.moves)%3))
	case 3:
		w.stopFollowing()
		time.Sleep(time.Second)
		w.follow()
	}
}

// live has the controllers work through some faults. One of them then leaves its records to the others.
func (w *world) live() {
	stop := make(chan struct{})
	var controllers sync.WaitGroup
	for _, session := range w.sessions {
		for range 4 {
			random := rand.New(rand.NewPCG(w.random.Uint64(), 0))
			controllers.Go(func() {
				for {
					select {
					case <-stop:
						return
					case <-time.After(20 * time.Millisecond):
						act(w.T.Context(), random, session)
					}
				}
			})
		}
	}
	for _, kind := range w.random.Perm(4)[:3] {
		w.fault(kind)
	}
	close(stop)
	controllers.Wait()
	// Once a session has closed, none of its writes of unknown outcome can apply any more.
	for i, session := range w.sessions {
		w.sessions[i] = w.open()
		require.NoError(w.T, w.sessions[i].WaitStandby(w.T.Context()))
		_ = session.Close(w.T.Context())
		w.await("the session's records to pass on", func() bool {
			return !strings.Contains(w.Expect(0, "", "list"), fmt.Sprintf("owner=member-%d@", w.opened-len(w.sessions)))
		})
	}
}

func withVersion(r *kestrelv1.BackupRecord) string {
	return fmt.Sprint(contents(r), ", version ", r.Version)
}

// After a random history with faults, both a restore until a moment and a revert to it give what a plain backup of that moment holds.
func TestGoingBackToAMomentGivesWhatAPlainBackupOfItHolds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := &world{operator: start(t, 1, 1, 1), random: rand.New(rand.NewPCG(seed, 0))}
			w.sessions = []*client.Session{w.open(), w.open()}
			w.follow()
			w.live()
			want, wantVersions, at := w.plainBackup(contents), w.plainBackup(withVersion), moment()
			w.live()
			w.awaitCovered(at)
			require.NotEqual(t, want, w.plainBackup(contents))
			before := w.records("")

			for _, kind := range []int{0, 2} {
				var killer sync.WaitGroup
				command, longer := w.Command(w.revertArgs("", at, "--rate", "20")...), time.Duration(w.random.IntN(1000))*time.Millisecond
				killer.Go(func() {
					startUntilProgress(t, command)
					time.Sleep(longer)
					_ = command.Process.Kill() // It may have finished.
					_ = command.Wait()
				})
				w.fault(kind)
				killer.Wait()
			}
			t.Log(len(want), "records;", w.Expect(0, "reverted", w.revertArgs("", at)...))
			require.Equal(t, want, w.plainBackup(contents))
			for key, now := range w.records("") {
				if was, existed := before[key]; existed && was.Owner != "" && string(was.Value) != string(now.Value) {
					require.Equal(t, was.Owner, now.Owner, key)
					require.Greater(t, now.Version, was.Version, key)
					require.Greater(t, now.Fence, was.Fence, key)
				}
			}

			next := start(t, 1)
			next.Expect(0, "from "+at, "restore", w.file, "--generation", "1", "--region", "r0", "--until", at)
			require.Equal(t, wantVersions, next.plainBackup(withVersion))
		})
	}
}

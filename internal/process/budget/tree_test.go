package budget

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const helping = 2 * SmallBytes

func ask(path ...string) Ask { return Ask{Path: path, Least: helping} }

func takeAll(t *Tree, path ...string) (claims []*Claim) {
	for c := t.Try(ask(path...)); c != nil; c = t.Try(ask(path...)) {
		claims = append(claims, c)
	}
	return claims
}

func TestAGreedyBranchLeavesRoomAtEveryLevel(t *testing.T) {
	tree := NewTree(64 * mib)
	for i := range 20 {
		takeAll(tree, "dead cell", fmt.Sprint("identity ", i), "client")
	}
	require.LessOrEqual(t, tree.Used(), int64(52*mib), "however many owners a branch has")
	greedy := len(takeAll(tree, "cell", "identity", "greedy"))
	require.Greater(t, greedy*helping, 6*mib)
	require.Greater(t, len(takeAll(tree, "cell", "identity", "modest")), greedy/8)
	require.Greater(t, len(takeAll(tree, "cell", "other identity", "modest")), greedy/8)
}

func TestLargeHelpingsLeaveRoomForManySmallOnes(t *testing.T) {
	tree := NewTree(64 * mib)
	page := Ask{Path: []string{"client"}, Least: 4 << 10, Most: mib, Window: 2 * mib}
	first := tree.Try(page)
	require.EqualValues(t, mib, first.Bytes())
	for range mib / page.Least {
		require.Equal(t, page.Least, tree.Try(page).Bytes())
	}
	require.Nil(t, tree.Try(page))
	first.Park(mib, nil)
	require.NotNil(t, tree.Try(page), "a parked claim is outside the window")
}

func TestWaitersAreServedInOrderAndLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := NewTree(mib)
		held, served := takeAll(tree, "client"), make(chan int, 3)
		gone, leave := context.WithCancel(t.Context())
		for i, ctx := range []context.Context{t.Context(), gone, t.Context()} {
			go func() {
				if c, err := tree.Take(ctx, ask("client")); err == nil {
					served <- i
					c.Release()
				}
			}()
			synctest.Wait()
		}
		leave()
		synctest.Wait()
		require.Empty(t, served)
		held[0].Release()
		require.Equal(t, []int{0, 2}, []int{<-served, <-served})
		for _, c := range held {
			c.Release()
		}
		synctest.Wait()
		require.Zero(t, tree.Used())
		require.Empty(t, tree.root.children)
		require.Empty(t, tree.waiting)
	})
}

func TestOnlyAStarvedOwnerEvictsAndOnlyItsNearestHoarders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree, evicted := NewTree(4*mib), make(chan string, 2)
		hoard := func(bytes int64, path ...string) {
			c := tree.Try(Ask{Path: path, Least: bytes})
			c.Park(bytes, func() { evicted <- path[1]; c.Release() })
		}
		hoard(mib, "other identity", "slow")
		hoard(3*mib, "identity", "stuck")
		require.NotNil(t, tree.Try(Ask{Path: []string{"identity", "small"}, Least: SmallBytes}))

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := tree.Take(ctx, ask("identity", "stuck"))
		require.Error(t, err)
		require.Empty(t, evicted, "an owner waits for itself")

		_, err = tree.Take(t.Context(), Ask{Path: []string{"identity", "starved"}, Least: mib})
		require.NoError(t, err)
		require.Equal(t, "stuck", <-evicted)
		require.Empty(t, evicted)
	})
}

func TestOnlyACrowdsWorkIsBooked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := NewTree(mib)
		crowd, alone := takeAll(tree, "crowd"), tree.Try(ask("alone"))
		for i, c := range crowd {
			require.Equal(t, time.Duration(i)*time.Second, c.Book(time.Second, 2))
			require.Zero(t, alone.Book(time.Second, 2))
		}
		time.Sleep(time.Hour)
		require.Zero(t, crowd[0].Book(time.Second, 2))
		require.Equal(t, time.Second, crowd[0].Book(time.Second, 2), "idle time is not saved up")
	})
}

func TestIdentitiesTakeTurnsHoweverManyOwnersEachHasWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := NewTree(mib)
		for i := range 60 {
			go func() {
				if c, err := tree.Take(t.Context(), Ask{Path: []string{"cell", "paused", fmt.Sprint(i)}, Least: 2 * mib}); err == nil {
					c.Park(2*mib, c.Release)
				}
			}()
		}
		time.Sleep(evictAfter / 2)
		began := time.Now()
		_, err := tree.Take(t.Context(), ask("cell", "other", "feed"))
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(began), evictAfter)
	})
}

package rebalance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const testCells = 3

// fleet stands in for some cells. A member's session is its place in members, and its site is its region.
type fleet struct {
	mu      sync.Mutex
	members []*wire.PoolAnswer_Member
	lots    []*lot
	byKey   map[string]*lot
	// A recall takes so long, and each call a tenth of a second.
	recall      time.Duration
	failingOver bool
	mostOpen    int
}

type lot struct {
	keys               []string
	cell               group.ID
	owner, from, moves int
	arrivesAt          time.Time
}

func (f *fleet) join(site string, capacity uint32, prefixes ...string) int {
	id := len(f.members)
	f.members = append(f.members, &wire.PoolAnswer_Member{
		Session: uint64(id), Name: fmt.Sprintf("c%02d", id), Site: site, BaseSite: site, Capacity: capacity, Prefixes: prefixes,
	})
	return id
}

func (f *fleet) give(owner, lots, size int) {
	for range lots {
		l := &lot{cell: group.ID(len(f.lots) % testCells), owner: owner}
		for i := range size {
			l.keys = append(l.keys, fmt.Sprint("h/", len(f.lots), "-", i))
		}
		if f.lots = append(f.lots, l); f.byKey == nil {
			f.byKey = map[string]*lot{}
		}
		f.byKey[l.keys[0]] = l
	}
}

func (f *fleet) enter() (leave func()) {
	time.Sleep(100 * time.Millisecond)
	f.mu.Lock()
	return f.mu.Unlock
}

func (f *fleet) CountPool(_ context.Context, cells []group.ID, _ string) (census route.PoolCensus) {
	defer f.enter()()
	for range cells {
		answer := &wire.PoolAnswer{Busy: f.failingOver, FailingOver: f.failingOver}
		for _, m := range f.members {
			answer.Members = append(answer.Members, &wire.PoolAnswer_Member{
				Session: m.Session, Name: m.Name, Site: m.Site, BaseSite: m.BaseSite, Capacity: m.Capacity, Prefixes: m.Prefixes, Unfit: m.Unfit,
			})
		}
		census.Answers = append(census.Answers, answer)
	}
	open := 0
	for _, l := range f.lots {
		members, size := census.Answers[l.cell].Members, uint32(len(l.keys))
		if members[l.owner].Held += size; time.Now().Before(l.arrivesAt) {
			members[l.owner].Arriving += size
			members[l.from].Leaving += size
			open += len(l.keys)
		}
	}
	f.mostOpen = max(f.mostOpen, open)
	return census
}

func (f *fleet) AskPool(_ context.Context, cell group.ID, query *wire.PoolQuery) *wire.Answer {
	defer f.enter()()
	answer := &wire.PoolAnswer{Busy: f.failingOver, FailingOver: f.failingOver}
	for _, source := range query.Sources {
		page, left := &wire.PoolAnswer_Page{}, int(source.Records)
		for i := source.After; i < uint64(len(f.lots)) && page.Next == nil; i++ {
			if l := f.lots[i]; left <= 0 {
				page.Next = new(i)
			} else if l.cell == cell && l.owner == int(source.Session) && !time.Now().Before(l.arrivesAt) {
				page.Lots, left = append(page.Lots, &wire.PoolAnswer_Lot{Keys: l.keys, Position: i + 1}), left-len(l.keys)
			}
		}
		answer.Pages = append(answer.Pages, page)
	}
	return &wire.Answer{Pool: answer}
}

func (f *fleet) Do(_ context.Context, _ group.ID, operation *wire.Operation) (*wire.Result, error) {
	defer f.enter()()
	result := &wire.Result{}
	for _, move := range operation.GetRebalance().Moves {
		l := f.byKey[move.Key]
		l.from, l.owner, l.moves, l.arrivesAt = l.owner, int(move.To), l.moves+1, time.Now().Add(f.recall)
		result.Count += uint64(len(l.keys))
	}
	return result, nil
}

func (f *fleet) run(ctx context.Context, request *kestrelv1.RebalanceRequest) (last *kestrelv1.RebalanceProgress, err error) {
	config := Config{
		Cells: f, RegionOf: func(site string) string { return site },
		List: func(context.Context) ([]group.ID, error) { return []group.ID{0, 1, 2}, nil },
	}
	err = Run(ctx, config, request, func(progress *kestrelv1.RebalanceProgress) error {
		last = progress
		return nil
	})
	return last, err
}

// even runs to the end, checks what every run promises, and returns what each member holds.
func (f *fleet) even(t *testing.T, request *kestrelv1.RebalanceRequest) (held []int, last *kestrelv1.RebalanceProgress) {
	t.Helper()
	for _, l := range f.lots {
		l.moves = 0
	}
	last, err := f.run(t.Context(), request)
	require.NoError(t, err)
	require.True(t, last.Done)
	held, moved := make([]int, len(f.members)), 0
	for _, l := range f.lots {
		require.LessOrEqual(t, l.moves, 1)
		require.False(t, time.Now().Before(l.arrivesAt), "the run has ended before its moves")
		held[l.owner], moved = held[l.owner]+len(l.keys), moved+l.moves*len(l.keys)
	}
	require.EqualValues(t, moved, last.Moved)
	return held, last
}

func play(t *testing.T, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) { test(t, &fleet{recall: 300 * time.Millisecond}) })
}

func TestEachRegionIsEvenedOutByCapacityWithTheFewestMoves(t *testing.T) {
	play(t, func(t *testing.T, f *fleet) {
		f.give(f.join("east", 100), 900, 1)
		f.join("east", 200)
		f.give(f.join("west", 100), 300, 1)
		f.join("west", 100)
		f.give(f.join("west", 0), 50, 1)

		held, last := f.even(t, &kestrelv1.RebalanceRequest{DryRun: true})
		require.Equal(t, []int{900, 0, 300, 0, 50}, held)
		require.EqualValues(t, 750, last.Remaining)
		held, _ = f.even(t, &kestrelv1.RebalanceRequest{Region: "west"})
		require.Equal(t, []int{900, 0, 150, 150, 50}, held)
		held, last = f.even(t, &kestrelv1.RebalanceRequest{})
		require.Equal(t, []int{300, 600, 150, 150, 50}, held)
		require.Contains(t, last.Detail, "is even: 600 records moved (left out: 1 controller ")
		held, last = f.even(t, &kestrelv1.RebalanceRequest{AcrossRegions: true})
		require.Equal(t, []int{240, 480, 240, 240, 50}, held)
		require.EqualValues(t, 180, last.Moved)
		_, last = f.even(t, &kestrelv1.RebalanceRequest{AcrossRegions: true})
		require.Zero(t, last.Moved)

		_, err := f.run(t.Context(), &kestrelv1.RebalanceRequest{Region: "north"})
		require.ErrorAs(t, err, new(NoMembersError))
	})
}

func TestThoseThatMayHoldTheKeysAreEvenedOutBesideOneThatMayNot(t *testing.T) {
	play(t, func(t *testing.T, f *fleet) {
		f.give(f.join("east", 100), 900, 1)
		f.join("east", 100)
		f.join("east", 100, "other/")
		held, last := f.even(t, &kestrelv1.RebalanceRequest{})
		require.Equal(t, []int{450, 450, 0}, held)
		require.False(t, last.Even)
	})
}

func TestRandomPoolsEndEvenOrWithNoMoveThatHelps(t *testing.T) {
	for seed := range uint64(200) {
		play(t, func(t *testing.T, f *fleet) {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2 + random.IntN(8) {
				owner := f.join("east", uint32(100*(1+random.IntN(4))))
				for range random.IntN(3) {
					f.give(owner, random.IntN(100), []int{1, 1, 3, 40}[random.IntN(4)])
				}
			}
			held, last := f.even(t, &kestrelv1.RebalanceRequest{})
			for _, l := range f.lots {
				for to := range f.members {
					size := float64(len(l.keys))
					after := (float64(held[to]) + size/2) / float64(f.members[to].Capacity)
					helps := (float64(held[l.owner])-size/2)/float64(f.members[l.owner].Capacity) > after
					require.True(t, last.Even || l.moves > 0 || !helps, "seed %d: %v", seed, held)
				}
			}
		})
	}
}

func TestARunWaitsForAFailoverAndForASilentMemberAndCanBeStopped(t *testing.T) {
	play(t, func(t *testing.T, f *fleet) {
		f.give(f.join("east", 100), 100, 1)
		f.join("east", 100)
		f.members[f.join("east", 100)].Unfit = true
		for _, reason := range []string{"a failover comes first", "no cell hears c02@east"} {
			f.failingOver = reason == "a failover comes first"
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			last, err := f.run(ctx, &kestrelv1.RebalanceRequest{})
			cancel()
			require.ErrorIs(t, err, route.ErrUnknown)
			require.Contains(t, last.Detail, reason)
			require.False(t, slices.ContainsFunc(f.lots, func(l *lot) bool { return l.moves > 0 }))
		}
		held, _ := f.even(t, &kestrelv1.RebalanceRequest{})
		require.Equal(t, []int{50, 50, 0}, held)
	})
}

func TestAFailoverThatBeginsAfterTheCensusStopsTheStep(t *testing.T) {
	play(t, func(t *testing.T, f *fleet) {
		f.give(f.join("east", 100), 100, 1)
		f.join("east", 100)
		time.AfterFunc(50*time.Millisecond, func() {
			defer f.enter()()
			f.failingOver = true
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := f.run(ctx, &kestrelv1.RebalanceRequest{})
		require.ErrorIs(t, err, route.ErrUnknown)
		require.False(t, slices.ContainsFunc(f.lots, func(l *lot) bool { return l.moves > 0 }))
	})
}

func TestPromptControllersAreAskedForManyRecordsAtOnceAndSlowOnesForFew(t *testing.T) {
	for recall, most := range map[time.Duration]int{300 * time.Millisecond: 16384, 3 * time.Second: 128} {
		play(t, func(t *testing.T, f *fleet) {
			f.recall = recall
			f.give(f.join("east", 100), 8*most, 1)
			f.join("east", 100)
			f.even(t, &kestrelv1.RebalanceRequest{})
			require.Equal(t, most, f.mostOpen)
		})
	}
}

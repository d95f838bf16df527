package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func (c *testCell) aliasStep(step *wire.AliasStep) *wire.Pointed {
	steps := &wire.AliasSteps{Home: "h", Steps: []*wire.AliasStep{step}}
	return c.ok(&wire.Operation{Kind: &wire.Operation_AliasSteps{AliasSteps: steps}}).Pointed[0]
}

func pick(target string, ticket uint64, pool *wire.Numbers, start uint64) *wire.AliasStep {
	return &wire.AliasStep{Kind: wire.AliasStep_PICK, Pointer: &wire.Pointer{Target: target, Ticket: ticket}, Numbers: pool, Start: start}
}

// aliasWorld has records in one cell and their pointers in another. Nodes take the protocol's steps in any order, late, twice or never.
type aliasWorld struct {
	random            *rand.Rand
	records, pointers *testCell
	epochs            map[**testCell]uint64
	// due has the steps that are on their way. Each may add the next.
	due []func()
	// skipsVoids plants a bug: a pointer is taken for dead because its target does not list it.
	skipsVoids          bool
	added, stale, freed int
}

var (
	worldKeys    = []string{"h/a", "h/b", "h/c"}
	worldAliases = []string{"h/guti", "h/ip/0", "h/ip/1"}
	worldPool    = &wire.Numbers{Prefix: "h/ip/", First: 0, Last: 1}
)

func oneOf[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (w *aliasWorld) later(step func()) { w.due = append(w.due, step) }

// commit sends the write of a node that has claimed, under the fence that the record had when it began.
func (w *aliasWorld) commit(key string, fence uint64, change *wire.AliasChange) {
	w.later(func() {
		operation := write(&wire.Mutation{Key: key, Fence: fence, Aliases: change})
		if fence == 0 {
			operation = acquire(1, key)
			operation.GetAcquire().Create = []*wire.Mutation{{Key: key, Aliases: change}}
		}
		r := w.records.records.find(key)
		deposed := r != nil && uint64(r.fence) != fence
		switch code := w.records.do(operation).Code; code {
		case wire.Code_OK:
			require.False(w.records.t, deposed)
			w.added++
		case wire.Code_STALE_TICKET:
			w.stale++
		}
	})
}

func (w *aliasWorld) void(pointer *wire.Pointer, then func()) {
	w.later(func() {
		asked := &wire.Pointer{Alias: pointer.Alias, Target: pointer.Target, Ticket: pointer.Ticket}
		if w.skipsVoids {
			asked.Ticket = 0
		}
		if w.records.aliasStep(&wire.AliasStep{Kind: wire.AliasStep_VOID, Pointer: asked}).Code == 0 {
			then()
		}
	})
}

func (w *aliasWorld) claim(wanted, dead *wire.Pointer, then func()) {
	w.later(func() {
		if outcome := w.pointers.aliasStep(&wire.AliasStep{Pointer: wanted, Dead: dead}); outcome.Code == 0 {
			then()
		} else {
			w.void(outcome.Pointer, func() { w.claim(wanted, outcome.Pointer, then) })
		}
	})
}

func (w *aliasWorld) sweep(pointer *wire.Pointer) {
	w.void(pointer, func() {
		w.later(func() {
			if w.pointers.aliasStep(&wire.AliasStep{Kind: wire.AliasStep_DELETE, Pointer: pointer}).Code == 0 {
				w.freed++
			}
		})
	})
}

func (w *aliasWorld) step(now int) {
	key, alias, fence := oneOf(w.random, worldKeys), oneOf(w.random, worldAliases), uint64(0)
	if r := w.records.records.find(key); r != nil {
		fence = uint64(r.fence)
	}
	// The nodes' dates differ.
	ticket := uint64(1 + now + w.random.IntN(30))
	switch choice := w.random.IntN(40); {
	case choice < 3:
		w.claim(&wire.Pointer{Alias: alias, Target: key, Ticket: ticket}, nil, func() {
			w.commit(key, fence, &wire.AliasChange{Add: []string{alias}, Ticket: ticket})
		})
	case choice < 5:
		if picked := w.pointers.aliasStep(pick(key, ticket, worldPool, w.random.Uint64N(2))); picked.Code == 0 {
			w.commit(key, fence, &wire.AliasChange{Take: []*wire.AliasChange_Take{{Numbers: worldPool, Alias: picked.Pointer.Alias}}, Ticket: ticket})
		}
	case choice < 8:
		w.records.do(write(&wire.Mutation{Key: key, Fence: fence, Aliases: &wire.AliasChange{Remove: []string{alias}}}))
	case choice < 9:
		w.records.do(write(&wire.Mutation{Key: key, Fence: fence, Delete: true}))
	case choice < 10 && fence != 0:
		w.records.ok(release(1, &wire.Release{Key: key, Fence: fence}))
		w.records.take(1, key)
	case choice < 12:
		for _, pointer := range w.pointers.queryAliases(&wire.AliasQuery{Keys: []string{alias}}).Pointers {
			w.sweep(pointer)
		}
	case choice < 13:
		oneOf(w.random, []*testCell{w.records, w.pointers}).restart()
	case choice < 14:
		cell, next := oneOf(w.random, []**testCell{&w.records, &w.pointers}), emptyCell(w.records.t)
		w.epochs[cell]++
		(*cell).moveTo(next, w.epochs[cell])
		*cell = next
	case len(w.due) > 0:
		i := w.random.IntN(len(w.due))
		step := w.due[i]
		if w.random.IntN(10) > 0 {
			w.due = slices.Delete(w.due, i, i+1)
		}
		if w.random.IntN(10) > 0 {
			step()
		}
	}
}

// broken names an alias that a record lists though its pointer does not name that record.
func (w *aliasWorld) broken() string {
	for _, listed := range w.records.queryAliases(&wire.AliasQuery{Limit: 100}).Listed {
		if r := w.pointers.records.find(listed.Alias); r == nil || string(w.pointers.value(r)) != listed.Target {
			return fmt.Sprintf("%s lists %s", listed.Target, listed.Alias)
		}
	}
	return ""
}

func playAliases(t *testing.T, seed uint64, skipsVoids bool) (w *aliasWorld, broken string) {
	w = &aliasWorld{random: rand.New(rand.NewPCG(seed, 0)), records: newCell(t), pointers: newCell(t), epochs: map[**testCell]uint64{}, skipsVoids: skipsVoids}
	for now := 0; now < 1000 && broken == ""; now++ {
		w.step(now)
		broken = w.broken()
	}
	return w, broken
}

func TestARecordListsAnAliasOnlyWhileItsPointerNamesIt(t *testing.T) {
	added, stale, freed, caught := 0, 0, 0, 0
	for seed := range uint64(40) {
		w, broken := playAliases(t, seed, false)
		require.Empty(t, broken, "seed %d", seed)
		added, stale, freed = added+w.added, stale+w.stale, freed+w.freed
		if _, broken := playAliases(t, seed, true); broken != "" {
			caught++
		}
	}
	t.Logf("%d writes added aliases, %d were turned back, %d pointers were freed, and %d seeds caught the planted bug", added, stale, freed, caught)
	require.Greater(t, min(added, stale, freed), 100)
	require.Greater(t, caught, 20)
}

func TestAPickIsTheFirstFreeNumberFromItsStart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, taken := newCell(t), map[uint64]bool{}
		pool := &wire.Numbers{Prefix: "h/ip/", First: rapid.Uint64Range(0, 2).Draw(t, "first"), Last: 11}
		c.createAll(1, "", "an ordinary record", "h/ip/5")
		for _, other := range []string{"h/ip/03", "h/ip/12", "h/ipv6/4", "h/ip/+4"} {
			require.Zero(t, c.aliasStep(&wire.AliasStep{Pointer: &wire.Pointer{Alias: other, Target: "h/a"}}).Code)
		}
		t.Repeat(map[string]func(*rapid.T){
			"restart": func(*rapid.T) { c.restart() },
			"free": func(t *rapid.T) {
				number := rapid.Uint64Range(0, pool.Last).Draw(t, "number")
				c.aliasStep(&wire.AliasStep{Kind: wire.AliasStep_DELETE, Pointer: &wire.Pointer{Alias: limits.NumberAlias(pool.Prefix, number), Target: "h/a", Ticket: 1}})
				delete(taken, number)
			},
			"pick": func(t *rapid.T) {
				start, size := rapid.Uint64Range(pool.First, pool.Last).Draw(t, "start"), pool.Last-pool.First+1
				outcome := c.aliasStep(pick("h/a", 1, pool, start))
				for i := range size {
					if number := pool.First + (start-pool.First+i)%size; !taken[number] && number != 5 {
						require.Equal(t, limits.NumberAlias(pool.Prefix, number), outcome.Pointer.GetAlias())
						taken[number] = true
						return
					}
				}
				require.EqualValues(t, wire.Code_NO_NUMBER, outcome.Code)
			},
		})
	})
}

func TestAliasesComeWithGrantsAndPastChanges(t *testing.T) {
	c := newCell(t)
	c.ok(&wire.Operation{Kind: &wire.Operation_Follow{Follow: "h"}})
	fence, aliases := c.take(1, "h/a"), []string{"h/guti", "h/imei"}
	c.aliasStep(&wire.AliasStep{Pointer: &wire.Pointer{Alias: "h/guti", Target: "h/a", Ticket: 1}})
	result := c.ok(write(&wire.Mutation{Key: "h/a", Fence: fence, Aliases: &wire.AliasChange{Add: []string{"h/imei", "h/guti", "h/imei"}, Ticket: 1}}))
	require.Equal(t, aliases, result.AliasLists[0].Aliases)
	require.Empty(t, c.ok(write(&wire.Mutation{Key: "h/a", Fence: fence})).AliasLists)
	c.expect(wire.Code_INVALID, acquire(2, "h/guti"))
	c.ok(release(1, &wire.Release{Key: "h/a", Fence: fence}))
	require.Equal(t, aliases, c.ok(acquire(2, "h/a")).Grant.Aliases)

	query := &wire.WatchQuery{Prefix: "h/", Whole: true}
	changes, _ := c.watch(query, 0)
	require.True(t, changes.Events[1].Record.IsAlias)
	require.Equal(t, aliases, changes.Events[3].Record.Aliases, "a plain put keeps them")
	blocks, _ := c.TakeChanges()
	for block := range blocks {
		saved, err := ReadBlock(block, query, 0)
		require.NoError(t, err)
		require.Equal(t, wire.Encode(changes), wire.Encode(saved))
	}

	c.ok(acquire(2, "h/other"))
	c.expect(wire.Code_QUEUED, acquire(1, "h/a"))
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: c.read("h/a").Fence, Delete: true}))
	require.Empty(t, c.read("h/a").Aliases, "a waiter gets the record afresh")
	require.Len(t, c.queryAliases(&wire.AliasQuery{}).Dropped, 2)
}

// BenchmarkPick takes a number and frees one, in a pool of a million that is so full.
func BenchmarkPick(b *testing.B) {
	for _, free := range []int{500_000, 100_000, 1} {
		b.Run(fmt.Sprint(free, "-free"), func(b *testing.B) {
			c, pool := newCell(b), &wire.Numbers{Prefix: "h/ip/", Last: 999_999}
			take := func() *wire.Pointer {
				return c.pickNumber(c.homes["h"], pick("h/a", 1, pool, rand.Uint64N(pool.Last))).Pointer
			}
			for range int(pool.Last) + 1 - free {
				take()
				c.records.share()
			}
			for b.Loop() {
				c.deletePointer(take())
				c.records.share()
			}
		})
	}
}

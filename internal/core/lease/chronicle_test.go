package lease

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// keepingCell is a replica with what its site has kept.
type keepingCell struct {
	*testCell
	blocks []replica.ChangeBlock
	// finish ends the checkpoint that is being written.
	finish func()
}

func (c *keepingCell) beginCheckpoint() {
	c.finishCheckpoint()
	if blocks, saved := c.TakeChanges(); blocks != nil {
		c.finish = func() {
			for block := range blocks {
				block.Data = bytes.Clone(block.Data)
				c.blocks = append(c.blocks, block)
			}
			saved()
		}
	}
}

func (c *keepingCell) finishCheckpoint() {
	if c.finish != nil {
		c.finish()
		c.finish = nil
	}
}

func (c *keepingCell) past(query *wire.WatchQuery, maxBytes int) *wire.Answer {
	for _, block := range c.blocks {
		if block.After <= query.After && query.After < block.Last {
			answer, err := ReadBlock(block, query, maxBytes)
			require.NoError(c.t, err)
			return answer
		}
	}
	return c.Past(query, maxBytes)
}

func TestAFollowedHomesPastComesInWholeBatchesThroughMovesAndRestarts(t *testing.T) {
	all := []string{"h/a1", "h/a2", "h/a3", "h/b1", "h/b2"}
	describe := func(key string, value []byte) string { return fmt.Sprintf("%s=%d*%.1q", key, len(value), value) }
	rapid.Check(t, func(t *rapid.T) {
		cells := map[uint64]*keepingCell{1: {testCell: newCell(t)}, 2: {testCell: emptyCell(t)}, 3: {testCell: emptyCell(t)}}
		for id, cell := range cells {
			cell.Cell = id
		}
		c, epoch := cells[1], uint64(0)
		for _, key := range all {
			c.take(1, key)
		}
		// Each of the batches comes after the revision at the same place.
		revisions := []uint64{c.ok(&wire.Operation{Kind: &wire.Operation_Follow{Follow: "h"}}).Count}
		var batches [][]*wire.Mutation
		anyCell := func() *keepingCell { return cells[rapid.Uint64Range(1, 3).Draw(t, "cell")] }
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				var batch []*wire.Mutation
				for _, key := range rapid.SliceOfNDistinct(rapid.SampledFrom(all), 1, 4, rapid.ID).Draw(t, "keys") {
					size := rapid.SampledFrom([]int{0, 10, 1000, blockBytes / 2}).Draw(t, "size")
					batch = append(batch, &wire.Mutation{Key: key, Fence: c.read(key).Fence, Value: bytes.Repeat([]byte{byte(len(batches))}, size)})
				}
				c.ok(write(batch...))
				batches, revisions = append(batches, batch), append(revisions, revisions[len(batches)]+uint64(len(batch)))
			},
			"begin a checkpoint":  func(*rapid.T) { anyCell().beginCheckpoint() },
			"finish a checkpoint": func(*rapid.T) { anyCell().finishCheckpoint() },
			"run short of memory": func(*rapid.T) { c.Confine(replica.Allowance{}) },
			"restart": func(*rapid.T) {
				cell := anyCell()
				id := cell.Cell
				cell.beginCheckpoint()
				cell.finishCheckpoint()
				require.Zero(t, cell.Use().Past)
				cell.restart()
				cell.Cell = id
			},
			"move": func(*rapid.T) {
				if target := anyCell(); target != c {
					epoch++
					c.ok(moveStep(wire.MoveStep_FREEZE, epoch, nil))
					exported, _ := c.ask(&wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: "h"}}})
					target.ok(moveStep(wire.MoveStep_INSTALL, epoch, exported.Page))
					c.ok(moveStep(wire.MoveStep_FINISH, epoch, nil))
					c = target
				}
			},
			"": func(t *rapid.T) {
				first := rapid.IntRange(0, len(batches)).Draw(t, "first")
				query := &wire.WatchQuery{Prefix: rapid.SampledFrom([]string{"h/", "h/a"}).Draw(t, "prefix"), After: revisions[first], Whole: true}
				var want, got [][]string
				for _, batch := range batches[first:] {
					var under []string
					for _, m := range batch {
						if strings.HasPrefix(m.Key, query.Prefix) {
							under = append(under, describe(m.Key, m.Value))
						}
					}
					if under != nil {
						want = append(want, under)
					}
				}
				room := rapid.SampledFrom([]int{1, 2000, pageBytes}).Draw(t, "room")
				for needs := 0; query.After < revisions[len(batches)]; {
					answer := c.past(query, max(room, needs))
					if answer.EarlierCell != 0 {
						answer = cells[answer.EarlierCell].past(query, max(room, needs))
					}
					require.Equal(t, wire.Code_OK, answer.Code)
					for i, e := range answer.Events {
						if i == 0 || !e.Joined {
							got = append(got, nil)
						}
						got[len(got)-1] = append(got[len(got)-1], describe(e.Record.Key, e.Record.Value))
					}
					query.After, needs = answer.Position, int(answer.NeedsBytes)
				}
				require.Equal(t, want, got)
			},
		})
	})
}

func TestOnlyAFollowedHomeCostsHistory(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/a")
	c.VoterLeft("early")
	blocks, _ := c.TakeChanges()
	require.Nil(t, blocks)

	c.ok(&wire.Operation{Kind: &wire.Operation_Follow{Follow: "h"}})
	for _, site := range []string{"a", "b", "a"} {
		c.VoterLeft(site)
	}
	c.restart()
	answer := c.Past(&wire.WatchQuery{Prefix: "h/"}, 0)
	require.Equal(t, wire.Code_COMPACTED, answer.Code)
	require.Equal(t, []string{"b", "a"}, answer.FormerVoters)
}

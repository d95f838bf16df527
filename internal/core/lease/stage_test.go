package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

func (c *testCell) exportHome(query *wire.ExportQuery) *wire.ExportPage {
	query.Home = "h"
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Export{Export: query}})
	return answer.Page
}

// stagePage is the whole home as a stage, with the stamps of its records.
func (c *testCell) stagePage(number uint64) (page *wire.ExportPage, stamps []uint64) {
	page = c.exportHome(&wire.ExportQuery{})
	page.Stage = number
	for _, saved := range page.Records {
		stamps = append(stamps, Stamp(saved.Key, saved.Fence, saved.Version))
	}
	return page, stamps
}

func (c *testCell) set(key, value string) {
	c.ok(write(&wire.Mutation{Key: key, Fence: c.take(1, key), Value: []byte(value)}))
}

func TestAStagedMoveBringsOnlyWhatHasChanged(t *testing.T) {
	from, to := newCell(t), emptyCell(t)
	to.ids = 1000
	for _, key := range []string{"h/deleted", "h/kept", "h/reborn", "h/written"} {
		from.set(key, "old")
	}
	ahead, stamps := from.stagePage(7)
	to.ok(moveStep(wire.MoveStep_STAGE, 0, ahead))
	to.restart()
	to.expect(wire.Code_WRONG_CELL, acquire(2, "h/kept"))

	for _, key := range []string{"h/deleted", "h/reborn"} {
		from.ok(write(&wire.Mutation{Key: key, Fence: from.read(key).Fence, Delete: true}))
	}
	from.set("h/reborn", "new")
	from.set("h/created", "new")
	from.ok(write(&wire.Mutation{Key: "h/written", Fence: from.read("h/written").Fence, Value: []byte("new")}))
	from.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	page := from.exportHome(&wire.ExportQuery{Staged: stamps})
	page.Stage = 7
	for _, saved := range page.Records {
		require.Equal(t, saved.Key == "h/kept", len(saved.Value) == 0, saved.Key)
	}
	home := to.ok(moveStep(wire.MoveStep_INSTALL, 1, page)).Home
	require.Equal(t, []uint64{4, 12, 0}, []uint64{home.Records, home.Bytes, home.Stage})

	to.expect(wire.Code_HELD, moveStep(wire.MoveStep_STAGE, 0, ahead))
	to.ok(moveStep(wire.MoveStep_UNSTAGE, 0, &wire.ExportPage{Stage: 7}))
	to.restart()
	for key, want := range map[string]string{"h/created": "new", "h/kept": "old", "h/reborn": "new", "h/written": "new"} {
		require.Equal(t, want, string(to.read(key).Value), key)
	}
}

func TestAStageThatIsDroppedLeavesNothing(t *testing.T) {
	from, to := newCell(t), emptyCell(t)
	from.set("h/1", "value")
	ahead, _ := from.stagePage(7)
	to.ok(moveStep(wire.MoveStep_STAGE, 0, ahead))
	require.EqualValues(t, 1, to.ok(moveStep(wire.MoveStep_UNSTAGE, 0, &wire.ExportPage{Stage: 8})).Home.Records, "another stage's end")
	require.Zero(t, to.ok(moveStep(wire.MoveStep_UNSTAGE, 0, &wire.ExportPage{Stage: 7})).Home.Records)
	to.restart()
	require.Empty(t, to.allRecords())
}

// Steps of two stages come late, twice or never, before and among the pages. The home goes back and forth.
func TestAHomeArrivesWholeWhateverBecomesOfItsStages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from, to := newCell(t), emptyCell(t)
		to.ids = 1_000_000
		want, keys := map[string]string{}, rapid.SampledFrom([]string{"h/a", "h/b", "h/c", "h/d", "h/e"})
		var sent []*wire.Operation
		meddle := func() {
			for range rapid.IntRange(0, min(len(sent), 2)).Draw(t, "late steps") {
				late := rapid.SampledFrom(sent).Draw(t, "step").GetMove()
				to.do(moveStep(late.Step, 0, late.Page))
			}
			if rapid.Bool().Draw(t, "restart") {
				to.restart()
			}
		}
		for epoch := uint64(1); epoch <= 3; epoch++ {
			var stamps []uint64
			for i := range rapid.IntRange(0, 12).Draw(t, "changes") {
				key := keys.Draw(t, "key")
				switch _, exists := want[key]; {
				case exists && rapid.Bool().Draw(t, "delete"):
					from.ok(write(&wire.Mutation{Key: key, Fence: from.read(key).Fence, Delete: true}))
					delete(want, key)
				case exists:
					want[key] = fmt.Sprint(epoch, i)
					from.ok(write(&wire.Mutation{Key: key, Fence: from.read(key).Fence, Value: []byte(want[key])}))
				default:
					want[key] = fmt.Sprint(epoch, i)
					from.set(key, want[key])
				}
				if number := rapid.Uint64Range(0, 2).Draw(t, "stage"); number > 0 {
					page, latest := from.stagePage(number)
					sent = append(sent, moveStep(wire.MoveStep_STAGE, 0, page), moveStep(wire.MoveStep_UNSTAGE, 0, &wire.ExportPage{Stage: number}))
					if number == 1 {
						stamps = latest
					}
					if rapid.IntRange(0, 4).Draw(t, "lost") > 0 {
						to.ok(moveStep(wire.MoveStep_STAGE, 0, page))
					}
				}
			}
			from.ok(moveStep(wire.MoveStep_FREEZE, epoch, nil))
			for after, served := "", false; !served; {
				meddle()
				page := from.exportHome(&wire.ExportQuery{After: after, Staged: stamps, PageBytes: rapid.Uint32Range(1, 200).Draw(t, "page")})
				page.Stage = 1
				result := to.do(moveStep(wire.MoveStep_INSTALL, epoch, page))
				if result.Code == wire.Code_NOT_FOUND {
					require.NotNil(t, stamps)
					stamps = nil
				}
				after, served = result.Home.Installed, result.Home.Phase == wire.HomeState_SERVING
			}
			meddle()
			from.ok(moveStep(wire.MoveStep_FINISH, epoch, nil))
			got := map[string]string{}
			for key := range to.allRecords() {
				got[key] = string(to.read(key).Value)
				require.NotEmpty(t, to.read(key).Owner)
			}
			require.Equal(t, want, got)
			from, to = to, from
		}
	})
}

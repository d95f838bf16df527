package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

const testFloor = 1000

// frozenWithPage returns a cell that has frozen "h" under epoch 1, and the only page of that move.
func frozenWithPage(t *testing.T) (*testCell, *wire.ExportPage) {
	c := newCell(t)
	c.take(1, "h/1")
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: "h"}}})
	return c, answer.Page
}

func TestABarredCellServesAHomeOnlyFromTheFloorOn(t *testing.T) {
	from, page := frozenWithPage(t)
	to := emptyCell(t)
	for _, c := range []*testCell{from, to} {
		c.ok(moveStep(wire.MoveStep_BAR, testFloor, nil))
		c.ok(moveStep(wire.MoveStep_BAR, testFloor/2, nil))
		c.restart()
	}
	from.expect(wire.Code_WRONG_CELL, moveStep(wire.MoveStep_THAW, 1, nil))
	require.EqualValues(t, 1, from.homes["h"].Records, "the frozen copy may be the last")
	to.expect(wire.Code_WRONG_CELL, moveStep(wire.MoveStep_INSTALL, 1, page))
	to.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "h"}}})
	to.expect(wire.Code_WRONG_CELL, moveStep(wire.MoveStep_RESTORE, testFloor-1, &wire.ExportPage{Source: 7}))
	to.expect(wire.Code_WRONG_CELL, acquire(2, "h/2"))

	to.ok(moveStep(wire.MoveStep_RESTORE, testFloor, &wire.ExportPage{Source: 7, Fence: testFloor}))
	to.ok(moveStep(wire.MoveStep_BAR, testFloor, nil))
	to.ok(moveStep(wire.MoveStep_INSTALL, testFloor, &wire.ExportPage{Source: 7, Restore: true}))
	late := acquire(2, "h/2")
	late.Since = to.last
	require.Greater(t, to.ok(late).Grant.Fence, uint64(testFloor))
}

func TestABarEndsAnArrivalThatIsHalfDone(t *testing.T) {
	_, page := frozenWithPage(t)
	to := emptyCell(t)
	page.Next = "h/1"
	to.ok(moveStep(wire.MoveStep_INSTALL, 1, page))
	require.Zero(t, to.ok(moveStep(wire.MoveStep_BAR, testFloor, nil)).Home.Records)
	to.expect(wire.Code_WRONG_CELL, moveStep(wire.MoveStep_INSTALL, 1, &wire.ExportPage{After: "h/1"}))
}

func TestAHomeThatIsServedThroughABarKeepsItsLeasesAndCanMove(t *testing.T) {
	from, to := newCell(t), emptyCell(t)
	to.ids = 1000
	fence := from.take(1, "h/1")
	for _, c := range []*testCell{from, to} {
		c.ok(moveStep(wire.MoveStep_BAR, testFloor, nil))
	}
	from.moveTo(to, testFloor+1)
	answer, _ := to.ask(&wire.Query{Kind: &wire.Query_Get{Get: "h/1"}})
	require.Equal(t, fence, answer.Records[0].Fence)
	require.NotEmpty(t, answer.Records[0].Owner)
}

func TestABarWithABadNameChangesNothing(t *testing.T) {
	c, step := emptyCell(t), moveStep(wire.MoveStep_BAR, testFloor, nil)
	step.GetMove().OtherHomes = []string{"g", "a/b"}
	c.expect(wire.Code_INVALID, step)
	require.Empty(t, c.homes)
}

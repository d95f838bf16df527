package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func opened(opening, renewal uint64, operation *wire.Operation) *wire.Operation {
	operation.Opening, operation.Renewal = opening, renewal
	return operation
}

func unnumbered(key string) *wire.Operation {
	operation := opened(1, 5, acquire(1, key))
	operation.GetAcquire().Unnumbered, operation.GetAcquire().Queue = true, false
	return operation
}

func TestANewOpeningWithdrawsOnlyGrantsThatMayNotHaveArrived(t *testing.T) {
	old, c := newCell(t), emptyCell(t)
	lost, answered := unnumbered("h/lost"), unnumbered("h/answered")
	written := old.all(unnumbered("h/written"), lost, answered, opened(1, 5, acquire(1, "h/numbered")))[0].Grant
	old.ok(write(&wire.Mutation{Key: written.Key, Fence: written.Fence}))
	old.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Answered{Answered: &wire.Answered{Key: "h/answered", Acquire: answered.Id}}})
	old.moveTo(c, 1)
	c.ids = old.ids
	require.Empty(t, c.ok(opened(1, 5, standBy(1, 0))).Withdrawn)

	before := c.sessions[1].Newest
	result := c.ok(opened(2, 6, standBy(1, 0)))
	require.Len(t, result.Withdrawn, 1)
	require.Equal(t, lost.Id, result.Withdrawn[0].Acquire)
	told, _ := c.streamed(1, result.Attachment, before)
	require.Len(t, told.Grants, 1)
	require.Equal(t, wire.Grant_REVOKED, told.Grants[0].Kind)
	require.Equal(t, result.Barrier, told.Position)
	require.Equal(t, "b@site", c.read("h/lost").Owner, "the caller may still believe")
	require.Equal(t, c.sessions[1].Controller.TtlMs, result.TtlMs, "for how long it may")
	c.expect(wire.Code_FENCED, write(&wire.Mutation{Key: "h/lost", Fence: c.read("h/lost").Fence}))

	c.restart()
	c.expect(wire.Code_CANCELLED, unnumbered("h/late"))
	c.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Answered{Answered: &wire.Answered{Key: "h/lost", Acquire: lost.Id}}})
	require.Len(t, c.ok(opened(3, 7, standBy(1, 0))).Withdrawn, 1, "the node that was to cancel it may die too")
	c.ok(cancel(1, "h/lost", lost.Id))
	require.Empty(t, c.read("h/lost").Owner)
	require.Empty(t, c.sessions[1].unanswered)
}

func TestAnOpeningThatBeganBeforeItsFirstRenewalStillOutdatesTheLast(t *testing.T) {
	c := newCell(t)
	c.all(opened(1, 0, standBy(1, 0)), opened(2, 0, standBy(1, 0)), opened(2, 6, standBy(1, 0)))
	c.expect(wire.Code_CANCELLED, unnumbered("h/late"))
}

package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestCancelFollowsItsHome(t *testing.T) {
	first, second := newCell(t), emptyCell(t)
	second.ids = 1000
	late := acquire(1, "h/1")
	late.Id = 500
	first.ok(cancel(1, "h/1", late.Id))
	first.restart()

	first.moveTo(second, 1)
	late.Since = second.last
	second.expect(wire.Code_CANCELLED, late)

	third := emptyCell(t)
	third.ids = 2000
	second.moveTo(third, 2)
	late.Since = third.last
	third.expect(wire.Code_CANCELLED, late)
	third.take(2, "h/1")
}

func TestThawRestartsOnlyTheTimersOfSessionsThatLeft(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/1")
	c.take(2, "h/2")
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	c.command(&wire.Command{Expire: c.expiry(2)})
	c.ok(moveStep(wire.MoveStep_THAW, 1, nil))

	stayed, _ := c.Session(1)
	require.Equal(t, 1, stayed.Held)
	require.Empty(t, c.heard.arrivals[1])
	require.Equal(t, c.last, c.heard.arrivals[2][0].Index)
}

func TestAHomeThatArrivesAdoptsKnownSessionsAndNewOnes(t *testing.T) {
	from, to := newCell(t), emptyCell(t)
	to.ids = 1000
	to.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "g"}}})
	to.take(1, "g/1")
	from.take(1, "h/1")
	from.take(2, "h/2")
	from.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	answer, _ := from.ask(&wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: "h"}}})
	to.ok(moveStep(wire.MoveStep_INSTALL, 1, answer.Page))
	for _, id := range []SessionID{1, 2} {
		require.Equal(t, to.last, to.heard.arrivals[id][0].Index)
	}

	// A voter that learns of the move from a snapshot must restart the timers too.
	to.restart()
	require.Equal(t, to.last, to.heard.loadedAt)
}

func TestOnlyARepeatThatMayAnswerAnAcquireCarriesItsValue(t *testing.T) {
	from, to := newCell(t), emptyCell(t)
	to.ids = 1000
	from.ok(standBy(1, 1))
	for _, key := range []string{"h/acquired", "h/handed", "h/written"} {
		fence := from.take(2, key)
		from.ok(write(&wire.Mutation{Key: key, Fence: fence, Value: []byte("value")}))
		how := &wire.Release{Key: key, Fence: fence}
		if key == "h/handed" {
			how.To = controller(1).Name
		}
		from.ok(release(2, how))
	}
	from.take(1, "h/acquired")
	from.ok(write(&wire.Mutation{Key: "h/written", Fence: from.take(1, "h/written"), Sequence: 1, Value: []byte("value")}))
	from.moveTo(to, 1)

	session, _ := to.Session(1)
	for brief, want := range map[bool][]string{
		false: {"h/acquired value true", "h/handed value false", "h/written value true"},
		true:  {"h/acquired value true", "h/handed  false", "h/written  false"},
	} {
		answer, _ := to.ask(&wire.Query{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: 1, Attachment: session.Attachment, BriefRepeats: brief}}})
		var got []string
		for _, grant := range answer.Grants {
			require.True(t, grant.Repeated)
			require.Equal(t, to.read(grant.Key).Fence, grant.Fence)
			got = append(got, fmt.Sprintf("%s %s %v", grant.Key, grant.Value, grant.Acquire != 0))
		}
		require.Equal(t, want, got)
	}
}

func TestExportHasTheValuesWrittenSinceTheLastCheckpoint(t *testing.T) {
	c, target := newCell(t), emptyCell(t)
	fences := map[string]uint64{}
	for _, key := range []string{"h/1", "h/2", "h/3", "h/5"} {
		fences[key] = c.take(1, key)
		c.ok(write(&wire.Mutation{Key: key, Fence: fences[key], Value: []byte("saved")}))
	}
	c.Save()
	c.ok(write(&wire.Mutation{Key: "h/3", Fence: fences["h/3"], Value: []byte("newer")}, &wire.Mutation{Key: "h/5", Fence: fences["h/5"]}))
	c.moveTo(target, 1)
	for key, want := range map[string]string{"h/1": "saved", "h/2": "saved", "h/3": "newer", "h/5": ""} {
		require.Equal(t, want, string(target.read(key).Value), key)
	}
}

func TestAHomeWhoseClosingWasCalledOffIsClosedAgain(t *testing.T) {
	c, closed := emptyCell(t), &wire.ExportPage{Source: 2}
	c.ok(moveStep(wire.MoveStep_RESTORE, 10, closed))
	c.ok(moveStep(wire.MoveStep_REFUSE, 10, nil))
	require.Equal(t, wire.HomeState_REFUSED, c.ok(moveStep(wire.MoveStep_RESTORE, 10, closed)).Home.Phase, "a late step changes nothing")
	require.True(t, c.ok(moveStep(wire.MoveStep_RESTORE, 20, closed)).Home.Restoring)
}

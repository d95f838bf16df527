package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/history"
)

func TestABystandersWriteMustBeSavedUnlessAFaultStopsIt(t *testing.T) {
	for name, test := range map[string]struct {
		fault    Fault
		outcome  history.Outcome
		due, end float64
		unserved int64
	}{
		"saved":                    {due: 11, end: 25, outcome: history.OK},
		"saved late":               {due: 11, end: 27, outcome: history.OK, unserved: 1},
		"refused beside a fault":   {due: 11, end: 12, outcome: history.Refused, fault: Fault{Silenced: []int32{2}, Excused: []int32{3}}, unserved: 1},
		"its own site is silenced": {due: 11, end: 25, outcome: history.Unknown, fault: Fault{Silenced: []int32{1}}},
		"its own site is excused":  {due: 11, end: 25, outcome: history.Unknown, fault: Fault{Excused: []int32{1}}},
		"in an outage":             {due: 11, end: 25, outcome: history.Unknown, fault: Fault{StopsWrites: true}},
		"before an outage":         {due: 5, end: 6, outcome: history.Refused, fault: Fault{StopsWrites: true}, unserved: 1},
		"after an outage":          {due: 36, end: 37, outcome: history.Refused, fault: Fault{StopsWrites: true}, unserved: 1},
	} {
		test.fault.At, test.fault.Healed = second(10), second(30)
		write := history.Op{
			Kind: history.Write, Controller: 1, Fence: 1, Sequence: 1, Value: 7, Flags: history.Steady,
			Outcome: test.outcome, Due: second(test.due), Start: second(test.due), End: second(test.end),
		}
		s := Check(Run{Stop: second(40), Faults: []Fault{test.fault}}, []history.Op{failover(0)[0], write})
		require.Equal(t, test.unserved, s.UnservedWrites, name)
	}
}

func TestARestartedControllerHasNoExcuse(t *testing.T) {
	for restarted, wrong := range map[float64]int64{1.5: 1, 3: 0} {
		run := Run{Faults: []Fault{{At: second(1), Restarted: second(restarted), Healed: second(30), Excused: []int32{1}}}}
		require.Equal(t, wrong, Check(run, failover(12)).FalseFailovers)
	}
}

func TestARecordThatWasHandedOnIsFiledUnderItsFirstOwner(t *testing.T) {
	grant := func(controller int32, at float64) history.Op {
		return history.Op{Kind: history.Grant, Outcome: history.OK, Controller: controller, Fence: uint64(controller), Start: second(at), End: second(at)}
	}
	handoff := history.Op{Kind: history.Release, Outcome: history.OK, Controller: 1, Fence: 1, Sequence: 1, Start: second(2), End: second(2.1)}
	run := Run{Stop: second(40), Faults: []Fault{{At: second(10), Healed: second(30), Silenced: []int32{1, 2}}}}
	transfers := Check(run, []history.Op{grant(1, 1), handoff, grant(2, 3), grant(3, 12)}).Transfers
	require.Len(t, transfers, 1)
	require.EqualValues(t, 1, transfers[1][3].Records)
}

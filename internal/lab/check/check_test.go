package check

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"example.com/kestrel/internal/lab/history"
)

var plantedBugs = map[string]Rule{
	"acknowledges before saving":   LostWrite,
	"forgets its fence counter":    FenceFell,
	"repeats a fence":              FenceReused,
	"has no fence check":           StaleWrite,
	"trusts higher fences":         UngrantedFence,
	"applies refused writes":       RefusedApplied,
	"applies a retry again":        WrongVersion,
	"corrupts values":              PhantomValue,
	"reads from a lagging replica": StaleRead,
	"ignores deletes":              LostWrite,
	"doubts too late":              TwoOwners,
}

func TestCorrectStorePasses(t *testing.T) {
	if s := Check(Run{}, toyHistory("", 1, 2000, 40)); s.ViolationCount() != 0 || s.FalseFailovers != 0 || s.Records != 2000 {
		t.Errorf("%d records, findings: %+v", s.Records, s.Examples)
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for bug, rule := range plantedBugs {
		if s := Check(Run{}, toyHistory(bug, 1, 20, 40)); s.Violations[rule] == 0 {
			t.Errorf("a store that %s should break %q; found %v", bug, rule, s.Violations)
		}
	}
}

type register struct{ fence, value uint64 }

// fencedRegister is the promises as a model for a search over all orders.
var fencedRegister = porcupine.NondeterministicModel{
	Init: func() []any { return []any{register{}} },
	Step: func(state, input, _ any) (next []any) {
		r, op := state.(register), input.(history.Op)
		switch {
		case op.Outcome == history.Fenced || op.Outcome == history.Refused || op.Kind == history.Release:
			return []any{r}
		case op.Kind == history.Grant && op.Fence > r.fence && op.Value == r.value:
			return []any{register{op.Fence, r.value}}
		case op.Kind == history.Read && op.Value == r.value && (op.Value == 0 || op.Fence == r.fence):
			return []any{r}
		case (op.Kind == history.Write || op.Kind == history.Delete) && op.Fence == r.fence:
			next = append(next, register{r.fence, op.Value})
		}
		if op.Outcome == history.Unknown {
			next = append(next, r)
		}
		return next
	},
}

func TestFindsWhatAnExhaustiveSearchFinds(t *testing.T) {
	illegal := 0
	for bug := range plantedBugs {
		for seed := range uint64(300) {
			ops := toyHistory(bug, seed, 1, 12)
			var calls []porcupine.Operation
			for _, op := range ops {
				if op.Outcome == history.Unknown {
					op.End = math.MaxInt64
				}
				calls = append(calls, porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(op.End)})
			}
			if porcupine.CheckOperations(fencedRegister.ToModel(), calls) {
				continue
			}
			illegal++
			if Check(Run{}, ops).ViolationCount() == 0 {
				t.Fatalf("a store that %s, seed %d: not linearizable, yet it passed", bug, seed)
			}
		}
	}
	if illegal < 500 || illegal > 2500 {
		t.Errorf("%d of the histories were illegal: the comparison says little", illegal)
	}
}

// failover is a record of controller 1 that goes to controller 2 at the given second.
func failover(granted float64) []history.Op {
	return []history.Op{
		{Kind: history.Grant, Controller: 1, Fence: 1, Start: second(1), End: second(2)},
		{Kind: history.Grant, Controller: 2, Fence: 2, Start: second(granted), End: second(granted), Flags: history.Pushed},
		{Kind: history.Write, Controller: 2, Fence: 2, Sequence: 1, Value: 7, Start: second(granted), End: second(granted + 0.5)},
		{Kind: history.Read, Controller: 2, Fence: 2, Value: 7, Start: second(50), End: second(51), Flags: history.Final},
	}
}

var dark = Run{Stop: second(40), Faults: []Fault{{At: second(10), Healed: second(30), Silenced: []int32{1}}}}

func TestOnlyRecordsThatWereAskedForHaveAWantedGap(t *testing.T) {
	asked := history.Op{
		Kind: history.Grant, Controller: 3, Due: second(11), Start: second(11), End: second(40), Outcome: history.Refused, Flags: history.Wanted,
	}
	if s := Check(dark, append(failover(12), asked)); s.WantedGap.Count() != 1 || s.WantedGap.Quantile(1) != 2500 {
		t.Errorf("%+v", s)
	}
	if s := Check(dark, failover(12)); s.WantedGap.Count() != 0 {
		t.Errorf("%+v", s)
	}
}

func TestGapsRunFromTheFault(t *testing.T) {
	s := Check(dark, failover(12))
	if s.ViolationCount() != 0 || s.FalseFailovers != 0 || s.RecordsMoved != 1 ||
		s.GrantGap.Quantile(1) != 2000 || s.WriteGap.Quantile(1) != 2500 {
		t.Errorf("%+v", s)
	}
}

func TestLivenessFindings(t *testing.T) {
	final := func(owner int32, fence, value uint64) history.Op {
		return history.Op{Kind: history.Read, Controller: owner, Fence: fence, Value: value, Start: second(50), End: second(51), Flags: history.Final}
	}
	acquire := func(outcome history.Outcome, end float64) history.Op {
		return history.Op{Kind: history.Grant, Outcome: outcome, Controller: 1, Fence: 1, Start: second(11), End: second(end)}
	}
	split := Run{Faults: []Fault{{At: second(10), Healed: second(30), NoMajority: true}}}
	for _, c := range []struct {
		rule Rule
		run  Run
		ops  []history.Op
	}{
		{SlowFailover, dark, failover(25.1)},
		{SlowFailover, dark, []history.Op{failover(0)[0], final(1, 1, 0)}},
		{NotReadBack, dark, failover(12)[:3]},
		{Orphaned, dark, append(failover(12)[:3], final(history.Nobody, 2, 7))},
		{UnknownLease, split, []history.Op{acquire(history.Unknown, 20), final(1, 1, 0)}},
		{SlowRefusal, split, []history.Op{acquire(history.Unknown, 27), final(history.Nobody, 0, 0)}},
		{NoMajority, split, []history.Op{acquire(history.OK, 12), final(1, 1, 0)}},
	} {
		if s := Check(c.run, c.ops); s.Violations[c.rule] != 1 || s.ViolationCount() != 1 {
			t.Errorf("want only %q, found %v", c.rule, s.Violations)
		}
	}
	if s := Check(dark, failover(0)[:1]); !s.WriteGap.Quantile(0.5).Infinite() {
		t.Errorf("a record that never moved has the gap %v", s.WriteGap.Spread())
	}
	for _, s := range []*Summary{Check(Run{}, failover(12)), Check(dark, failover(5)), Check(dark, failover(46))} {
		if s.FalseFailovers != 1 {
			t.Errorf("%d false failovers among %+v", s.FalseFailovers, s.Run.Faults)
		}
	}
}

func TestUnansweredDeleteExcusesOnlyARecordThatIsGone(t *testing.T) {
	for inherited, affected := range map[uint64]int64{0: 0, 5: 1} {
		ops := append(failover(26),
			history.Op{Kind: history.Write, Controller: 1, Fence: 1, Sequence: 1, Value: 5, Start: second(3), End: second(4)},
			history.Op{Kind: history.Delete, Outcome: history.Unknown, Controller: 1, Fence: 1, Sequence: 2, Start: second(11), End: second(25)})
		ops[1].Value = inherited
		if s := Check(dark, ops); s.RecordsAffected != affected || s.Violations[SlowFailover] != affected {
			t.Errorf("the heir saw %d: %d affected, %v", inherited, s.RecordsAffected, s.Violations)
		}
	}
}

func TestUnansweredDeleteDoesNotExcuseARecordThatNeverMoved(t *testing.T) {
	for _, c := range []struct {
		final history.Op
		slow  int64
	}{
		{history.Op{Controller: history.Nobody}, 0},
		{history.Op{Controller: 1, Fence: 1, Value: 5}, 1},
	} {
		c.final.Kind, c.final.Flags, c.final.Start, c.final.End = history.Read, history.Final, second(50), second(51)
		s := Check(dark, []history.Op{
			failover(0)[0], c.final,
			{Kind: history.Write, Controller: 1, Fence: 1, Sequence: 1, Value: 5, Start: second(3), End: second(4)},
			{Kind: history.Delete, Outcome: history.Unknown, Controller: 1, Fence: 1, Sequence: 2, Start: second(11), End: second(25)},
		})
		if s.Violations[SlowFailover] != c.slow {
			t.Errorf("after %v: %v", &c.final, s.Violations)
		}
	}
}

func TestUnansweredOrLateHandoffDoesNotExcuseASlowFailover(t *testing.T) {
	for _, c := range []struct {
		outcome history.Outcome
		start   float64
		slow    int64
	}{{history.OK, 9, 0}, {history.Unknown, 9, 1}, {history.OK, 25.5, 1}} {
		handoff := history.Op{Kind: history.Release, Outcome: c.outcome, Controller: 1, Fence: 1, Start: second(c.start), End: second(c.start + 0.2)}
		if s := Check(dark, append(failover(26), handoff)); s.Violations[SlowFailover] != c.slow {
			t.Errorf("after %v: %v", &handoff, s.Violations)
		}
	}
}

func TestClockErrorForgivesOnlyThatMuch(t *testing.T) {
	ops := append(failover(12), history.Op{
		Kind: history.Doubt, Controller: 1, Fence: 1, Start: second(12.05), End: second(13), Flags: history.Believed,
	})
	for clockError, want := range map[time.Duration]int64{40 * time.Millisecond: 1, 60 * time.Millisecond: 0} {
		run := dark
		run.ClockError = clockError
		if got := Check(run, ops).Violations[TwoOwners]; got != want {
			t.Errorf("clock error %v: %d overlaps, want %d", clockError, got, want)
		}
	}
}

func TestSummariesMergeThroughJSON(t *testing.T) {
	run, ops := Run{Stop: second(10)}, toyHistory("has no fence check", 1, 50, 40)
	whole, merged := Check(run, ops), Check(run, nil)
	for shard := range uint32(2) {
		text, err := json.Marshal(Check(run, slices.DeleteFunc(slices.Clone(ops), func(op history.Op) bool { return op.Record%2 == shard })))
		var part Summary
		if err != nil || json.Unmarshal(text, &part) != nil {
			t.Fatalf("%s: %v", text, err)
		}
		merged.Merge(&part)
	}
	whole.Examples, merged.Examples = nil, nil
	want, _ := json.Marshal(whole)
	if got, _ := json.Marshal(merged); string(got) != string(want) {
		t.Errorf("got %s\nwant %s", got, want)
	}
}

func BenchmarkCheck(b *testing.B) {
	ops := toyHistory("", 1, 300_000, 6)
	for b.Loop() {
		Check(Run{}, ops)
	}
	b.ReportMetric(float64(len(ops)*b.N)/b.Elapsed().Seconds(), "operations/s")
}

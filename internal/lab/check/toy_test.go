package check

import (
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/lab/history"
)

// toy is a one-record store with controllers, in which one bug can be planted.
type toy struct {
	bug    string
	random *rand.Rand
	record uint32
	now    history.Time
	ops    []history.Op

	owner                       int32
	sequence                    uint32
	fence, value, version       uint64
	oldValue, oldVersion, drawn uint64
}

// do records an operation that takes effect now and overlaps its neighbours at random.
func (s *toy) do(op history.Op) {
	s.now += 1000
	op.Record, op.Start, op.End = s.record, s.now-history.Time(s.random.IntN(2500)), s.now+history.Time(s.random.IntN(2500))
	op.Due = op.Start
	s.ops = append(s.ops, op)
}

func (s *toy) has(bug string) bool { return s.bug == bug && s.random.IntN(3) == 0 }

func (s *toy) grant() {
	if s.has("acknowledges before saving") {
		s.value, s.version = s.oldValue, s.oldVersion
	}
	s.fence += 10
	if s.fence > 20 && s.has("forgets its fence counter") {
		s.fence -= 23
	}
	if s.fence > 10 && s.has("repeats a fence") {
		s.fence -= 10
	}
	s.owner, s.sequence = s.owner+1, 0
	s.now += 3000
	s.do(history.Op{Kind: history.Grant, Controller: s.owner, Fence: s.fence, Value: s.value, Version: s.version})
	s.now += 3000
}

func (s *toy) write(fence uint64, sequence uint32, flags history.Flags) {
	s.drawn++
	op := history.Op{Kind: history.Write, Controller: s.owner, Fence: fence, Sequence: sequence, Value: s.drawn, Flags: flags}
	applies := fence == s.fence || fence < s.fence && s.has("has no fence check") || fence > s.fence && s.has("trusts higher fences")
	switch luck := s.random.IntN(6); {
	case !applies:
		op.Outcome = history.Fenced
	case luck == 0:
		op.Outcome, applies = history.Unknown, s.random.IntN(2) == 0
	case luck == 1:
		op.Outcome, applies = history.Refused, s.has("applies refused writes")
	}
	if applies {
		s.oldValue, s.oldVersion = s.value, s.version
		s.value, s.version = op.Value, s.version+1
		if s.has("applies a retry again") {
			s.version++
		}
		if s.has("corrupts values") {
			s.value += 1 << 40
		}
		op.Version = s.version
	}
	s.do(op)
}

func (s *toy) read(flags history.Flags) {
	op := history.Op{Kind: history.Read, Controller: s.owner, Fence: s.fence, Value: s.value, Version: s.version, Flags: flags}
	if s.has("reads from a lagging replica") {
		op.Value, op.Version = s.oldValue, s.oldVersion
	}
	s.do(op)
}

func (s *toy) handOver(kind history.Kind) {
	deposed := s.fence
	s.do(history.Op{Kind: kind, Controller: s.owner, Fence: s.fence, Sequence: s.sequence + 1})
	if kind == history.Delete && !s.has("ignores deletes") {
		s.value, s.version = 0, 0
	}
	s.grant()
	flags := history.Probe
	if s.has("doubts too late") {
		flags |= history.Believed
	}
	s.write(deposed, 1000, flags)
}

// toyHistory plays the same number of steps on each of some records.
func toyHistory(bug string, seed uint64, records, steps int) []history.Op {
	s := &toy{}
	for record := range uint32(records) {
		s = &toy{bug: bug, random: rand.New(rand.NewPCG(seed, uint64(record))), record: record, now: second(1), ops: s.ops}
		s.grant()
		for range steps {
			switch s.random.IntN(10) {
			case 0:
				s.handOver(history.Release)
			case 1:
				s.handOver(history.Delete)
			case 2:
				s.write(s.fence+5, 0, history.Probe)
			case 3, 4, 5:
				s.read(0)
			default:
				s.sequence++
				s.write(s.fence, s.sequence, history.Believed|history.Steady)
			}
		}
		s.read(history.Final)
	}
	return s.ops
}

func second(n float64) history.Time {
	return history.Time(0).Add(time.Duration(n * float64(time.Second)))
}

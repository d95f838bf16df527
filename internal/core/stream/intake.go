package stream

import (
	"maps"
	"time"

	"example.com/kestrel/internal/wire"
)

// maxInlets is how many streams a leader knows at once. It refuses to open more.
const maxInlets = 1 << 14

// Intake is a leader's end of the streams. It keeps each in order, and divides one budget among them.
type Intake struct {
	inlets map[uint64]*Inlet
	// hungry counts the streams that use most of their windows.
	hungry  int
	senders senders
}

// Inlet is a leader's end of one stream.
type Inlet struct {
	// term is the leader's when the stream began. The stream ends with it.
	term            uint64
	taken, answered uint64
	closed          bool
	// hungry counts the unanswered frames whose sender wanted more.
	hungry int
	usedAt time.Duration
	// firsts counts those with first writes, and firstsIn is the period in which one last came or was answered.
	firsts   int
	firstsIn int64
}

// Open reports whether the stream's frames may still be proposed in a term.
func (l *Inlet) Open(term uint64) bool { return !l.closed && l.term == term }

// Take accepts a frame if it is the next of its stream, and otherwise returns nil. A frame arrives
// at most once, so none is taken after one that was refused, here or before it got here.
func (in *Intake) Take(frame *wire.Request, term uint64, now time.Duration) *Inlet {
	l := in.inlets[frame.Id]
	if l == nil && frame.Sequence == 1 && len(in.inlets) < maxInlets {
		if l = (&Inlet{term: term}); in.inlets == nil {
			in.inlets = map[uint64]*Inlet{}
		}
		in.inlets[frame.Id] = l
	}
	if l == nil || !l.Open(term) || frame.Sequence != l.taken+1 {
		return nil
	}
	if frame.FirstBytes > 0 {
		in.senders.note(l, +1, now)
	}
	if l.taken, l.usedAt = frame.Sequence, now; frame.Hungry {
		if l.hungry++; l.hungry == 1 {
			in.hungry++
		}
	}
	return l
}

// Finish notes that a frame has been answered. Unless it applied, its stream is over.
func (in *Intake) Finish(l *Inlet, sequence uint64, hungry, applied bool) {
	if applied {
		l.answered = sequence
	} else {
		l.closed, l.taken = true, min(l.taken, sequence-1)
	}
	if hungry {
		if l.hungry--; l.hungry == 0 {
			in.hungry--
		}
	}
}

// Describe tells a stream how far it has come, and its share of a budget. Only the streams that
// want more divide the budget, so one that has been idle can at once use a whole share.
func (in *Intake) Describe(reply *wire.Reply, budget int) {
	if l := in.inlets[reply.Id]; l != nil {
		reply.Taken, reply.Answered = l.taken, l.answered
	}
	reply.Window = uint64(budget / max(in.hungry, 1))
}

// Tidy forgets the streams that their senders have surely left.
func (in *Intake) Tidy(now time.Duration) {
	maps.DeleteFunc(in.inlets, func(_ uint64, l *Inlet) bool { return now-l.usedAt > KeptFor })
}

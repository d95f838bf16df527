package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// maxRuns bounds a history. A roll of a run that has dropped out of it can only add hosts.
const maxRuns = 16

// stamp names a change to a site's roll, by the run of its node and a number that rises in that run.
type stamp struct {
	run    clock.Epoch
	number uint64
}

func decodeStamp(coded *searchwire.Stamp) stamp {
	return stamp{clock.Epoch(coded.GetRun()), coded.GetNumber()}
}

func (s stamp) encode() *searchwire.Stamp {
	return &searchwire.Stamp{Run: uint32(s.run), Number: s.number}
}

// after is false of two runs' stamps, which have no order.
func (s stamp) after(other stamp) bool { return s.run == other.run && s.number > other.number }

// history is a version vector: the last change that a roll takes in from each run, its own first.
type history []stamp

func historyOf(roll *searchwire.Roll) (h history) {
	for _, coded := range roll.GetSeen() {
		h = append(h, decodeStamp(coded))
	}
	return h
}

func (h history) encode() (coded []*searchwire.Stamp) {
	for _, seen := range h {
		coded = append(coded, seen.encode())
	}
	return coded
}

func (h history) find(run clock.Epoch) int {
	return slices.IndexFunc(h, func(s stamp) bool { return s.run == run })
}

func (h history) covers(s stamp) bool {
	i := h.find(s.run)
	return i >= 0 && !s.after(h[i])
}

// hasRead reports whether a roll takes in a change from its node's disk, which a later run reads whole.
func (h history) hasRead(s stamp) bool { return h.covers(s) || h.find(s.run) > 0 }

// merge puts the other's runs next after the own, so that those longest unmentioned drop out.
func (h history) merge(other history) history {
	merged := history{h[0]}
	for _, s := range slices.Concat(other, h[1:]) {
		if i := merged.find(s.run); i < 0 {
			merged = append(merged, s)
		} else if i > 0 && s.after(merged[i]) {
			merged[i] = s
		}
	}
	return merged[:min(len(merged), maxRuns)]
}

// TakesIn reports whether a saved roll makes a change needless.
func TakesIn(roll *searchwire.Roll, change *searchwire.Change) bool {
	return historyOf(roll).hasRead(decodeStamp(change.Stamp))
}

package host

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// disks has a letter for each kind of voter. No two can be shown to be alien, as after checkpoints.
var disks = map[byte]struct{ term, index, birthmark, state uint64 }{
	'T': {2, 20, 1, 0},  // True and current.
	'L': {2, 10, 1, 0},  // A true laggard.
	'O': {2, 8, 2, 0},   // True, and so old that it has nothing in common with the current ones.
	'I': {2, 2, 0, 7},   // True, and from before the first write.
	'F': {2, 900, 3, 0}, // Foreign and far ahead.
	'S': {2, 20, 3, 0},  // Foreign, with the very positions of a true log.
	'f': {2, 5, 3, 0},   // Foreign and behind.
	'i': {9, 9, 0, 7},   // Foreign and idle, after many elections.
	'E': {},
}

// settle lets the voters compare their logs until nothing changes. It returns what is left of the disks, and those admitted.
func settle(start string, vouched func(kind byte) bool) (left, admitted string) {
	state, borneOut := []byte(start), make([]bool, len(start))
	heartbeat := func(i int) *wire.Heartbeat {
		d := disks[state[i]]
		if d.index == 0 {
			return &wire.Heartbeat{}
		}
		p := &wire.Pedigree{Birthmarks: []uint64{d.birthmark}, ContentTerm: d.term, ContentIndex: d.index}
		if d.state != 0 {
			p = &wire.Pedigree{StateSum: d.state, ContentTerm: 1, ContentIndex: 1}
		}
		return &wire.Heartbeat{
			HasState: true, Unconfirmed: true, LastTerm: d.term, LastIndex: d.index,
			History: &wire.History{CommitTerm: d.term, CommitIndex: d.index, BorneOut: borneOut[i], Pedigree: p},
		}
	}
	for range len(start) {
		admitted = ""
		for i, kind := range state {
			c := comparison{voters: len(state), own: heartbeat(i), vouched: vouched(kind), alien: func(*wire.Heartbeat) bool { return false }}
			for j := range state {
				if j != i {
					c.others = append(c.others, heartbeat(j))
				}
			}
			switch borneOut[i] = c.borneOut(); {
			case kind == 'E':
			case c.admitted():
				admitted += string(kind)
			case c.needless():
				state[i] = 'E'
			}
		}
	}
	return string(state), admitted
}

func TestNoForeignDiskOutlastsTheLaggards(t *testing.T) {
	for start, want := range map[string]struct{ left, admitted string }{
		"FTTLL": {"FTTLL", "TTLL"},
		"FFTLL": {"FFTLL", "TLL"},
		"FFTTO": {"FFTTO", ""},
		"FTTTO": {"FTTTO", "TTT"},
		"FTTL":  {"FTTL", "TTL"},
		"fTTOO": {"fTTOO", ""},
		"fTTTO": {"ETTTE", "TTT"},
		"STTTT": {"ETTTT", "TTTT"},
		"FTO":   {"FTO", ""},
		"TTTLL": {"TTTLL", "TTTLL"},
		"TTTOO": {"TTTEE", "TTT"},
		"TOOOO": {"TOOOO", "OOOO"},
		"EETTO": {"EETTO", "TTO"},
		"iTTII": {"iTTII", ""},
		"iIIII": {"iIIII", "iIIII"},
	} {
		left, admitted := settle(start, func(byte) bool { return false })
		require.Equal(t, want.left, left, start)
		require.Equal(t, want.admitted, admitted, start)
	}
}

// It tries every group of five with at most two disks that are foreign or empty, with and without an operator's word for the current ones.
func TestOnlyTrueDisksAreAdmittedAndNoWriteLosesItsLastCopies(t *testing.T) {
	const kinds = "TLOIFSfiE"
	var try func(start string)
	try = func(start string) {
		if len(start) < 5 {
			for _, kind := range kinds {
				try(start + string(kind))
			}
			return
		}
		faulty := 0
		for _, kind := range "FSfiE" {
			faulty += strings.Count(start, string(kind))
		}
		if faulty > 2 || !strings.Contains(start, "T") {
			return
		}
		for _, vouch := range []bool{false, true} {
			left, admitted := settle(start, func(kind byte) bool { return vouch && kind == 'T' })
			require.NotRegexp(t, "[FSfi]", admitted, start)
			require.Equal(t, strings.Count(start, "T"), strings.Count(left, "T"), start)
		}
	}
	try("")
}

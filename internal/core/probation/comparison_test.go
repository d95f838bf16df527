package probation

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
	sites := strings.Split("abcde"[:len(start)], "")
	heartbeat := func(i int) *wire.Heartbeat {
		d := disks[state[i]]
		if d.index == 0 {
			return &wire.Heartbeat{History: &wire.History{Callers: sites}}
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
			heard := map[string]*wire.Heartbeat{}
			for j, site := range sites {
				if j != i {
					heard[site] = heartbeat(j)
				}
			}
			c := compare(heartbeat(i), sites, heard, 0)
			c.vouched, c.alien = vouched(kind), func(*wire.Heartbeat) bool { return false }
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

func TestAForeignLogIsNotJudgedByItsOwnVoters(t *testing.T) {
	disk := func(birthmark uint64) *wire.Heartbeat {
		return &wire.Heartbeat{HasState: true, NamesYou: true, Unconfirmed: true, History: &wire.History{Pedigree: &wire.Pedigree{Birthmarks: []uint64{birthmark}}}}
	}
	empty := func(callers ...string) *wire.Heartbeat {
		return &wire.Heartbeat{History: &wire.History{Callers: callers}}
	}
	type heard = map[string]*wire.Heartbeat
	for name, test := range map[string]struct {
		voters   string
		heard    heard
		least    int
		admitted bool
	}{
		"the only voter of a small fleet":  {"a", nil, 1, true},
		"the only voter of a larger one":   {"a", nil, 3, false},
		"two of three, in a group of five": {"abc", heard{"b": disk(1), "c": disk(2), "d": disk(2), "e": disk(2)}, 3, false},
		"beside bystanders":                {"abcde", heard{"b": disk(2), "c": disk(2), "d": empty("a"), "e": empty("a")}, 5, false},
		"beside empty voters":              {"abcde", heard{"b": disk(2), "c": disk(2), "d": empty("a", "b", "c"), "e": empty("a", "b", "c")}, 5, true},
	} {
		c := compare(disk(1), strings.Split(test.voters, ""), test.heard, test.least)
		c.alien = func(*wire.Heartbeat) bool { return false }
		require.Equal(t, test.admitted, c.admitted(), name)
	}
}

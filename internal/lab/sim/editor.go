package sim

import (
	"bytes"
	"fmt"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/wire"
)

// In some runs the two groups are directories, and editors take the place of controllers. The faults,
// the changes of voters and the ledger's checks are the same.

// atlas is the model of one directory: its version, and the epoch of each home.
type atlas struct {
	epochs map[string]uint64
	// maps holds the encoded map of each version, from 1 on.
	maps [][]byte
}

func (a *atlas) version() uint64 { return uint64(len(a.maps) - 1) }

func firstMap(cell int) *wire.Map { return &wire.Map{Group: uint64(cellID(cell)), Version: 1} }

func newAtlas(cell int) *atlas {
	return &atlas{epochs: map[string]uint64{}, maps: [][]byte{nil, wire.Encode(firstMap(cell))}}
}

// applyEdit judges a change at the moment when the first replica applies it.
func (l *ledger) applyEdit(index uint64, encoded []byte) {
	w, a, change := l.w, l.atlas, decode[wire.Change](encoded)
	answer := l.machine.Apply(index, encoded, true)
	w.tell("directory %d #%d %v => %v", l.cell, index, change, decode[wire.ChangeResult](answer))
	w.model.noteAnswer(encoded, answer)
	home, expected := change.Homes[0], wire.ChangeResult_APPLIED
	if change.Version != a.version() {
		expected = wire.ChangeResult_STALE
	} else if home.Epoch < a.epochs[home.Name] {
		expected = wire.ChangeResult_INVALID
	}
	current, _ := l.machine.Query(nil)
	if expected == wire.ChangeResult_APPLIED {
		w.counts.Edits++
		a.epochs[home.Name], a.maps = home.Epoch, append(a.maps, current)
	}
	seen := decode[wire.Map](current)
	if code := decode[wire.ChangeResult](answer).Code; code != expected || seen.Version != a.version() || !bytes.Equal(current, a.maps[a.version()]) {
		w.fail(editsSwap, "%v was %v, not %v, and left version %d where %d was due", change, code, expected, seen.Version, a.version())
	}
	for name, epoch := range a.epochs {
		if directory.Home(seen, name).GetEpoch() != epoch {
			w.fail(editsSwap, "%v left %v, where the epochs should be %v", change, seen.Homes, a.epochs)
		}
	}
}

// editor does what stewards and map caches do: it follows both maps, and changes them.
type editor struct {
	caller
	known [cellCount]*wire.Map
	// applied counts its changes that were acknowledged.
	applied [cellCount]int
}

func (e *editor) String() string { return fmt.Sprintf("the editor at %s", e.site) }

func (w *world) addEditor(at *site) *editor {
	e := &editor{caller: w.newCaller(at)}
	w.editors = append(w.editors, e)
	for cell := range cellCount {
		e.known[cell] = firstMap(cell)
		e.follow(cell)
	}
	return e
}

// learn checks a map against the version that it claims to be, which must be no older than least.
func (e *editor) learn(cell int, reply *wire.Reply, least uint64) {
	if reply == nil || reply.Outcome != wire.Reply_OK || len(reply.Body) == 0 {
		return
	}
	a, read := e.w.ledgers[cell].atlas, decode[wire.Map](reply.Body)
	if read.Version < least || read.Version > a.version() || !bytes.Equal(reply.Body, a.maps[read.Version]) {
		e.w.fail(readsAreCurrent, "%v read %v, where at least version %d was due", e, read, least)
	}
	if read.Version > e.known[cell].Version {
		e.known[cell] = read
	}
}

// follow waits at any replica for a newer map.
func (e *editor) follow(cell int) {
	version := e.known[cell].Version
	request := &wire.Request{Query: wire.Encode(&wire.Map{Version: version}), Stale: true, WaitMs: 1000}
	e.request(cell, request, func(reply *wire.Reply) {
		e.learn(cell, reply, version+1)
		e.after(attemptPause, func() { e.follow(cell) })
	})
}

// edit reads the map, and then raises a home's epoch or, in vain, lowers it.
func (e *editor) edit(cell int, done func()) {
	w, least := e.w, e.w.ledgers[cell].atlas.version()
	e.request(cell, &wire.Request{Query: wire.Encode(&wire.Map{Group: 1})}, func(reply *wire.Reply) {
		if e.learn(cell, reply, least); reply.GetBody() == nil {
			done()
			return
		}
		name := pick(w, homes...)
		home := &wire.HomeEntry{Name: name, Group: w.random.Uint64(), Epoch: directory.Home(e.known[cell], name).GetEpoch() + 1}
		if home.Epoch > 1 && !w.quiet && w.chance(0.1) {
			home.Epoch -= 2
		}
		change := &wire.Change{Version: e.known[cell].Version, Homes: []*wire.HomeEntry{home}}
		e.request(cell, &wire.Request{Command: wire.Encode(change)}, func(reply *wire.Reply) {
			if reply != nil && reply.Outcome == wire.Reply_OK && decode[wire.ChangeResult](reply.Body).Code == wire.ChangeResult_APPLIED {
				e.applied[cell]++
			}
			done()
		})
	})
}

func (e *editor) work() {
	if w := e.w; !w.quiet {
		e.edit(w.random.IntN(cellCount), func() {})
		e.after(w.between(0, 2*w.thinkTime), e.work)
	}
}

// insistOnEdit edits until one change is acknowledged, and returns the test for that.
func (e *editor) insistOnEdit(cell int) (applied func() bool) {
	applied = func() bool { return e.applied[cell] > 0 }
	var try func()
	try = func() {
		if !applied() {
			e.edit(cell, func() { e.after(attemptPause, try) })
		}
	}
	try()
	return applied
}

func (w *world) laggingEditor() string {
	for _, e := range w.editors {
		for cell, l := range w.ledgers {
			if e.known[cell].Version != l.atlas.version() {
				return fmt.Sprintf("%v has version %d of %d", e, e.known[cell].Version, l.atlas.version())
			}
		}
	}
	return ""
}

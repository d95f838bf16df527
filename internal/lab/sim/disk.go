package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// image is what one replica has on disk. Its values are never changed, only replaced.
type image struct {
	identity    *wire.Identity
	log         map[uint64]*raftpb.Entry
	generations map[uint64]*generation
}

type generation struct {
	values     map[string][]byte
	checkpoint *wire.Checkpoint
}

// mark is the count of synced writes that lasts until the machine reboots.
type mark struct{ lineage, writes uint64 }

func newImage() *image {
	return &image{log: map[uint64]*raftpb.Entry{}, generations: map[uint64]*generation{}}
}

func (im *image) clone() *image {
	copied := &image{identity: im.identity, log: maps.Clone(im.log), generations: map[uint64]*generation{}}
	for number, g := range im.generations {
		copied.generations[number] = &generation{maps.Clone(g.values), g.checkpoint}
	}
	return copied
}

func (im *image) generation(number uint64) *generation {
	if im.generations[number] == nil {
		im.generations[number] = &generation{values: map[string][]byte{}}
	}
	return im.generations[number]
}

// checkpoint is the live generation's, or nil.
func (im *image) checkpoint() *wire.Checkpoint {
	return im.generation(im.identity.GetGeneration()).checkpoint
}

func (im *image) provenBy(m mark) bool {
	return im.identity != nil && m.lineage == im.identity.Lineage && im.identity.Writes >= m.writes
}

// disk implements replica.Disk for one run of one replica. Like the real store it has a queue for
// the log and one for the state, and each syncs all that has built up at once.
type disk struct {
	*image
	member         *member
	appends, saves diskQueue
	views          int
	// run is the identity that the replica started on with proof, or has last asked to save.
	run *wire.Identity
}

type diskQueue struct {
	waiting, syncing []diskWrite
	since            time.Duration
}

type diskWrite struct {
	apply, done func()
}

// Open implements replica.Disk.
func (d *disk) Open() replica.Saved {
	if d.identity == nil {
		return replica.Saved{}
	}
	w, s := d.member.site.w, d.member.site
	saved := replica.Saved{Identity: proto.CloneOf(d.identity), Proven: d.provenBy(s.marks[d.member.cell]) || w.bug == trustsOldDisk}
	saved.Disproved = !saved.Proven && d.identity.Writes < s.marks[d.member.cell].writes
	last := d.checkpoint().GetIndex()
	for ; d.log[last+1] != nil; last++ {
		saved.Entries = append(saved.Entries, proto.CloneOf(d.log[last+1]))
	}
	for index := range d.log {
		if index > last {
			w.fail(diskLoads, "%v has a gap in its log after %d", d.member, last)
		}
	}
	if d.identity.Commit > last {
		w.fail(diskLoads, "the log of %v ends at %d, before its commit index %d", d.member, last, d.identity.Commit)
	}
	if committed := int(d.identity.Commit) - int(d.checkpoint().GetIndex()); w.longLogs && committed > 0 {
		saved.Backlog, saved.Entries = &longLog{d, saved.Entries[:committed]}, saved.Entries[committed:]
	}
	if saved.Proven {
		d.run = d.identity
		d.setMark()
	}
	return saved
}

// longLog implements replica.Backlog.
type longLog struct {
	disk    *disk
	entries []*raftpb.Entry
}

func (l *longLog) Next() ([]*raftpb.Entry, error) {
	const most = 16
	piece := l.entries[:min(most, len(l.entries))]
	l.entries = l.entries[len(piece):]
	return piece, nil
}

func (l *longLog) Save(write replica.StateWrite) { l.disk.prepareSave(write)() }

func (d *disk) setMark() {
	d.member.site.marks[d.member.cell] = mark{d.identity.Lineage, d.identity.Writes}
}

// Append implements replica.Disk.
func (d *disk) Append(write replica.LogWrite, done func()) {
	d.watchRuns(write)
	d.push(&d.appends, done, func() {
		if write.Identity.Floor > d.identity.GetFloor() {
			d.member.site.w.delicate()
		}
		d.identity = write.Identity
		d.member.ledger().noted(d.member, position{d.identity.NotedTerm, d.identity.NotedIndex})
		if write.Clear {
			clear(d.log)
			maps.DeleteFunc(d.generations, func(number uint64, _ *generation) bool { return number < d.identity.Generation })
		}
		for _, entry := range write.Entries {
			d.log[entry.GetIndex()] = entry
			d.member.ledger().synced(d.member.site, entry)
		}
		if n := len(write.Entries); n > 0 {
			for index := write.Entries[n-1].GetIndex() + 1; d.log[index] != nil; index++ {
				delete(d.log, index)
			}
		}
	})
}

// Save implements replica.Disk.
func (d *disk) Save(write replica.StateWrite, done func()) {
	d.push(&d.saves, done, d.prepareSave(write))
}

func (d *disk) prepareSave(write replica.StateWrite) (apply func()) {
	if write.Checkpoint != nil {
		write.Checkpoint = proto.CloneOf(write.Checkpoint)
		d.member.ledger().noteMembership(write.Checkpoint.Membership)
	}
	return func() {
		if write.Clear {
			delete(d.generations, write.Generation)
		}
		g := d.generation(write.Generation)
		for _, change := range write.Changes {
			if change.Value == nil {
				delete(g.values, change.Key)
			} else {
				g.values[change.Key] = change.Value
			}
		}
		if write.Checkpoint != nil {
			g.checkpoint = write.Checkpoint
			d.member.ledger().checkCheckpoint(d.member, g, write.Live)
		}
		if write.Live {
			maps.DeleteFunc(d.log, func(index uint64, _ *raftpb.Entry) bool { return index <= write.Checkpoint.Index-write.KeptEntries })
		}
	}
}

func (d *disk) push(q *diskQueue, done, apply func()) {
	if d.member.site.w.bug == acknowledgesBeforeSync && q == &d.appends && d.identity.GetTerm() > 1 {
		d.member.do(done)
		done = func() {}
	}
	q.waiting = append(q.waiting, diskWrite{apply, done})
	if q.syncing == nil {
		d.sync(q)
	}
}

func (d *disk) sync(q *diskQueue) {
	s := d.member.site
	if q.syncing, q.waiting = q.waiting, nil; q.syncing == nil {
		return
	}
	q.since = s.w.now
	var finish func()
	finish = func() {
		switch {
		case d.member.stopped:
		case s.savesStall && q == &d.saves:
			s.w.after(100*time.Millisecond, finish)
		case s.stalledUntil > s.w.now:
			s.w.after(min(s.stalledUntil-s.w.now, 100*time.Millisecond), finish)
		default:
			for _, write := range q.syncing {
				write.apply()
				d.member.do(write.done)
			}
			if q == &d.appends {
				d.setMark()
			}
			d.sync(q)
		}
	}
	took := s.w.between(s.w.syncTime/10, s.w.syncTime)
	if s.w.steadySyncs {
		took = s.w.syncTime
	}
	s.w.after(took+s.syncDelay, finish)
}

// crash loses what was not synced. A batch that was being synced may survive, without its mark.
func (d *disk) crash() {
	w := d.member.site.w
	for _, q := range shuffled(w, []*diskQueue{&d.appends, &d.saves}) {
		if w.chance(0.5) {
			for _, write := range q.syncing {
				write.apply()
			}
		}
	}
}

// ReadLog implements replica.Disk.
func (d *disk) ReadLog(index, term uint64) (entries []*raftpb.Entry) {
	const most = 8
	for ; len(entries) < most && d.log[index] != nil && d.log[index].GetTerm() == term; index++ {
		entries = append(entries, d.log[index])
	}
	return entries
}

// Get implements replica.Disk.
func (d *disk) Get(generation uint64, key string) ([]byte, bool) {
	value, found := d.generation(generation).values[key]
	return bytes.Clone(value), found
}

// View implements replica.Disk.
func (d *disk) View(number uint64) replica.View {
	g := d.generation(number)
	d.views++
	return &view{generation{maps.Clone(g.values), g.checkpoint}, d}
}

type view struct {
	generation
	disk *disk
}

func (v *view) Checkpoint() *wire.Checkpoint { return proto.CloneOf(v.checkpoint) }

func (v *view) Scan(from string, visit func(string, []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(v.values)) {
		if key >= from && !visit(key, v.values[key]) {
			return
		}
	}
}

func (v *view) Close() { v.disk.views-- }

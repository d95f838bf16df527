package replica

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

// Heirs send their first writes to every surviving voter. The leader then abridges its appends: it sends an entry's
// header, and names the copy that has the command. Raft sees only whole entries, so only speed depends on this.
//
// Say that heir H sends frame 3 to the leader and to follower F, and the leader makes it entry 70. F keeps that append until
// it has the frame. If H has died in between, F asks for entry 70 once copies have stopped coming, and gets it in full.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type copyName struct {
	site             string
	stream, sequence uint64
}

// copied is what a leader knows of the copies of a proposal's command.
type copied struct {
	copyName
	frame *wire.Request
	// sites have been sent a copy, and no append that names it.
	sites    []string
	checksum uint32
}

// copies are the frames that a follower has been sent, and that no entry has yet used.
type copies struct {
	held  map[copyName]waiting[*wire.Request]
	bytes int
	// cameAt is when the last one did.
	cameAt time.Duration
}

// earlyAppend is an append that Raft cannot take yet.
type earlyAppend struct {
	*raftpb.Message
	gaps []gap
}

// gap is an entry that has only its header.
type gap struct {
	entry *raftpb.Entry
	*wire.Abridgement
	asked bool
}

func copiesOf(from string, frame *wire.Request) *copied {
	if len(frame.CopiedTo) == 0 {
		return nil
	}
	c := &copied{copyName: copyName{from, frame.Id, frame.Sequence}, frame: frame}
	for _, site := range frame.CopiedTo {
		c.sites = append(c.sites, strings.Clone(site))
	}
	return c
}

// abridge leaves out of some appends the commands that a follower has been sent, and reports whether there were any.
// An entry that Raft sends again goes in full.
func (r *Replica) abridge(p *peer, messages []*wire.RaftMessage) bool {
	if r.role != raft.StateLeader || r.now < p.directUntil || len(r.survivors) == 0 {
		return false
	}
	before := len(p.abridged)
	for _, message := range messages {
		if message.Type != int32(raftpb.MsgApp) {
			continue
		}
		for i, whole := range message.Entries {
			c := r.copiedIn(whole)
			if c == nil || !slices.Contains(c.sites, p.Site) {
				continue
			}
			c.sites = slices.DeleteFunc(c.sites, func(site string) bool { return site == p.Site })
			message.Entries[i] = &wire.Entry{
				Term: whole.Term, Index: whole.Index, Data: whole.Data[:len(whole.Data)-len(c.frame.Command)],
				Abridged: &wire.Abridgement{Site: c.site, Stream: c.stream, Sequence: c.sequence, Checksum: c.checksum},
			}
			p.abridged = append(p.abridged, whole)
			p.consigned = max(p.consigned, whole.Index)
		}
	}
	return len(p.abridged) > before
}

// copiedIn is nil unless the entry is an open proposal of this replica's whose frame was copied.
func (r *Replica) copiedIn(entry *wire.Entry) *copied {
	if raftpb.EntryType(entry.Type) != raftpb.EntryNormal {
		return nil
	}
	content, pending := decodeProposal(&raftpb.Entry{Data: entry.Data}), r.proposals.pending
	i, open := slices.BinarySearchFunc(pending, content.Number, func(p *proposal, number uint64) int { return cmp.Compare(p.Number, number) })
	if !open || content.Origin != r.origin {
		return nil
	}
	return pending[i].copied
}

// leavesValues reports whether a leader should send its subscribers to its neighbour. One with processor time to spare
// has queued all its share before the first writes come. Any other has more work than the neighbour from then on.
func (r *Replica) leavesValues() bool {
	if len(r.survivors) == 0 || !slices.ContainsFunc(r.proposals.pending, func(p *proposal) bool { return p.copied != nil }) {
		return false
	}
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return r.sameRegion(p.Site, r.Site) && r.couldLead(p) })
}

// supply answers a follower that lacks some copies.
func (r *Replica) supply(from string, indexes []uint64) {
	p := r.peer(from)
	if p == nil {
		return
	}
	for _, entry := range p.abridged {
		if slices.Contains(indexes, entry.Index) {
			r.send(from, PathBurst, &wire.Envelope{Supplied: []*wire.Entry{entry}})
		}
	}
}

// onCopy keeps a copy if there is room. The leader supplies what is dropped.
func (r *Replica) onCopy(from string, frame *wire.Request) {
	c, name := &r.copies, copyName{from, frame.Id, frame.Sequence}
	if _, known := c.held[name]; known || c.bytes > r.WriteBytes {
		return
	}
	if c.held == nil {
		c.held = map[copyName]waiting[*wire.Request]{}
	}
	c.held[name] = waiting[*wire.Request]{frame, from, r.now}
	c.bytes += len(frame.Command)
	c.cameAt = r.now
}

// onSupplied relies on Raft's rule that an index and a term name one entry.
func (r *Replica) onSupplied(whole *wire.Entry) {
	for _, w := range r.carrying.early {
		w.item.gaps = slices.DeleteFunc(w.item.gaps, func(g gap) bool {
			same := g.entry.GetIndex() == whole.Index && g.entry.GetTerm() == whole.Term
			if same {
				g.entry.Data = whole.Data
			}
			return same
		})
	}
}

func newEarlyAppend(message *wire.RaftMessage) *earlyAppend {
	a := &earlyAppend{Message: raftlog.MessageFromWire(message)}
	for i, entry := range message.Entries {
		if entry.Abridged != nil {
			a.gaps = append(a.gaps, gap{entry: a.Entries[i], Abridgement: entry.Abridged})
		}
	}
	return a
}

// fill makes an entry whole from its copy, and reports whether it could.
func (c *copies) fill(g gap) bool {
	name := copyName{g.Site, g.Stream, g.Sequence}
	held, found := c.held[name]
	if !found {
		return false
	}
	delete(c.held, name)
	c.bytes -= len(held.item.Command)
	data := withHeader(g.entry.Data, held.item)
	if crc32.Checksum(data, castagnoli) != g.Checksum {
		return false
	}
	g.entry.Data = data
	return true
}

// askForCopies asks the leader for the entries whose copies are overdue, and returns when more may be. While others
// still come, the follower is more likely behind in its reading, and to ask would only add to that.
func (r *Replica) askForCopies() time.Duration {
	next := never
	for _, w := range r.carrying.early {
		wait := r.distance(w.from) + copyWait
		dueAt := min(max(w.since, r.copies.cameAt)+wait, w.since+wait+carryWait/3)
		var lacking []uint64
		for i := range w.item.gaps {
			switch g := &w.item.gaps[i]; {
			case g.asked:
			case r.now < dueAt:
				next = min(next, dueAt)
			default:
				g.asked = true
				lacking = append(lacking, g.entry.GetIndex())
			}
		}
		if len(lacking) > 0 {
			r.send(w.from, PathLog, &wire.Envelope{Lacking: lacking})
		}
	}
	return next
}

// tidyCopies drops the copies of frames that the leader has refused or never had, and the entries that nobody will ask for.
func (r *Replica) tidyCopies() {
	c := &r.copies
	maps.DeleteFunc(c.held, func(_ copyName, held waiting[*wire.Request]) bool {
		old := r.now-held.since > copiesLast
		if old {
			c.bytes -= len(held.item.Command)
		}
		return old
	})
	if r.role == raft.StateLeader && len(r.survivors) > 0 {
		return
	}
	for _, p := range r.peers {
		p.abridged = nil
	}
}

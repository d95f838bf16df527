package sim

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// ledger is one cell's log as the first replica to apply each entry saw it. It also applies the
// entries to a state that never restarts, which every checkpoint must equal and the model observes.
type ledger struct {
	w    *world
	cell int
	// pages holds a page for each index, from the founding checkpoint at index 1 on.
	pages []page
	// holders is the set of sites that have ever synced each entry.
	holders map[position]uint64
	// witnessed is the furthest position that each site has ever noted as a witness.
	witnessed map[*site]position
	// machine is the state of a cell, or a directory beside its model.
	machine    replica.Machine
	state      *lease.State
	atlas      *atlas
	table      ledgerTable
	membership *wire.Membership
	// everMembers is the set of sites that any membership has named.
	everMembers uint64
	// offered holds the latest run of each site that a recovery election or a change of voters has named.
	offered map[uint64]*wire.Run
	// spoiled has the sites in whose states a script has planted a difference. agreements counts the comparisons that found a majority.
	spoiled    map[*site]bool
	agreements int
	// sentAt holds when each empty entry and each change was first sent. A leader calls the new voters
	// with an empty entry before it moves a vote, so that is when such a change begins.
	sentAt                                map[position]time.Duration
	calledAt, changeBeganAt, changeSentAt time.Duration
	// benched is how many voters the log has fewer than it began with, and toBeBenched the same once a joint membership has ended.
	benched, toBeBenched int
	// keysCopied counts those that each site has sent in copies of the state.
	keysCopied map[string]int
	// messages counts those that each site has sent to a replica, or been sent by one.
	messages map[string]int
}

// A change of voters counts as no longer than this. Beyond it, faults have held the change up.
const longestExposure = 2 * time.Second

type position struct{ term, index uint64 }

type page struct {
	entry *raftpb.Entry
	// saved is the digest of the state after the entry.
	saved uint64
}

// ledgerTable implements replica.Table, and keeps the digest of its contents.
type ledgerTable struct {
	values map[string][]byte
	digest uint64
}

func digestOf(key string, value []byte) uint64 {
	return (xxhash.Sum64String(key) | 1) * (xxhash.Sum64(value) | 1)
}

func (t *ledgerTable) Get(key string) ([]byte, bool) {
	value, found := t.values[key]
	return value, found
}

func (t *ledgerTable) Set(key string, value []byte) {
	t.Delete(key)
	t.values[key] = value
	t.digest += digestOf(key, value)
}

func (t *ledgerTable) Delete(key string) {
	if value, found := t.values[key]; found {
		t.digest -= digestOf(key, value)
		delete(t.values, key)
	}
}

func (w *world) newLedger(cell int) *ledger {
	l := &ledger{w: w, cell: cell, holders: map[position]uint64{}, membership: &wire.Membership{}, calledAt: permit.Never}
	l.table.values, l.sentAt = map[string][]byte{}, map[position]time.Duration{}
	l.keysCopied, l.messages, l.witnessed = map[string]int{}, map[string]int{}, map[*site]position{}
	if w.directories {
		l.machine, l.atlas = directory.NewMachine(cellID(cell)), newAtlas(cell)
	} else {
		l.state = lease.New()
		l.machine = l.state
	}
	must(l.machine.Load(&l.table, func(string, func(string, []byte) error) error { return nil }))
	for _, command := range w.founding(cell) {
		l.machine.Apply(1, command, false)
	}
	l.machine.Save()
	l.pages = []page{{}, {saved: l.table.digest}}
	return l
}

func (l *ledger) last() uint64 { return uint64(len(l.pages) - 1) }

func (l *ledger) synced(s *site, entry *raftpb.Entry) {
	l.holders[position{entry.GetTerm(), entry.GetIndex()}] |= 1 << s.number
}

func (l *ledger) noteSent(from, to string, envelope *wire.Envelope) {
	l.messages[from]++
	l.messages[to]++
	if chunk := envelope.SnapshotChunk; chunk != nil {
		l.keysCopied[from] += len(chunk.Keys)
	}
	l.w.counts.Consignments += len(envelope.Consignments)
	l.w.counts.Supplied += len(envelope.Supplied)
	if envelope.RecoveryElection != nil {
		l.noteOffers(envelope.Runs)
	}
	for _, message := range envelope.Raft {
		for _, entry := range message.Entries {
			if entry.Abridged != nil {
				l.w.counts.Abridged++
			}
			// A leader may send an entry before it writes it.
			if entry.Type != int32(raftpb.EntryNormal) {
				l.noteOffersIn(&raftpb.Entry{Type: raftpb.EntryType(entry.Type).Enum(), Data: entry.Data})
			}
			if at := (position{entry.Term, entry.Index}); (len(entry.Data) == 0 || entry.Type != int32(raftpb.EntryNormal)) && l.sentAt[at] == 0 {
				l.sentAt[at] = l.w.now
			}
		}
	}
}

// catchUp takes the entries that a replica has just applied. It applies only what it has synced.
func (l *ledger) catchUp(m *member) {
	if m.core.Applied() <= m.checked {
		return
	}
	for index := max(m.checked, m.disk.checkpoint().GetIndex()) + 1; index <= m.core.Applied(); index++ {
		entry := m.disk.log[index]
		switch {
		case entry == nil:
			l.w.fail(savedByMajority, "%v applied entry %d before it had synced it", m, index)
		case index > l.last():
			l.commit(entry)
		case entry.GetTerm() != l.pages[index].entry.GetTerm() || !bytes.Equal(entry.Data, l.pages[index].entry.Data):
			l.w.fail(replicasAgree, "%v applied entry %d of term %d, where another had applied one of term %d",
				m, index, entry.GetTerm(), l.pages[index].entry.GetTerm())
		}
	}
	m.checked = m.core.Applied()
}

func (l *ledger) commit(entry *raftpb.Entry) {
	w := l.w
	w.counts.Entries++
	at := position{entry.GetTerm(), entry.GetIndex()}
	if holders := bits.OnesCount64(l.holders[at]); holders+l.witnessOf(at) < l.leastHolders() {
		w.fail(savedByMajority, "entry %d of cell %d was applied when %d sites had synced it", entry.GetIndex(), l.cell, holders)
	}
	if entry.GetTerm() > l.pages[l.last()].entry.GetTerm() {
		w.counts.Elections++
		l.calledAt = permit.Never
		w.delicate()
	}
	if entry.GetType() != raftpb.EntryNormal {
		l.applyChange(entry)
	} else if len(entry.Data) == 0 && entry.GetTerm() == l.pages[l.last()].entry.GetTerm() {
		l.calledAt = l.sentAt[position{entry.GetTerm(), entry.GetIndex()}]
	} else if proposal := decode[wire.Proposal](entry.Data); proposal.Term == entry.GetTerm() && proposal.Desired == nil {
		switch {
		case proposal.Comparison != nil:
			l.applyComparison(proposal.Comparison)
		case w.directories:
			l.applyEdit(entry.GetIndex(), proposal.Command)
		default:
			l.state.SetWallTime(proposal.AtMs)
			l.state.SetEra(replica.EraOf(proposal.Term), proposal.KnownFence)
			w.model.apply(l, entry.GetIndex(), proposal.Command)
		}
	}
	l.machine.Save()
	l.pages = append(l.pages, page{entry, l.table.digest})
}

// leastHolders is a majority of the cell's voters. Six count as five only while the log has one of them benched.
func (l *ledger) leastHolders() int {
	voters := l.w.fewestVoters()
	if voters == 6 && l.benched > 0 {
		voters = 5
	}
	return voters/2 + 1
}

// countBenched takes a change that enters or leaves a joint membership.
func (l *ledger) countBenched(change *raftpb.ConfChangeV2) {
	if change.LeaveJoint() {
		l.benched = l.toBeBenched
	}
	for _, step := range change.Changes {
		if step.GetType() == raftpb.ConfChangeAddNode {
			l.toBeBenched--
		} else {
			l.toBeBenched++
		}
	}
}

// applyChange tells the state of an entry that enters or leaves a joint membership. The other
// changes concern only learners.
func (l *ledger) applyChange(entry *raftpb.Entry) {
	change := decodeChange(entry)
	l.w.delicate()
	l.w.tell("cell %d #%d changes members: %v", l.cell, entry.GetIndex(), change.Changes)
	if _, joint := change.EnterJoint(); joint || change.LeaveJoint() {
		if joint {
			l.changeSentAt = l.sentAt[position{entry.GetTerm(), entry.GetIndex()}]
			if l.changeBeganAt = l.changeSentAt; !l.reseats(change) {
				l.changeBeganAt = min(l.calledAt, l.changeSentAt)
			}
		} else {
			l.w.counts.Exposed += min(l.w.now-l.changeBeganAt, longestExposure)
		}
		l.w.counts.VoterChanges++
		l.countBenched(change)
		if leased, ok := l.machine.(replica.Leased); ok {
			leased.VotersChanged(entry.GetIndex())
		}
	}
	l.calledAt = permit.Never
}

// reseats reports whether a change concerns only one site's identities. Such a change has no call,
// so any call before it was abandoned.
func (l *ledger) reseats(change *raftpb.ConfChangeV2) bool {
	var sites []string
	for _, member := range l.membership.Members {
		if slices.ContainsFunc(change.Changes, func(c *raftpb.ConfChangeSingle) bool { return c.GetNodeId() == member.Replica }) {
			sites = append(sites, member.Site)
		}
	}
	return len(sites) == 2 && sites[0] == sites[1]
}

func (l *ledger) noteMembership(membership *wire.Membership) {
	if membership.Index > l.membership.Index {
		l.membership = membership
		l.checkWitnesses()
		for _, member := range membership.Members {
			l.everMembers |= 1 << l.w.byName[member.Site].number
		}
		l.w.tell("cell %d has %s", l.cell, describeMembers(membership))
	}
}

func (l *ledger) checkCheckpoint(m *member, g *generation, own bool) {
	if !own && g.checkpoint.Index > 1 && !g.checkpoint.Witness {
		l.w.counts.Snapshots++
	}
	if g.checkpoint.Witness {
		l.checkWitnessCheckpoint(m, g)
		return
	}
	digest := uint64(0)
	for key, value := range g.values {
		digest += digestOf(key, value)
	}
	if index := g.checkpoint.Index; index > l.last() || digest != l.pages[index].saved && !l.spoiled[m.site] {
		var differing []string
		for _, key := range slices.Sorted(maps.Keys(g.values)) {
			if !bytes.Equal(g.values[key], l.table.values[key]) {
				differing = append(differing, key)
			}
		}
		l.w.fail(replicasAgree, "the checkpoint of %v at %d is not the state at that index; at %d these keys differ: %q",
			m, index, l.last(), strings.Join(differing, " "))
	}
}

// checkDismissal fails if a replica throws away a disk that its cell counts on.
func (l *ledger) checkDismissal(m *member) {
	if id := m.disk.identity.GetReplica(); slices.Contains(l.membership.Voters, id) && m.site.damage[l.cell].kind == intact {
		l.w.fail(savedByMajority, "%v was dismissed although it is a voter", m)
	}
}

// halves returns the sites of each set of voters that needs a majority.
func (l *ledger) halves() [][]*site {
	var halves [][]*site
	for _, ids := range [][]uint64{l.membership.Voters, l.membership.Outgoing} {
		var half []*site
		for _, member := range l.membership.Members {
			if slices.Contains(ids, member.Replica) {
				half = append(half, l.w.byName[member.Site])
			}
		}
		if half != nil {
			halves = append(halves, half)
		}
	}
	return halves
}

func (l *ledger) voters() []*site {
	all := slices.Concat(l.halves()...)
	slices.SortFunc(all, func(a, b *site) int { return a.number - b.number })
	return slices.Compact(all)
}

func (l *ledger) majority(counts func(*site) bool) bool {
	halves := l.halves()
	return len(halves) > 0 && !slices.ContainsFunc(halves, func(half []*site) bool { return count(half, counts) <= len(half)/2 })
}

// leader is nil if no replica leads.
func (l *ledger) leader() *site {
	for _, s := range l.w.sites {
		if s.working(l.cell) && s.members[l.cell].core.Leading() {
			return s
		}
	}
	return nil
}

func (l *ledger) query(query *wire.Query) *wire.Answer {
	answer, _ := l.state.Query(wire.Encode(query))
	return decode[wire.Answer](answer)
}

func count[T any](items []T, counts func(T) bool) int {
	n := 0
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

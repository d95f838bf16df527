package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// rule names something that must hold.
type rule string

const (
	fencesRise      rule = "fences rise"
	oldFenceFails   rule = "no write applies under an old fence"
	writesLast      rule = "a record is what its writes made it"
	writesInOrder   rule = "a lease's writes apply in order"
	pushesInOrder   rule = "a session's grants are pushed in order, and none is skipped"
	answersAreTrue  rule = "an answer is what the log says"
	refusedIsFinal  rule = "what is refused never applies"
	readsAreCurrent rule = "reads are linearizable"
	oneCellServes   rule = "one cell serves a home"
	movesCarry      rule = "a move carries the grants and drains that are under way"
	failedIsFinal   rule = "a failed acquire brings no lease"
	straysGoBack    rule = "a declining session takes no record out of its pool"
	editsSwap       rule = "a map changes only by compare-and-swap"
	oneBeliever     rule = "nobody believes in a lease that has ended"
	healthyOwners   rule = "a healthy owner does not expire"
	savedByMajority rule = "acknowledged means saved"
	replicasAgree   rule = "replicas agree"
	diskLoads       rule = "a crash leaves a disk that loads"
	fitsDatagram    rule = "a datagram fits"
	coreRests       rule = "a core neither spins nor leaks"
	keepsVote       rule = "a voter with proof keeps its vote until another run is offered its seat"
	majorityGrants  rule = "a majority grants within 15 s"
	fleetSettles    rule = "a healed fleet settles"
)

// model is what the promises say of the records. It learns of grants by watching, since who gets a
// record is the cell's choice, but works out every value and version for itself.
type model struct {
	w       *world
	records map[string]*modelRecord
	// servedBy is the cell that serves each home, if one does.
	servedBy map[string]int
	// issued holds the operations as their callers made them.
	issued map[uint64]*operation
	// commands follows the requests, by the digest of their commands.
	commands map[uint64]*commandFate
	// requests finds the command of a request, by its ID and sequence.
	requests map[[2]uint64]*commandFate
	// declining holds the sessions that decline, also once they are dead.
	declining map[uint64]bool
	cargo
}

// fact is what a read shows of a record.
type fact struct {
	value          string
	version, fence uint64
	owned          bool
}

type modelRecord struct {
	fact
	// highest is the highest fence ever granted, which outlives a delete.
	highest          uint64
	holder, sequence uint64
	// pushed says that the holder did not ask for the lease, and that it has not been recalled.
	pushed bool
	bundle string
	// seized lists the fences of leases that were ended over their holders' heads.
	seized []uint64
	// expired has, by fence, when each lease expired that no caller has learnt to have ended.
	expired map[uint64]time.Duration
	history []datedFact
	provenance
}

type datedFact struct {
	fact
	since time.Duration
}

type commandFate struct {
	sent, refused int
	// answers holds the digest of the results of each time that the command was applied.
	answers []uint64
}

func (w *world) newModel() model {
	m := model{
		w: w, records: map[string]*modelRecord{}, servedBy: map[string]int{},
		issued: map[uint64]*operation{}, commands: map[uint64]*commandFate{}, requests: map[[2]uint64]*commandFate{},
		declining: map[uint64]bool{},
		cargo:     cargo{drained: map[leaseName]string{}, undone: map[string]bool{}},
	}
	for _, key := range keys {
		m.records[key] = &modelRecord{history: []datedFact{{}}, expired: map[uint64]time.Duration{}}
	}
	for i, home := range homes {
		m.servedBy[home] = i % cellCount
	}
	return m
}

// apply judges a command at the moment when the first replica applies it.
func (m *model) apply(l *ledger, index uint64, encoded []byte) {
	w, command := m.w, &wire.Command{}
	if command.UnmarshalVT(encoded) != nil {
		command.Reset()
	}
	var threatened []lease.Session
	for _, named := range command.Expire {
		if session, attached := l.state.Session(lease.SessionID(named.Session)); attached {
			threatened = append(threatened, session)
		}
	}
	releasers := map[uint64]lease.Session{}
	for _, sent := range command.Operations {
		if sent.GetRelease().GetUnseen() {
			releasers[sent.Session], _ = l.state.Session(lease.SessionID(sent.Session))
		}
	}
	answer := l.state.Apply(index, encoded, true)
	results := decode[wire.Results](answer).Results
	if len(results) < floodOperations {
		w.tell("cell %d #%d %v => %v", l.cell, index, command, results)
	}
	m.noteAnswer(encoded, answer)
	for i, sent := range command.Operations {
		if results[i].Code == wire.Code_TOO_OLD && m.issued[sent.Id] != nil {
			w.counts.TooOld++
		}
		if op := m.issued[sent.Id]; op != nil && !op.applied && results[i].Code == wire.Code_OK {
			m.takeEffect(l, op, results[i])
			m.noteRevoke(l, sent.GetRevoke(), releasers)
		}
	}
	for _, session := range threatened {
		if _, attached := l.state.Session(session.ID); !attached {
			w.counts.Expiries++
			w.checkExpiry(l.cell, session)
			m.noteExpiry(l.cell, uint64(session.ID))
		}
	}
	for _, home := range homes {
		m.observe(l, home)
	}
	m.checkGrantsArrived(l)
	for _, c := range w.controllers {
		m.checkBeliefs(c)
	}
}

// noteRequest follows a request, which may be nil, from when it reaches a site.
func (m *model) noteRequest(request *wire.Request) {
	if request.GetCommand() == nil {
		return
	}
	digest := xxhash.Sum64(request.Command)
	if m.commands[digest] == nil {
		m.commands[digest] = &commandFate{}
	}
	m.commands[digest].sent++
	m.requests[[2]uint64{request.Id, request.Sequence}] = m.commands[digest]
}

// checkReply judges the answer to a command as it leaves, whether or not it will reach its caller.
func (m *model) checkReply(from *site, reply *wire.Reply) {
	switch fate := m.requests[[2]uint64{reply.Id, reply.Sequence}]; {
	case fate == nil || reply.Outcome == wire.Reply_UNKNOWN || m.w.bug.altersCommands():
	case reply.Outcome != wire.Reply_OK:
		fate.refused++
		m.checkFate(fate)
	default:
		// The ledger learns of an entry at the end of the turn in which it is applied.
		digest, body := digestOfAnswer(reply.Body), reply.Body
		m.w.after(0, func() {
			if !slices.Contains(fate.answers, digest) {
				m.w.fail(answersAreTrue, "%s answered a command with %q", from, body)
			}
		})
	}
}

func (m *model) noteExpiry(cell int, session uint64) {
	m.forgetDrains(session)
	for _, key := range keys {
		servedBy, served := m.servedBy[homeOf(key)]
		if r := m.records[key]; r.owned && r.holder == session && served && servedBy == cell {
			r.expired[r.fence] = m.w.now
		}
	}
}

func (m *model) noteAnswer(command, answer []byte) {
	if fate := m.commands[xxhash.Sum64(command)]; fate != nil {
		fate.answers = append(fate.answers, digestOfAnswer(answer))
		m.checkFate(fate)
	}
}

func (m *model) checkFate(fate *commandFate) {
	if len(fate.answers)+fate.refused > fate.sent {
		m.w.fail(refusedIsFinal, "a command sent %d times was refused %d times and applied %d", fate.sent, fate.refused, len(fate.answers))
	}
}

// takeEffect runs for the first success of an operation. If a later one changes anything, the
// records will differ from the model's.
func (m *model) takeEffect(l *ledger, op *operation, result *wire.Result) {
	op.applied, op.versions = true, result.Versions
	m.checkOutcome(op)
	switch kind := op.body.Kind.(type) {
	case *wire.Operation_Write:
		m.w.counts.Writes++
		for i, mutation := range kind.Write.Mutations {
			m.write(op, mutation, result.Versions[i])
		}
	case *wire.Operation_Acquire:
		if r := m.records[kind.Acquire.Key]; result.Grant.Fence != r.fence || r.holder != op.body.Session {
			m.grant(kind.Acquire.Key, result.Grant.Fence, op.body.Session)
		}
	case *wire.Operation_Release:
		r := m.records[kind.Release.Key]
		if !r.owned || r.fence != kind.Release.Fence {
			m.w.fail(oldFenceFails, "%s was released under fence %d; it is %+v", kind.Release.Key, kind.Release.Fence, r.fact)
		}
		m.noteRelease(op.body)
		r.owned = false
	case *wire.Operation_Detach:
		m.forgetDrains(op.body.Session)
	case *wire.Operation_Drain:
		m.noteDrain(l, kind.Drain)
	case *wire.Operation_Revoke:
		if r := m.records[kind.Revoke.Key]; kind.Revoke.Force {
			r.owned, r.seized = false, append(r.seized, r.fence)
		} else if result.Owner != "" {
			m.noteRecall(kind.Revoke.Key)
		}
	}
}

// checkOutcome compares what became of an operation with what its caller was told. It runs when
// either becomes known. Only writes and acquires count: the others may safely apply twice.
func (m *model) checkOutcome(op *operation) {
	if op.body.GetWrite() == nil && op.body.GetAcquire() == nil {
		return
	}
	if op.applied && op.refused {
		m.w.fail(refusedIsFinal, "%v", op.body)
	}
	if op.result != nil && op.result.Code == wire.Code_OK && (!op.applied || !slices.Equal(op.versions, op.result.Versions)) {
		m.w.fail(answersAreTrue, "%v was answered %v, but made versions %v", op.body, op.result, op.versions)
	}
}

func (m *model) write(op *operation, mutation *wire.Mutation, version uint64) {
	r := m.records[mutation.Key]
	switch {
	case !r.owned || mutation.Fence != r.fence || op.body.Identity != identity:
		m.w.fail(oldFenceFails, "%v applied to %+v", op.body, r.fact)
	case mutation.Sequence != 0 && mutation.Sequence <= r.sequence:
		m.w.fail(writesInOrder, "%v applied after sequence %d", op.body, r.sequence)
	case version != r.version+1 || mutation.ExpectedVersion != nil && *mutation.ExpectedVersion != r.version:
		m.w.fail(writesLast, "%v made version %d of %+v", op.body, version, r.fact)
	}
	r.strayFence = 0
	r.value, r.version, r.sequence = string(mutation.Value), version, max(r.sequence, mutation.Sequence)
	if mutation.Delete {
		if mutation.Sequence == 0 {
			r.seized = append(r.seized, r.fence)
		}
		r.fact = fact{}
	}
}

func (m *model) grant(key string, fence, session uint64) {
	r := m.records[key]
	if fence <= r.highest {
		m.w.fail(fencesRise, "%s was granted under fence %d after fence %d", key, fence, r.highest)
	}
	m.w.counts.Grants++
	r.fence, r.highest, r.holder, r.owned, r.sequence = fence, fence, session, true, 0
}

// observe compares the records of a home with the model's, if the cell serves it.
func (m *model) observe(l *ledger, home string) {
	answer := l.query(&wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: home}}})
	cell, served := m.servedBy[home]
	switch serves := answer.Page != nil && answer.Home.Phase == wire.HomeState_SERVING; {
	case !serves:
		if cell == l.cell {
			delete(m.servedBy, home)
		}
		return
	case served && cell != l.cell:
		m.w.fail(oneCellServes, "both cells serve %s", home)
	case !served:
		m.w.counts.Moves++
		m.w.delicate()
		m.servedBy[home] = l.cell
		defer m.checkDrainsArrived(l, home)
	}
	for _, key := range keys {
		if homeOf(key) == home {
			saved := &wire.SavedRecord{}
			if i := slices.IndexFunc(answer.Page.Records, func(r *wire.SavedRecord) bool { return r.Key == key }); i >= 0 {
				saved = answer.Page.Records[i]
			}
			m.observeRecord(l, key, saved)
		}
	}
}

func (m *model) observeRecord(l *ledger, key string, saved *wire.SavedRecord) {
	r, holder := m.records[key], saved.Owner.GetSession()
	session, attached := l.state.Session(lease.SessionID(holder))
	owned := attached && session.Attachment == saved.Owner.Attachment
	if saved.Fence != r.fence || owned && (!r.owned || holder != r.holder) {
		m.grant(key, saved.Fence, holder)
	}
	m.checkProvenance(key, saved, owned)
	r.pushed, r.bundle = owned && saved.Owner.Acquire == 0 && !saved.Recalled, saved.Bundle
	if r.owned = owned; saved.Version != r.version || string(saved.Value) != r.value {
		m.w.fail(writesLast, "%s is %q at version %d, and should be %+v", key, saved.Value, saved.Version, r.fact)
	}
	if r.history[len(r.history)-1].fact != r.fact {
		r.history = append(r.history, datedFact{r.fact, m.w.now})
	}
}

// checkRead fails unless the record was as it was read at some time since the read began.
func (m *model) checkRead(key string, began time.Duration, answer *wire.Answer) {
	var read fact
	for _, r := range answer.Records {
		read = fact{string(r.Value), r.Version, r.Fence, r.Owner != ""}
	}
	m.w.counts.Reads++
	m.reveal(key, read)
	for _, past := range slices.Backward(m.records[key].history) {
		if past.fact == read {
			return
		}
		if past.since < began {
			break
		}
	}
	m.w.fail(readsAreCurrent, "a read of %s that began at %v gave %+v", key, began, read)
}

// checkGrant compares what a controller is given with the record. Nobody else can have written
// since the grant, bar an operator who knows the fence, so it is a state under that fence.
func (m *model) checkGrant(grant *wire.Grant) {
	given := fact{string(grant.Value), grant.Version, grant.Fence, true}
	r := m.records[grant.Key]
	m.reveal(grant.Key, given)
	// A lease that began and ended within one entry leaves no history.
	if slices.ContainsFunc(r.history, func(past datedFact) bool { return past.fence == grant.Fence && past.owned }) &&
		!slices.ContainsFunc(r.history, func(past datedFact) bool { return past.fact == given }) || grant.Fence > r.highest {
		m.w.fail(answersAreTrue, "%v was never so", grant)
	}
}

// reveal notes that a caller has learnt how a record stands, and so of the end of any lease before that.
func (m *model) reveal(key string, seen fact) {
	maps.DeleteFunc(m.records[key].expired, func(fence uint64, _ time.Duration) bool {
		return fence < seen.fence || fence == seen.fence && !seen.owned
	})
	for _, c := range m.w.controllers {
		m.checkBeliefs(c)
	}
}

// checkBeliefs is stricter than "never two believers": a belief must end before its lease does. Only an
// expiry may come up to an embargo sooner, and then the belief must end before any grant or read shows it.
func (m *model) checkBeliefs(c *controller) {
	if !m.w.saneClocks() || !c.up {
		return
	}
	for _, h := range c.holdings {
		r := m.records[h.key]
		live := r.owned && r.fence == h.fence && r.holder == c.session
		expiredAt, unseen := r.expired[h.fence]
		if !live && c.believes(h) && !slices.Contains(r.seized, h.fence) && (!unseen || m.w.now-expiredAt > limits.MostEmbargo) {
			m.w.fail(oneBeliever, "%v believes in %s under fence %d; it is %+v", c, h.key, h.fence, r.fact)
		}
	}
}

// digestOfAnswer leaves out the times that a replica adds from its own clock.
func digestOfAnswer(body []byte) uint64 {
	var answer wire.Results
	if answer.UnmarshalVT(body) != nil {
		return xxhash.Sum64(body)
	}
	for _, result := range answer.Results {
		if touched := result.Touched; touched != nil {
			clear(touched.LeftMs)
			clear(touched.DownMs)
		}
	}
	return xxhash.Sum64(wire.Encode(&answer))
}

// Package lineage keeps a group's evidence that a disk is old: which run of each site is the latest, and how far each site's log has been seen to go.
//
// # Guarantees
//
// Of two numbered runs of a site, every replica takes the same one to be the later. Once it has learned of that one, the other is
// superseded for as long as the site is its peer. A new run comes after every run of its own site that the replica knows.
//
// A high-water mark falls only when the site has caught up in another run. The marks expose disks, and prove none.
//
// # What is saved
//
// Runs, marks and all that speaks against the replica's own disk are part of the replica's identity, which goes with each write to the log. Their lists are replaced
// and never changed, so a write that is under way keeps what it was given.
package lineage

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// A mark shows only that nothing later has run on its own machine. So a site's runs are also put in order. A run
// begins with each start without proof, and lasts through every restart with proof. Each message says which run sent it.
//
// A run is named when it is offered a vote: by a recovery election that asks it, or by the change of voters that brings it in.
//
// The rule: a replica that knows the name of a site's later run ignores the earlier ones, and a run that learns a later name of its
// own site gives up its identity and begins another, later still. Nobody need know which really came later.
//
// That is safe because a run gets a vote only once enough other voters have saved its name to meet every majority, and
// they pass the name on with their votes. A recovery election has them save it with their pledges. A change of the
// members has it in its entry.
//
// Say that C moves to another machine, and is seated by a recovery election. A, B and C then commit a write that D and E lack,
// and C goes back to its first machine. That has C's identity and proof of its disk, but D and E have pledged. They ignore
// it, and tell it so. Had C been swapped in by A, B and D instead, then D would ignore it, and E's vote is one too few.
//
// It costs no majority, because either offer is made only while the other voters can do without the site's proof. A run that
// is merely heard voids nothing. Say that B is down, and a machine that C has left boots. A and C go on as soon as they hear each other again.

// Evidence is what one replica knows. It keeps the runs and the marks in that replica's identity.
type Evidence struct {
	site string
	// peers has the hashes of the other sites. Nothing is kept for long about any that it leaves out.
	peers     []uint64
	identity  *wire.Identity
	exposures func(more Exposures) Exposures
	// unsaved is set when a mark or the machine is new, and urgent when what speaks against the disk has changed.
	unsaved, urgent bool
}

// New takes the identity as the disk had it. exposures adds to the count that the node's replicas share, and returns the total.
func New(site string, identity *wire.Identity, exposures func(more Exposures) Exposures) *Evidence {
	// The node may have lost its count.
	total := exposures(Exposures{})
	identity.HeededDisks = min(identity.HeededDisks, total.Disks)
	identity.HeededProofs = min(identity.HeededProofs, total.Proofs)
	return &Evidence{site: site, identity: identity, exposures: exposures}
}

func siteHash(site string) uint64 { return xxhash.Sum64String(site) }

func compareRuns(a, b *wire.Run) int {
	return cmp.Or(cmp.Compare(a.GetBorn(), b.GetBorn()), cmp.Compare(a.GetLineage(), b.GetLineage()))
}

// IsOf reports whether a run is one of the site's.
func IsOf(run *wire.Run, site string) bool { return run.Site == siteHash(site) }

// Own is the replica's run.
func (e *Evidence) Own() *wire.Run {
	return &wire.Run{Site: siteHash(e.site), Born: e.identity.Born, Lineage: e.identity.Lineage, SeatedIn: e.identity.SeatedIn}
}

// Latest is the latest run of a site that the replica knows to have been named, or nil.
func (e *Evidence) Latest(site string) *wire.Run { return e.latest(siteHash(site)) }

func (e *Evidence) latest(site uint64) *wire.Run {
	for _, run := range e.identity.Runs {
		if run.Site == site {
			return run
		}
	}
	return nil
}

// Superseded reports whether the replica knows the name of a later run of the site. Any is later than nil.
func (e *Evidence) Superseded(site string, run *wire.Run) bool {
	latest := e.Latest(site)
	return unordered(run, latest) || compareRuns(run, latest) < 0 && !seatedSince(run, latest)
}

// unordered reports whether two runs both began before release 0.6.0, which numbered none. The one that a replica has learned first
// then stands: it has had its vote since the upgrade, and the other is on a machine that the site had left by then.
func unordered(a, b *wire.Run) bool {
	return a != nil && b != nil && a.Born == 0 && b.Born == 0 && a.Lineage != b.Lineage
}

// Begin starts another run, under a random number. The date only saves a second try, by making it likely
// that an empty or old disk begins with the latest run. One that is far ahead outranks nobody until it is named.
func (e *Evidence) Begin(number uint64, unixMs int64) {
	born := max(e.identity.Born, e.Latest(e.site).GetBorn()) + 1
	e.identity.Born = max(born, uint64(max(unixMs, 0)))
	e.identity.Lineage = number
	e.identity.SeatedIn = 0
	e.identity.HeededProofs = e.exposures(Exposures{}).Proofs
}

// Learn takes a run that is named, and reports whether that is news. The next write saves it.
func (e *Evidence) Learn(run *wire.Run) bool {
	latest := e.latest(run.GetSite())
	switch {
	case !unordered(run, latest):
		if covers(latest, run) {
			return false
		}
	case IsOf(run, e.site) && latest.Lineage == e.identity.Lineage:
		// A peer that has learned the other first ignores this replica until it has begun again.
		latest = nil
	default:
		return false
	}
	e.identity.Runs = slices.DeleteFunc(slices.Clone(e.identity.Runs), func(old *wire.Run) bool { return old.Site == run.Site })
	e.identity.Runs = append(e.identity.Runs, merge(latest, run))
	return true
}

// Forget drops the runs of sites that have left.
func (e *Evidence) Forget() {
	left := func(run *wire.Run) bool { return e.hasLeft(run.Site) }
	if slices.ContainsFunc(e.identity.Runs, left) {
		e.identity.Runs = slices.DeleteFunc(slices.Clone(e.identity.Runs), left)
	}
}

// hasLeft reports whether a site is neither this one nor a peer.
func (e *Evidence) hasLeft(site uint64) bool {
	return site != siteHash(e.site) && !slices.Contains(e.peers, site)
}

// AddPeer must be told of every other site that the membership names.
func (e *Evidence) AddPeer(site string) { e.peers = append(e.peers, siteHash(site)) }

// RemovePeer lets the evidence about a site go.
func (e *Evidence) RemovePeer(site string) {
	e.peers = slices.DeleteFunc(e.peers, func(peer uint64) bool { return peer == siteHash(site) })
}

// HasVote reports whether a message has an answer to a candidate.
func HasVote(envelope *wire.Envelope) bool {
	return slices.ContainsFunc(envelope.Raft, func(message *wire.RaftMessage) bool { return message.Type == int32(raftpb.MsgVoteResp) })
}

// SenderOf is nil for a message from a caller, which has no run.
func SenderOf(from string, envelope *wire.Envelope) *wire.Run {
	if envelope.Lineage == 0 {
		return nil
	}
	return &wire.Run{Site: siteHash(from), Born: envelope.Born, Lineage: envelope.Lineage, SeatedIn: envelope.SeatedIn}
}

// Sign says which run sends a message, and adds every name that it knows if the message helps to elect or seat anyone.
// A witness never sees the entries that name runs, so it gets the names with each word of a sync.
func (e *Evidence) Sign(envelope *wire.Envelope) {
	envelope.Born = e.identity.Born
	envelope.Lineage = e.identity.Lineage
	envelope.SeatedIn = e.identity.SeatedIn
	elects := HasVote(envelope) || envelope.RecoveryElection != nil || envelope.Pledge != nil || envelope.Heartbeat.GetSeat() != 0
	if elects || envelope.Heartbeat.GetSynced() != 0 || envelope.Heartbeat.GetBacked() != 0 || envelope.WitnessCheckpoint != nil {
		envelope.Runs = e.identity.Runs
	}
}

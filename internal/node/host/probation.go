package host

import (
	"errors"
	"os"
	"time"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/wire"
)

const (
	// unconfirmedSuffix names the files of a replica that its group did without.
	unconfirmedSuffix = ".unconfirmed"
	// A group has done without a replica once it has been led for this long.
	ledFor = time.Second
)

// probation keeps a replica from doing harm while its files may be another cluster's. Release 0.3.0
// stamped none, and two clusters' logs have the same terms and indexes, so Raft would take one for
// the other.
//
// Without proof the replica has no vote anyway. If its group finds a leader without it, or has a
// majority of disks that are known to be its own, the replica sets its files aside and catches up as
// an empty disk does. Only a recovery election that cannot do without such replicas confirms them. Until then
// the replica takes no entries, dismisses nobody and tells nobody who votes.
type probation struct {
	sender
	// stamp is unconfirmed for as long as the probation lasts.
	stamp datadir.Stamp
	end   func()
	// unreported is set until more than a recovery election under way speaks for the files.
	unreported bool
	// ledSince is when a peer first spoke of a leader, or zero.
	ledSince time.Duration
	// known says of each site that has sent a heartbeat whether its disk is known to have the group's state.
	known map[string]bool
	// unneeded is set when the group does without the files.
	unneeded bool
}

// Send implements replica.Network.
func (p *probation) Send(to string, path replica.Path, envelope *wire.Envelope) {
	if envelope.Heartbeat != nil && p.unreported {
		envelope.Heartbeat.Unconfirmed = true
	}
	if p.stamp.Unconfirmed {
		if envelope.DismissedAt != 0 || p.unneeded {
			return
		}
		if envelope.Pledge != nil || envelope.RecoveryElection != nil {
			p.end()
		}
	}
	p.sender.Send(to, path, envelope)
}

// Reply implements replica.Network.
func (p *probation) Reply(to string, path replica.Path, reply *wire.Reply) {
	if p.stamp.Unconfirmed {
		reply.Voters, reply.MembersIndex, reply.Term = nil, 0, 0
	}
	p.sender.Reply(to, path, reply)
}

// stampFiles records whose the replica's files are, before the replica can change its mark.
func (r *runner) stampFiles(stamp datadir.Stamp, found datadir.Finding, proven bool) error {
	p := &r.probation
	if p.stamp, p.unreported = stamp, stamp.Unconfirmed; found == datadir.Stamped {
		return nil
	}
	if p.unreported = found != datadir.Blank; proven {
		r.reportConfirmed()
	}
	p.stamp.Unconfirmed = p.unreported
	return p.stamp.Write(r.host.replicaDir(r.id))
}

func (r *runner) reportConfirmed() {
	if r.probation.unreported && r.host.Confirmed != nil {
		r.host.Confirmed()
	}
	r.probation.unreported = false
}

func (r *runner) endProbation() {
	if p := &r.probation; p.stamp.Unconfirmed {
		p.stamp.Unconfirmed = false
		if err := p.stamp.Write(r.host.replicaDir(r.id)); err != nil {
			r.fail(err)
		}
	}
}

// review confirms the files of a replica that leads, since they are now the group's. One that has
// followed a recovery election's winner is of the group too, but that says nothing of the rest of its disk.
func (r *runner) review(status *wire.ReplicaStatus) {
	if p := &r.probation; status.Leading {
		r.endProbation()
		r.reportConfirmed()
	} else if !p.stamp.Unconfirmed && status.Standing && status.Leader != "" {
		p.unreported = false
	}
}

// screen sees each message before the replica does.
func (r *runner) screen(from string, envelope *wire.Envelope, now time.Duration) {
	p := &r.probation
	if !p.stamp.Unconfirmed {
		return
	}
	if heartbeat := envelope.Heartbeat; heartbeat.GetNamesYou() {
		p.known[from] = heartbeat.HasState && !heartbeat.Unconfirmed
	}
	known := 0
	voters, _ := r.core.Voters()
	for _, site := range voters {
		if p.known[site] {
			known++
		}
	}
	// A recovery election takes all voters but one, so the replica can wait to hear that many.
	if envelope.Raft, envelope.Consignments = nil, nil; len(p.known) < len(voters)-2 {
		envelope.RecoveryElection = nil
	}
	switch {
	case known > len(voters)/2:
		p.unneeded = true
	case !envelope.Heartbeat.GetLed():
	case p.ledSince == 0 || now-p.ledSince > 2*ledFor:
		p.ledSince = now
	case now-p.ledSince >= ledFor:
		p.unneeded = true
	}
	r.stop = r.stop || p.unneeded
}

// setAsideUnconfirmed keeps the files, which may be the last copy of something in another cluster.
func (r *runner) setAsideUnconfirmed() error {
	h := r.host
	dir := h.replicaDir(r.id)
	aside, err := os.MkdirTemp(h.DataDir, r.id.String()+"-*"+unconfirmedSuffix)
	if err != nil {
		return err
	}
	r.log.Warn("nothing shows that the replica's files are this cluster's; it will catch up from its group instead", "kept_in", aside)
	return errors.Join(os.Remove(aside), os.RemoveAll(dir+tombstoneSuffix), h.rename(r.id, aside))
}

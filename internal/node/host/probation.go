package host

import (
	"cmp"
	"errors"
	"os"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/wire"
)

const (
	// unconfirmedSuffix names the files of a replica that its group did without.
	unconfirmedSuffix = ".unconfirmed"
	// A group has done without a replica once it has been led for this long.
	ledFor = time.Second
	// The operator is told of a dispute once it has lasted this long, since a foreign disk often finds itself out.
	disputeFor = 2 * time.Second
)

// probation keeps a replica from doing harm while its files may be another cluster's. Release 0.3.0
// stamped none, and two clusters' logs have the same terms and indexes, so Raft would take one for
// the other.
//
// Until its files are borne out the replica neither pledges nor stands, takes no entries, dismisses nobody and tells nobody who
// votes. If its group does without it, it sets them aside and catches up as an empty disk does.
type probation struct {
	sender
	// stamp is unconfirmed for as long as the probation lasts.
	stamp   datadir.Stamp
	end     func()
	history func() *wire.History
	// unsettled is set until the replica has led or followed on files from before stamps.
	unsettled bool
	// pedigree is that of the log when it ended at pedigreeAt, or nil until a peer needs it.
	pedigree   *wire.Pedigree
	pedigreeAt position
	// leastVoters is how many voters the group has by this cluster's own files.
	leastVoters int
	// ledSince is when a peer first spoke of a leader, or zero.
	ledSince time.Duration
	// heard holds each site's last heartbeat.
	heard map[string]*wire.Heartbeat
	// borneOut says that the files are this cluster's, and admitted that nothing speaks against that either.
	borneOut, admitted bool
	// ownDisk says that the rest of the disk is this cluster's too, which an idle group's files cannot show.
	ownDisk bool
	// disputedSince is when the other voters' logs began to keep the replica out, or zero. The operator is told once.
	disputedSince time.Duration
	told          bool
	// unneeded is set when the group does without the files.
	unneeded bool
}

func (p *probation) barred() bool { return p.stamp.Unconfirmed && !p.admitted }

// Send implements replica.Network.
func (p *probation) Send(to string, path replica.Path, envelope *wire.Envelope) {
	if heartbeat := envelope.Heartbeat; heartbeat != nil && (p.unsettled || p.heard[to].GetUnconfirmed()) {
		heartbeat.Unconfirmed, heartbeat.History = p.unsettled, p.history()
	}
	if p.stamp.Unconfirmed {
		elects := envelope.Pledge != nil || envelope.RecoveryElection != nil
		if envelope.DismissedAt != 0 || p.unneeded || elects && !p.admitted {
			return
		}
		if elects {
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

func (p *probation) describe(status *wire.ReplicaStatus) {
	if p.stamp.Unconfirmed && status.Trust != wire.Trust_VOUCHED {
		status.Unconfirmed, status.Disputed = !p.admitted, p.told
	}
}

// stampFiles records whose the replica's files are, before the replica can change its mark.
func (r *runner) stampFiles(stamp datadir.Stamp, found datadir.Finding, proven bool) error {
	p := &r.probation
	if p.stamp, p.unsettled = stamp, stamp.Unconfirmed; found == datadir.Stamped {
		return nil
	}
	if found != datadir.Blank && proven {
		r.reportConfirmed()
	}
	p.unsettled = found != datadir.Blank && !proven
	p.stamp.Unconfirmed = p.unsettled
	return r.writeStamp()
}

func (r *runner) writeStamp() error {
	return r.host.room.disk.WhenRoom(func() error { return r.probation.stamp.Write(r.host.replicaDir(r.id)) })
}

func (r *runner) reportConfirmed() {
	if r.host.Confirmed != nil {
		r.host.Confirmed()
	}
}

func (r *runner) endProbation() {
	if p := &r.probation; p.stamp.Unconfirmed {
		p.stamp.Unconfirmed = false
		if err := r.writeStamp(); err != nil {
			r.fail(err)
		}
		if p.ownDisk {
			r.reportConfirmed()
		}
	}
}

func (r *runner) lastPosition() position {
	status := r.core.Status()
	return position{status.LastTerm, status.LastIndex}
}

func (r *runner) tracePedigree() {
	p := &r.probation
	p.pedigree, p.pedigreeAt = r.core.Pedigree(p.stamp.Unconfirmed), r.lastPosition()
}

func (r *runner) history() *wire.History {
	p := &r.probation
	if p.pedigree == nil {
		r.tracePedigree()
	}
	history := r.core.History()
	history.BorneOut, history.Pedigree = p.borneOut || !p.stamp.Unconfirmed, p.pedigree
	if r.lastPosition() != p.pedigreeAt {
		// Birthmarks stay true, but the contents may have changed.
		history.Pedigree = &wire.Pedigree{Birthmarks: p.pedigree.Birthmarks}
	}
	if status := r.core.Status(); status.Applied == 0 || status.Forgetful {
		for site, heartbeat := range p.heard {
			if heartbeat.HasState && heartbeat.NamesYou {
				history.Callers = append(history.Callers, site)
			}
		}
	}
	return history
}

// review settles a replica that works. One that leads on probation is admitted as its group's only voter.
func (r *runner) review(status *wire.ReplicaStatus) {
	p := &r.probation
	if status.Leading {
		p.ownDisk = true
		r.endProbation()
	}
	if !p.stamp.Unconfirmed && status.Standing && status.Leader != "" {
		p.unsettled = false
	}
}

// screen sees each message before the replica does.
func (r *runner) screen(from string, envelope *wire.Envelope, now time.Duration) {
	p := &r.probation
	heartbeat := envelope.Heartbeat
	if heartbeat != nil {
		if p.heard[from] = heartbeat; !borneOut(heartbeat) {
			// Another cluster's checkpoint shows nothing to be committed here.
			heartbeat.SavedTerm, heartbeat.SavedIndex = 0, 0
		}
	}
	if !p.stamp.Unconfirmed {
		return
	}
	logs := r.judge(now)
	switch {
	// Another group's logs may be too alike to tell, but its replica shares the disk.
	case r.host.foreignDisk.Load():
		p.unneeded = true
	case p.admitted:
		if heartbeat.GetLeading() && heartbeat.History != nil {
			r.endProbation()
		}
	case logs.needless():
		p.unneeded = true
	case !heartbeat.GetLed():
	case p.ledSince == 0 || now-p.ledSince > 2*ledFor:
		p.ledSince = now
	case now-p.ledSince >= ledFor:
		p.unneeded = true
	}
	if envelope.Raft, envelope.Consignments = nil, nil; !p.admitted {
		envelope.RecoveryElection = nil
	}
	r.stop = r.stop || p.unneeded
}

// judge compares the log of a replica on probation with those that it has heard of.
func (r *runner) judge(now time.Duration) (logs comparison) {
	p := &r.probation
	if !p.stamp.Unconfirmed {
		return logs
	}
	status := r.core.Status()
	voters, _ := r.core.Voters()
	logs = compare(&wire.Heartbeat{HasState: true, Unconfirmed: true, LastTerm: status.LastTerm, LastIndex: status.LastIndex, History: r.history()},
		voters, p.heard, p.leastVoters)
	logs.vouched, logs.alien = status.Trust == wire.Trust_VOUCHED, r.core.Alien
	if logs.foreign() {
		r.host.foreignDisk.Store(true)
	}
	p.borneOut, p.admitted, p.ownDisk = logs.borneOut(), logs.admitted(), logs.ownDisk()
	r.tellOfDispute(!p.admitted && logs.whole, now)
	return logs
}

// leastVoters asks the founding maps and the topology, since a foreign log may say that it is its group's only one.
func (h *Host) leastVoters(id group.ID) int {
	const smallestQuorum = 3
	known, _ := h.Roster.Voters(id)
	if h.Topology().SiteCount() < smallestQuorum {
		return len(known)
	}
	return max(len(known), smallestQuorum)
}

func (r *runner) tellOfDispute(disputed bool, now time.Duration) {
	p := &r.probation
	if !disputed {
		p.disputedSince, p.told = 0, false
	} else if p.disputedSince = cmp.Or(p.disputedSince, now); !p.told && now-p.disputedSince >= disputeFor {
		p.told = true
		r.log.Error("other voters' logs do not bear this disk out: some disks are another cluster's, or old. " +
			"Empty those of another cluster, and if this one is current and this cluster's, run admin vouch for this site")
	}
}

// setAsideUnconfirmed keeps the files, which may be the last copy of something in another cluster.
func (r *runner) setAsideUnconfirmed() error {
	h := r.host
	var aside string
	err := h.room.disk.WhenRoom(func() (err error) {
		aside, err = os.MkdirTemp(h.DataDir, r.id.String()+"-*"+unconfirmedSuffix)
		return err
	})
	if err != nil {
		return err
	}
	r.log.Warn("nothing shows that the replica's files are this cluster's; it will catch up from its group instead", "kept_in", aside)
	return errors.Join(os.Remove(aside), h.removeTombstones(r.id, ""), h.renameWhenRoom(r.id, aside))
}

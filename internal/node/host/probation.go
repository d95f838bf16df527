package host

import (
	"cmp"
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
	// A replica waits this long to hear every voter before it takes part in a recovery election of fewer.
	hearingFor = 2 * time.Second
)

// probation keeps a replica from doing harm while its files may be another cluster's. Release 0.3.0
// stamped none, and two clusters' logs have the same terms and indexes, so Raft would take one for
// the other.
//
// Without proof the replica has no vote anyway. If its group finds a leader without it, or has a
// majority of disks that are known to be its own, the replica sets its files aside and catches up as
// an empty disk does. So does one whose log the other voters' logs contradict. Only a recovery election that cannot do without such replicas confirms them. Until then
// the replica takes no entries, dismisses nobody and tells nobody who votes.
type probation struct {
	sender
	// stamp is unconfirmed for as long as the probation lasts.
	stamp   datadir.Stamp
	end     func()
	history func() *wire.History
	// unreported is set until more than a recovery election under way speaks for the files.
	unreported bool
	// ledSince is when a peer first spoke of a leader, or zero.
	ledSince time.Duration
	// heard holds each site's last heartbeat, and heardSince when the first came.
	heard      map[string]*wire.Heartbeat
	heardSince time.Duration
	// disputed keeps the replica out of recovery elections, and borneOut lets its log count against the others'.
	disputed, borneOut bool
	// accusedSince is when other voters' logs began to speak against the files, or zero. The operator is told once.
	accusedSince time.Duration
	told         bool
	// unneeded is set when the group does without the files.
	unneeded bool
}

// Send implements replica.Network.
func (p *probation) Send(to string, path replica.Path, envelope *wire.Envelope) {
	if envelope.Heartbeat != nil && p.unreported {
		envelope.Heartbeat.Unconfirmed, envelope.Heartbeat.History = true, p.history()
		envelope.Heartbeat.History.BorneOut = p.borneOut
	}
	if p.stamp.Unconfirmed {
		if envelope.DismissedAt != 0 || p.unneeded || p.disputed && (envelope.Pledge != nil || envelope.RecoveryElection != nil) {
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
	return r.writeStamp()
}

func (r *runner) writeStamp() error {
	return r.host.room.disk.WhenRoom(func() error { return r.probation.stamp.Write(r.host.replicaDir(r.id)) })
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
		if err := r.writeStamp(); err != nil {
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
	if heartbeat := envelope.Heartbeat; heartbeat != nil {
		p.heard[from], p.heardSince = heartbeat, cmp.Or(p.heardSince, now)
	}
	var others []*wire.Heartbeat
	known := 0
	voters, _ := r.core.Voters()
	for _, site := range voters {
		if heartbeat := p.heard[site]; heartbeat != nil {
			if others = append(others, heartbeat); heartbeat.NamesYou && heartbeat.HasState && !heartbeat.Unconfirmed {
				known++
			}
		}
	}
	logs := compareLogs(r.core.Status(), r.core.History(), others, len(voters), r.core.Alien)
	if logs.foreign() {
		r.host.foreignDisk.Store(true)
	}
	// Another group's logs may be too alike to tell, but its replica shares the disk.
	contradicted := logs.outrun() || r.host.foreignDisk.Load()
	p.borneOut, p.disputed = logs.borneOut(), logs.disputed()
	r.tellOfDispute(p.disputed && logs.accused(), now)
	heardEnough := len(others) == len(voters)-1 || len(others) > 0 && now-p.heardSince > hearingFor
	if envelope.Raft, envelope.Consignments = nil, nil; !heardEnough || p.disputed {
		envelope.RecoveryElection = nil
	}
	switch {
	case known > len(voters)/2, contradicted:
		p.unneeded = true
	case !envelope.Heartbeat.GetLed():
	case p.ledSince == 0 || now-p.ledSince > 2*ledFor:
		p.ledSince = now
	case now-p.ledSince >= ledFor:
		p.unneeded = true
	}
	r.stop = r.stop || p.unneeded
}

// tellOfDispute waits a little, since a foreign disk often finds itself out.
func (r *runner) tellOfDispute(accused bool, now time.Duration) {
	p := &r.probation
	if !accused {
		p.accusedSince, p.told = 0, false
	} else if p.accusedSince = cmp.Or(p.accusedSince, now); !p.told && now-p.accusedSince >= hearingFor {
		p.told = true
		r.log.Error("other voters' logs do not bear this disk out: some disks are another cluster's, or old. " +
			"Empty those of another cluster, and if this one is current and this cluster's, run admin vouch for this site")
	}
}

// setAsideUnconfirmed keeps the files, which may be the last copy of something in another cluster.
func (r *runner) setAsideUnconfirmed() error {
	h := r.host
	aside, err := os.MkdirTemp(h.DataDir, r.id.String()+"-*"+unconfirmedSuffix)
	if err != nil {
		return err
	}
	r.log.Warn("nothing shows that the replica's files are this cluster's; it will catch up from its group instead", "kept_in", aside)
	return errors.Join(os.Remove(aside), h.removeTombstones(r.id, ""), h.renameWhenRoom(r.id, aside))
}

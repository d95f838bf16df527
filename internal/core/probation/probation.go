package probation

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const (
	// A group has done without a replica once it has been led for this long.
	ledFor = time.Second
	// The operator is told of a dispute once it has lasted this long, since a foreign disk often finds itself out.
	disputeFor = 2 * time.Second
)

// Log is what a probation asks of its replica.
type Log interface {
	Status() *wire.ReplicaStatus
	Voters() ([]string, uint64)
	History() *wire.History
	Pedigree(thorough bool) *wire.Pedigree
	Alien(peer *wire.Heartbeat) bool
}

// Disk is the one that has the replica's files, and those of the node's other replicas.
type Disk interface {
	// Confirm has saved, when it returns, that the files are this cluster's. WholeDisk says that the rest is too.
	Confirm(wholeDisk bool)
	// Foreign reports whether any replica on the disk has called SetForeign.
	Foreign() bool
	SetForeign()
}

// Config is what a probation needs of its host.
type Config struct {
	// Network takes the messages that the replica may send.
	replica.Network
	Disk   Disk
	Logger *slog.Logger
	// Unconfirmed says that the files may be another cluster's.
	Unconfirmed bool
	// LeastVoters returns how many voters the group has by this cluster's own files.
	LeastVoters func() int
}

// Probation is the network of one replica. With confirmed files it holds nothing back, and describes
// the log to peers whose files are not.
type Probation struct {
	// Config's Unconfirmed stays set for as long as the probation lasts.
	Config
	log Log
	// unsettled is set until the replica has led or followed on files from before stamps.
	unsettled bool
	// pedigree is that of the log when it ended at pedigreeAt, or nil until a peer needs it.
	pedigree    *wire.Pedigree
	pedigreeAt  position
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
	unneeded      bool
}

// New returns the network for a new replica. Begin must follow.
func New(config Config) *Probation {
	return &Probation{Config: config, unsettled: config.Unconfirmed, heard: map[string]*wire.Heartbeat{}}
}

// Begin takes the replica, before that has had any message or tick.
func (p *Probation) Begin(log Log) {
	p.log = log
	if p.Unconfirmed {
		// A checkpoint may soon replace the entries.
		p.tracePedigree()
		p.leastVoters = p.LeastVoters()
	}
}

// Barred reports whether the replica must not stand in a recovery election.
func (p *Probation) Barred() bool { return p.Unconfirmed && !p.admitted }

// Unneeded reports whether the group does without the files. The host then stops the replica and sets them aside.
func (p *Probation) Unneeded() bool { return p.unneeded }

// Send implements replica.Network.
func (p *Probation) Send(to string, path replica.Path, envelope *wire.Envelope) {
	if heartbeat := envelope.Heartbeat; heartbeat != nil && (p.unsettled || p.heard[to].GetUnconfirmed()) {
		heartbeat.Unconfirmed, heartbeat.History = p.unsettled, p.history()
	}
	if p.Unconfirmed {
		elects := envelope.Pledge != nil || envelope.RecoveryElection != nil
		if envelope.DismissedAt != 0 || p.unneeded || elects && !p.admitted {
			return
		}
		if elects {
			p.end()
		}
	}
	p.Network.Send(to, path, envelope)
}

// Reply implements replica.Network.
func (p *Probation) Reply(to string, path replica.Path, reply *wire.Reply) {
	if p.Unconfirmed {
		reply.Voters, reply.MembersIndex, reply.Term = nil, 0, 0
	}
	p.Network.Reply(to, path, reply)
}

// Status is the replica's, with how its probation stands now. An operator may have vouched since the last message.
func (p *Probation) Status(now time.Duration) *wire.ReplicaStatus {
	if p.Unconfirmed {
		p.judge(now)
	}
	status := p.log.Status()
	if p.Unconfirmed && status.Trust != wire.Trust_VOUCHED {
		status.Unconfirmed, status.Disputed = !p.admitted, p.told
	}
	return status
}

// Review settles a replica that works. One that leads on probation is admitted as its group's only voter.
func (p *Probation) Review(status *wire.ReplicaStatus) {
	if status.Leading {
		p.ownDisk = true
		p.end()
	}
	if !p.Unconfirmed && status.Standing && status.Leader != "" {
		p.unsettled = false
	}
}

// Screen sees each message before the replica does, and takes out what that must not have.
func (p *Probation) Screen(from string, envelope *wire.Envelope, now time.Duration) {
	heartbeat := envelope.Heartbeat
	if heartbeat != nil {
		p.heard[from] = heartbeat
		if !borneOut(heartbeat) {
			// Another cluster's checkpoint shows nothing to be committed here.
			heartbeat.SavedTerm, heartbeat.SavedIndex = 0, 0
		}
		if p.Unconfirmed || !borneOut(heartbeat) {
			// Two clusters' logs differ, and that is no fork.
			heartbeat.AppliedTerm, heartbeat.Differs = 0, 0
		}
	}
	if !p.Unconfirmed {
		return
	}
	logs := p.judge(now)
	switch {
	// Another group's logs may be too alike to tell, but its replica shares the disk.
	case p.Disk.Foreign():
		p.unneeded = true
	case p.admitted:
		if heartbeat.GetLeading() && heartbeat.History != nil {
			p.end()
		}
	case logs.needless():
		p.unneeded = true
	case !heartbeat.GetLed():
	case p.ledSince == 0 || now-p.ledSince > 2*ledFor:
		p.ledSince = now
	case now-p.ledSince >= ledFor:
		p.unneeded = true
	}
	envelope.Raft, envelope.Consignments, envelope.WitnessCheckpoint = nil, nil, nil
	if !p.admitted {
		envelope.RecoveryElection = nil
	}
}

func (p *Probation) end() {
	if p.Unconfirmed {
		p.Unconfirmed = false
		p.Disk.Confirm(p.ownDisk)
	}
}

func (p *Probation) lastPosition() position {
	status := p.log.Status()
	return position{status.LastTerm, status.LastIndex}
}

func (p *Probation) tracePedigree() {
	p.pedigree, p.pedigreeAt = p.log.Pedigree(p.Unconfirmed), p.lastPosition()
}

func (p *Probation) history() *wire.History {
	if p.pedigree == nil {
		p.tracePedigree()
	}
	history := p.log.History()
	history.BorneOut, history.Pedigree = p.borneOut || !p.Unconfirmed, p.pedigree
	if p.lastPosition() != p.pedigreeAt {
		// Birthmarks stay true, but the contents may have changed.
		history.Pedigree = &wire.Pedigree{Birthmarks: p.pedigree.Birthmarks}
	}
	if status := p.log.Status(); status.Applied == 0 || status.Forgetful {
		for site, heartbeat := range p.heard {
			if heartbeat.HasState && heartbeat.NamesYou {
				history.Callers = append(history.Callers, site)
			}
		}
		slices.Sort(history.Callers)
	}
	return history
}

// judge compares the log of a replica on probation with those that it has heard of.
func (p *Probation) judge(now time.Duration) comparison {
	status := p.log.Status()
	voters, _ := p.log.Voters()
	own := &wire.Heartbeat{HasState: true, Unconfirmed: true, LastTerm: status.LastTerm, LastIndex: status.LastIndex, History: p.history()}
	logs := compare(own, voters, p.heard, p.leastVoters)
	logs.vouched, logs.alien = status.Trust == wire.Trust_VOUCHED, p.log.Alien
	if logs.foreign() {
		p.Disk.SetForeign()
	}
	p.borneOut, p.admitted, p.ownDisk = logs.borneOut(), logs.admitted(), logs.ownDisk()
	p.tellOfDispute(!p.admitted && logs.whole, now)
	return logs
}

func (p *Probation) tellOfDispute(disputed bool, now time.Duration) {
	if !disputed {
		p.disputedSince, p.told = 0, false
		return
	}
	p.disputedSince = cmp.Or(p.disputedSince, now)
	if !p.told && now-p.disputedSince >= disputeFor {
		p.told = true
		p.Logger.Error("other voters' logs do not bear this disk out: some disks are another cluster's, or old. " +
			"Empty those of another cluster, and if this one is current and this cluster's, run admin vouch for this site")
	}
}

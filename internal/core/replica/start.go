package replica

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/lineage"
	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/core/replica/replication"
	"example.com/kestrel/internal/core/replica/serving"
	"example.com/kestrel/internal/wire"
)

// New starts a replica from whatever its disk holds. Times are readings of one monotonic clock.
func New(config Config, machine Machine, now time.Duration) (*Replica, error) {
	config.CheckpointBytes = cmp.Or(config.CheckpointBytes, defaultCheckpointBytes)
	config.ChunkBytes = cmp.Or(config.ChunkBytes, defaultChunkBytes)
	config.CopiedChunks = cmp.Or(config.CopiedChunks, maxInflightBytes/config.ChunkBytes)
	config.KeptLogBytes = cmp.Or(config.KeptLogBytes, defaultKeptLogBytes)
	config.InflightBytes = max(min(cmp.Or(config.InflightBytes, maxInflightBytes), maxInflightBytes), replication.MaxAppendBytes)
	if config.Allow == nil {
		config.Allow = Ample
	}
	if config.FleetFormat == nil {
		config.FleetFormat = func() Format { return CurrentFormat }
	}
	if config.Drained == nil {
		config.Drained = func(string) bool { return false }
	}
	config.WriteBytes = cmp.Or(config.WriteBytes, defaultWriteBytes)
	r := &Replica{Config: config, machine: machine}
	r.origin = r.randomID()
	saved := r.Disk.Open()
	r.assemble(cmp.Or(saved.Identity, &wire.Identity{}), now)
	if err := r.load(); err != nil {
		return nil, err
	}
	if saved.Backlog != nil {
		if err := r.replay(saved.Backlog); err != nil {
			return nil, err
		}
	}
	if !r.readsEntries(saved.Entries) {
		return nil, r.halted
	}
	if err := r.log.Append(saved.Entries); err != nil {
		return nil, fmt.Errorf("load the log: %w", err)
	}
	r.noteBarriers(saved.Entries)
	r.fit()
	r.identity.Hollow = saved.Disproved || !r.remembers()
	r.evidence.StartIn(r.MachineID, saved.Proven, saved.BrokenEnd)
	if saved.Disproved {
		r.evidence.Disprove()
	}
	if !r.hasState() {
		r.evidence.StartEmpty()
	}
	if !saved.Proven {
		r.beginRun()
		if saved.Disproved {
			r.Logger.Warn("the disk is older than its mark, and has lost writes; it counts as empty until it has caught up")
		} else if r.hasState() {
			r.Logger.Info("disk is not proven current; catching up under a new identity")
		}
	}
	r.startRaft(r.identity.Term)
	return r, nil
}

// assemble makes the replica's parts.
func (r *Replica) assemble(identity *wire.Identity, now time.Duration) {
	if r.Exposures == nil {
		r.Exposures = new(lineage.Exposures).Add
	}
	r.identity = identity
	r.evidence = lineage.New(r.Site, identity, r.Exposures)
	r.log = raftlog.New(r.Disk.ReadLog)
	r.writer = raftlog.NewWriter(r.save)
	r.detector = detector.New(r.Site, r.writer)
	r.newServer()
	r.sender = replication.NewSender(replicated{r}, r.ChunkBytes)
	r.inbox = replication.NewInbox(replicated{r}, r.log, r.WriteBytes)
	r.SetTime(now)
	r.lastTick = now - TickPeriod
	r.election.lostAt = now
	r.strainedAt = longAgo
}

func (r *Replica) newServer() {
	r.server = serving.New(served{r}, r.machine)
	r.server.Panicked = r.ReadPanicked
	r.server.SetTime(r.now)
}

// Found gives an empty replica the state that every founder of the group starts from, and calls
// done once that is saved. The founders then hold a recovery election, just as after a power cut. A replica
// that has state or has seen a term does nothing.
func (r *Replica) Found(voters []string, commands [][]byte, done func()) {
	if r.founder = true; r.hasState() || r.identity.Term > 0 || r.snapshots.fetch != nil || r.table.saving != nil {
		done()
		return
	}
	founding := &wire.Membership{Index: 1, VotersIndex: 1, Desired: &wire.DesiredVoters{Sites: voters}}
	for i, site := range voters {
		founding.Members = append(founding.Members, &wire.Member{Replica: uint64(i + 1), Site: site})
		founding.Voters = append(founding.Voters, uint64(i+1))
	}
	for _, command := range commands {
		applyAs(r.machine, new(BaseFormat), &wire.Proposal{Format: uint32(BaseFormat), Command: command}, 1, false)
	}
	r.machine.Save()
	checkpoint := &wire.Checkpoint{Index: foundingIndex, Term: 1, Membership: founding, Format: uint32(BaseFormat)}
	r.replaceState(r.table.take(), checkpoint, func() { r.identity.Hollow = false }, done)
}

// replaceState puts a state in place of the saved one and the log. It is staged like a snapshot, and Raft gets no message meanwhile.
// What switching does to the identity is saved in the write that switches.
func (r *Replica) replaceState(state []Change, checkpoint *wire.Checkpoint, switching, done func()) {
	r.snapshots.fetch, r.snapshots.leftover = &fetch{staged: true}, leftover{}
	write := StateWrite{Generation: r.identity.Generation + 1, Clear: true, Changes: state, Checkpoint: checkpoint}
	r.Disk.Save(write, func() {
		r.identity.Generation++
		switching()
		r.writer.Append(raftlog.Write{Clear: true}, func() {
			r.snapshots.fetch = nil
			must(r.load())
			r.startRaft(r.identity.Term)
			done()
		})
	})
}

// AwaitAllFounders follows Found in a group whose first election must not do without one of them.
func (r *Replica) AwaitAllFounders() { r.founder = false }

// load replaces the state machine, the membership and the log with the saved checkpoint.
func (r *Replica) load() error {
	view := r.Disk.View(r.identity.Generation)
	defer view.Close()
	r.table = table{disk: r.Disk, generation: r.identity.Generation}
	if selective, ok := r.machine.(Selective); ok {
		r.table.reread = selective.Rereads()
	}
	checkpoint := view.Checkpoint()
	r.log.Reset(checkpoint.GetIndex())
	if !r.reads(checkpoint.GetFormat()) {
		return r.halted
	}
	if checkpoint == nil {
		checkpoint = &wire.Checkpoint{Membership: &wire.Membership{}}
	} else if err := r.log.ApplySnapshot(raftSnapshot(checkpoint)); err != nil {
		return fmt.Errorf("load the checkpoint: %w", err)
	}
	r.table.saved = checkpoint
	if r.detector.SetWitness(checkpoint.Witness); checkpoint.Witness {
		r.log.Note(r.identity.NotedTerm, r.identity.NotedIndex)
	}
	// The disk learns the state's size, and can drop what a snapshot replaced, with the next checkpoint.
	r.footprint.kept, r.footprint.savedLive = 0, math.MaxInt
	r.applied, r.appliedTerm, r.appliedOrigin, r.barrier = checkpoint.Index, checkpoint.Term, checkpoint.Origin, 0
	r.identity.Commit = max(r.identity.Commit, checkpoint.Index)
	r.identity.Term = max(r.identity.Term, checkpoint.Term)
	r.format = max(Format(checkpoint.Format), BaseFormat)
	r.arrivals = raftlog.Arrivals{}
	r.forks.restart(checkpoint)
	r.comparison.restart(checkpoint, r.now)
	r.embargoCheckpoint()
	r.setMembership(checkpoint.Membership)
	if err := r.machine.Load(&r.table, r.scanner(view)); err != nil {
		return fmt.Errorf("load the state: %w", err)
	}
	setFormat(r.machine, r.format)
	return nil
}

// replay applies and saves the part of a log that was too long to hold, a piece at a time.
func (r *Replica) replay(backlog Backlog) error {
	commit := r.identity.Commit
	defer func() { r.identity.Commit = commit }()
	// Raft is needed only to work out the changes of membership.
	r.identity.Commit = r.applied
	r.startRaft(r.identity.Term)
	for {
		entries, err := backlog.Next()
		if err != nil || len(entries) == 0 {
			return err
		}
		if !r.readsEntries(entries) {
			return r.halted
		}
		for _, entry := range entries {
			r.apply(entry)
		}
		write := r.takeCheckpoint()
		backlog.Save(write)
		r.table.finish(write.Checkpoint)
		must(r.log.ApplySnapshot(raftSnapshot(write.Checkpoint)))
		r.fit()
	}
}

// startRaft replaces the Raft node. Nothing may be on its way to the log.
func (r *Replica) startRaft(term uint64) {
	must(r.log.SetHardState(&raftpb.HardState{Term: &term, Vote: new(r.identity.Vote), Commit: new(r.identity.Commit)}))
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.identity.Replica,
		HeartbeatTick:             1,
		ElectionTick:              transferTicks,
		Storage:                   raftStorage{r.log, r},
		Applied:                   r.applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             replication.MaxAppendBytes,
		MaxCommittedSizePerReady:  maxUncommittedBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           replication.MaxInflightAppends,
		MaxInflightBytes:          uint64(r.InflightBytes),
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		StepDownOnRemoval:         true,
		Logger:                    quietLogger{},
	})
	must(err)
	r.node = node
	r.setRole(raft.StateFollower, 0)
}

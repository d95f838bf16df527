package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// Format numbers all that nodes save and say to each other. Each log entry names one, and keeps that
// meaning for ever, so replicas that apply it before and after an upgrade agree.
//
// A fleet stays in its format until an operator turns on the next. Until then a release must write and
// send nothing that the previous one would misread. See "Formats" in docs/architecture.md.
type Format uint32

// The formats. A release that changes what an existing command does adds one. No release wrote the numbers between them.
const (
	// Format030 is that of releases up to 0.3.0, which named none.
	Format030 Format = 0
	Format040 Format = 2
	Format050 Format = 5
	Format060 Format = 6
	Format070 Format = 7
	Format080 Format = 8

	// BaseFormat is that of a fleet which has turned on no other. Groups are always founded in it, so that founders
	// of different releases start from the same state.
	BaseFormat = Format060
	// CurrentFormat is the newest that this release reads and can write.
	CurrentFormat = Format080
)

// ErrNewerFormat says that a later release wrote part of a group's log or state. The replica has
// saved none of it, and its disk is intact.
var ErrNewerFormat = errors.New("a later release of Kestrel wrote this group's data: upgrade this node")

// ErrUnreleasedFormat says the same of a build from between two releases, whose entries this one would misread.
var ErrUnreleasedFormat = errors.New("an unreleased build of Kestrel wrote this group's data, and this release cannot read it")

// Versioned is a Machine with commands whose meaning differs between formats.
type Versioned interface {
	// SetFormat gives the format of the commands that are applied next, and in which the state is saved.
	SetFormat(format Format)
}

// Dated is a Machine that keeps a history.
type Dated interface {
	// SetWallTime gives the Unix time at which the next commands were proposed, or zero.
	SetWallTime(unixMs int64)
}

// Halted returns why the replica can go no further, if so. Its process must then stop.
func (r *Replica) Halted() error { return r.halted }

// reads reports whether the replica may go on with data of a format, and halts it if not.
func (r *Replica) reads(format uint32) bool {
	if r.halted == nil {
		r.halted = Format(format).check()
	}
	return r.halted == nil
}

func (f Format) check() error {
	switch {
	case f > CurrentFormat:
		return fmt.Errorf("%w (the data has format %d, and this release reads up to %d)", ErrNewerFormat, f, CurrentFormat)
	case f == Format030, f == Format040, f >= Format050:
		return nil
	}
	return fmt.Errorf("%w (the data has format %d)", ErrUnreleasedFormat, f)
}

func (r *Replica) readsEntries(entries []*raftpb.Entry) bool {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal && !r.reads(decodeProposal(entry).Format) {
			break
		}
	}
	return r.halted == nil
}

// advance raises the format of a group's state to that of its next entry, and returns the one in which to apply that.
// Nodes hear of a new format at different times, and a state never goes back: entries of formats 6 7 6 are applied in 6 7 7.
func (f *Format) advance(entry Format) Format {
	*f = max(*f, entry, BaseFormat)
	if entry < BaseFormat {
		return entry
	}
	return *f
}

// applyAs executes a proposal's command on a state of some format, which it advances.
func applyAs(machine Machine, state *Format, proposal *wire.Proposal, index uint64, wantAnswer bool) []byte {
	setFormat(machine, state.advance(Format(proposal.Format)))
	if dated, ok := machine.(Dated); ok {
		dated.SetWallTime(proposal.AtMs)
	}
	if fenced, ok := machine.(Fenced); ok {
		fenced.SetEra(EraOf(proposal.Term), proposal.KnownFence)
	}
	return machine.Apply(index, proposal.Command, wantAnswer)
}

func setFormat(machine Machine, format Format) {
	if versioned, ok := machine.(Versioned); ok {
		versioned.SetFormat(format)
	}
}

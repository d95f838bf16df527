package steward

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// Founders are asked again after a pause that grows from the first of these to the second.
	firstFounderPause, lastFounderPause = 50 * time.Millisecond, time.Second
	// They have so many pauses to answer.
	founderPatience = 3
	// A site that waits for founders says so this often.
	founderReminder = 10 * time.Second
	// Every node fetches each new map of the root. So after a commit of charters it waits this long for each group of the cluster.
	charterGap = 20 * time.Millisecond
)

// canvass asks a group's founders for the IDs of their disks, again and again, until done is content or ctx ends.
func (s *Steward) canvass(ctx context.Context, id group.ID, founders []string, done func(roll) bool) {
	reminded := time.Now()
	for wait, live := firstFounderPause, true; live; wait, live = min(wait+wait/4, lastFounderPause), sleep.For(ctx, wait) {
		round, cancel := context.WithTimeout(ctx, founderPatience*wait)
		r := callRoll(founders, s.Prober.AskDisks(round, founders))
		cancel()
		if done(r) {
			return
		}
		if time.Since(reminded) >= founderReminder {
			reminded = time.Now()
			s.Log.Warn("waiting to found a group until all its founders run, on disks that were formatted for this founding",
				"group", id.String(), "silent", r.silent, "not_formatted", r.unformatted)
		}
	}
}

// unchartered lists the cluster's first groups that have no charter yet.
func unchartered(atlas directory.Atlas) (quorums []*wire.Quorum) {
	for _, charter := range atlas.Root().GetCharters() {
		if len(charter.Disks) > 0 {
			continue
		}
		if quorum := atlas.Quorum(group.ID(charter.Group)); quorum != nil && quorum.MembersIndex == 0 {
			quorums = append(quorums, quorum)
		}
	}
	return quorums
}

// WriteCharters has the node write the charters of the cluster's first groups whenever it leads the root, until all have one.
func (s *Steward) WriteCharters(ctx context.Context) {
	for len(unchartered(s.Maps.Atlas())) > 0 {
		wait := lastFounderPause
		if status := s.rootReplica(); status.GetLeading() {
			s.charterWhileLeading(ctx, s.Incarnation())
			wait = firstFounderPause
		} else if status.GetLeader() == "" && slices.Contains(s.Maps.Atlas().Quorum(group.Root).GetVoters(), s.Site) {
			wait = firstFounderPause
		}
		if !sleep.For(ctx, wait) {
			return
		}
	}
}

func (s *Steward) rootReplica() *wire.ReplicaStatus {
	for _, status := range s.Host.Replicas() {
		if group.ID(status.Group) == group.Root {
			return status
		}
	}
	return nil
}

func (s *Steward) charterWhileLeading(ctx context.Context, incarnation uint64) {
	var canvassers sync.WaitGroup
	defer canvassers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quorums := unchartered(s.Maps.Atlas())
	ready := make(chan *wire.Charter, len(quorums))
	for _, quorum := range quorums {
		canvassers.Go(func() {
			s.canvass(ctx, group.ID(quorum.Group), quorum.Voters, func(r roll) bool {
				if r.disks != nil {
					ready <- &wire.Charter{Group: quorum.Group, Disks: r.disks}
				}
				return r.disks != nil
			})
		})
	}
	for left, wait := len(quorums), firstFounderPause; left > 0 && sleep.For(ctx, wait) && s.rootReplica().GetLeading(); {
		var charters []*wire.Charter
		for len(ready) > 0 {
			charters = append(charters, <-ready)
		}
		if wait = firstFounderPause; len(charters) == 0 {
			continue
		}
		if err := s.commitCharters(ctx, incarnation, charters); err != nil {
			s.Log.Debug("the charters will be written again", "error", err)
			return
		}
		left, wait = left-len(charters), time.Duration(len(s.Maps.Atlas().Root().Charters))*charterGap
	}
}

func (s *Steward) commitCharters(ctx context.Context, incarnation uint64, charters []*wire.Charter) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return s.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
		change := &wire.Change{}
		for _, charter := range charters {
			if len(directory.CharterOf(root, group.ID(charter.Group)).GetDisks()) == 0 {
				change.Charters, change.Incarnation = append(change.Charters, charter), incarnation
			}
		}
		return change, nil
	})
}

package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/lab/searchload"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	searchFile = "search.history"
	roundsFile = "rounds.history"
)

// runSearch runs the hosts and askers of some sites from a little before the traffic until ctx ends.
func (m Machine) runSearch(ctx context.Context, own sites, start time.Time) error {
	if !m.Workload.Searches() {
		return nil
	}
	sleep.For(ctx, time.Until(start)-2*searchWarmup)
	assignment := searchAssignment{Config: m.searchConfig(m.Workload, own), Log: filepath.Join(m.Dir, searchFile)}
	return assignment.run(ctx, func(*searchload.Load) {})
}

// readSearch returns the answers in some directories, and the histories to exchange. Answers are not
// exchanged, so every checker needs every round of reports: each is addressed to them all.
func (m Machine) readSearch(dirs []string, checkers int) (h *searchcheck.History, paths []string, err error) {
	if h = new(searchcheck.History); !m.Workload.Searches() {
		return h, nil, nil
	}
	for _, dir := range dirs {
		if err := h.Read(filepath.Join(dir, searchFile)); err != nil {
			return nil, nil, err
		}
	}
	file, err := os.Create(filepath.Join(m.Dir, roundsFile))
	if err != nil {
		return nil, nil, err
	}
	rounds := history.NewWriter(file)
	for _, round := range h.Rounds {
		for machine := range checkers {
			rounds.Add(history.Op{
				Kind: history.Round, Record: uint32(machine), Controller: int32(round.Site), Sequence: round.Number,
				Value: uint64(round.Mood), Due: round.Made, Start: round.Made, End: round.Made,
			})
		}
	}
	h.Rounds = nil
	return h, []string{file.Name()}, errors.Join(rounds.Close(), file.Close())
}

// takeRounds moves the rounds out of the exchanged operations, and returns the rest.
func takeRounds(h *searchcheck.History, ops []history.Op) []history.Op {
	return slices.DeleteFunc(ops, func(op history.Op) bool {
		if op.Kind == history.Round {
			h.Rounds = append(h.Rounds, searchcheck.Round{
				Site: int(op.Controller), Number: op.Sequence, Mood: searchcheck.Mood(op.Value), Made: op.End,
			})
		}
		return op.Kind == history.Round
	})
}

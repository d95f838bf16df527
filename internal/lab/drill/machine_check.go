package drill

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/searchcheck"
)

const wanExternal = "external"

// copiesDir holds a directory for each machine that has left the check of its files to this one.
const copiesDir = "from"

// Share is one machine's verdict on its share of the records.
type Share struct {
	Machine string `json:"machine"`
	// Copied names the other machines whose histories this one brought to the check.
	Copied   []string             `json:"copied,omitempty"`
	Problems string               `json:"problems,omitempty"`
	Summary  *check.Summary       `json:"summary"`
	Search   *searchcheck.Summary `json:"search,omitempty"`
}

// Check exchanges histories with the other checkers, which must be doing the same, and checks this
// machine's share of the records. Without a list of checkers, every machine that ran load is one.
func (m Machine) Check(ctx context.Context, run check.Run, checkers []string) (*Share, error) {
	if len(checkers) == 0 {
		checkers = m.loaders()
	}
	if !slices.Contains(checkers, m.Host) {
		return nil, fmt.Errorf("%s is not among the machines that check", m.Host)
	}
	share := &Share{Machine: m.Host}
	dirs, err := m.gather(share)
	if err != nil {
		return nil, err
	}
	searched, paths, err := m.readSearch(dirs, len(checkers))
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs {
		paths = append(paths, filepath.Join(dir, historyFile))
	}
	var peers []string
	for _, host := range checkers {
		peers = append(peers, m.checkerAddr(host))
	}
	listener, err := net.Listen("tcp", m.checkerAddr(m.Host))
	if err != nil {
		return nil, err
	}
	ops, err := history.Exchange(ctx, listener, peers, paths)
	if err != nil {
		return nil, err
	}
	ops = takeRounds(searched, ops)
	m.Progress("checking %d operations", len(ops))
	run.Sites = int32(len(m.fleet))
	run.QuorumRoundTrips = m.quorumRoundTrips()
	share.Summary = check.Check(run, ops)
	if m.Workload.Searches() {
		share.Search = m.checkSearch(searched, run, m.Workload.Hosts)
	}
	return share, nil
}

// gather lists this machine's directory and its copies of others', and notes in the share whose
// they are and what problems their loads had.
func (m Machine) gather(share *Share) (dirs []string, err error) {
	copies, err := os.ReadDir(filepath.Join(m.Dir, copiesDir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	dirs = []string{m.Dir}
	for _, entry := range copies {
		share.Copied = append(share.Copied, entry.Name())
		dirs = append(dirs, filepath.Join(m.Dir, copiesDir, entry.Name()))
	}
	var problems []string
	for i, machine := range slices.Concat([]string{m.Host}, share.Copied) {
		text, err := os.ReadFile(filepath.Join(dirs[i], problemsFile))
		if err == nil {
			problems = append(problems, machine+": "+string(text))
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	share.Problems = strings.Join(problems, "\n")
	return dirs, nil
}

// Merge gives the verdict from the files that hold each machine's share.
func (p *Plan) Merge(paths []string) (*Result, error) {
	missing := slices.Clone(p.loaders())
	var shares []*Share
	for _, path := range paths {
		share := new(Share)
		if err := readJSON(path, share); err != nil {
			return nil, err
		}
		for _, machine := range append(share.Copied, share.Machine) {
			place := slices.Index(missing, machine)
			if place < 0 || share.Summary == nil {
				return nil, fmt.Errorf("%s is not a share of this plan, or repeats one", path)
			}
			missing = slices.Delete(missing, place, place+1)
		}
		if shares = append(shares, share); fmt.Sprint(share.Summary.Run) != fmt.Sprint(shares[0].Summary.Run) {
			return nil, fmt.Errorf("%s was checked against other times or faults than %s", path, paths[0])
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("no verdict without the shares of %v", missing)
	}
	result := &Result{Drill: "fleet", WAN: wanExternal}
	result.fill(mergeShares(shares[0].Summary.Run, shares, result), p.layout, p.Workload)
	return result, nil
}

// mergeShares returns the summary of all records, and puts the problems and the verdict on search in the result.
func mergeShares(run check.Run, shares []*Share, result *Result) *check.Summary {
	total := check.Check(run, nil)
	var searched searchcheck.Summary
	for _, share := range shares {
		total.Merge(share.Summary)
		if share.Search != nil {
			searched.Merge(share.Search)
		}
		if share.Problems != "" {
			result.Problems = append(result.Problems, share.Problems)
		}
	}
	if searched.Violations != nil {
		result.addSearch(&searched)
	}
	return total
}

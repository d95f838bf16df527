package revert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/reservation"
)

// homesAtOnce bounds the homes that are being compared, and with them the memory for records that do not differ.
const homesAtOnce = 16

// Request says what to revert.
type Request struct {
	Client *client.Client
	// Prefix is as in a certificate.
	Prefix string
	// Past has the records as they were, and History what has happened since.
	Past    *backupfile.File
	History *History
	// OtherCluster allows a backup of another cluster with the same name.
	OtherCluster bool
	// Timeout bounds each call, and how long an owner may take to release a record.
	Timeout time.Duration
}

// Plan is what a revert would do.
type Plan struct {
	Request
	// Warnings says where batches may be undone in part.
	Warnings []string

	values *spool
	mu     sync.Mutex
	homes  []*homePlan
	left   []Left
}

// Left is a record, or a whole home, that stays as it is.
type Left struct {
	Home string `json:"home"`
	// Key is empty for a home.
	Key    string `json:"key,omitempty"`
	Reason Reason `json:"reason"`
	Detail string `json:"detail"`
}

// Reason says why something was left.
type Reason string

// The reasons.
const (
	// Changed is for a unit of which a record has changed since the plan was made.
	Changed Reason = "changed"
	// Held is for a unit whose owner did not release it in time.
	Held Reason = "held"
	// NoRoom is for a unit that a quota or a limit refuses.
	NoRoom Reason = "no_room"
	// AliasTaken is for a record that has been reverted without an alias, which could not be claimed for it.
	AliasTaken Reason = "alias_taken"
	// Straddles is for a unit that was written in one batch with a record outside the prefix.
	Straddles Reason = "straddles"
	// Unreachable is for a home that cannot be read or written, as when its cell has no majority.
	Unreachable Reason = "unreachable"
	// Unsaved is for a home that the backup could not read, and Missing for one that the cluster lacks.
	Unsaved Reason = "unsaved"
	Missing Reason = "missing"
)

// checkOrigin refuses the backup of another cluster, since a revert deletes whatever its backup lacks. Names need not differ.
func (r Request) checkOrigin(cluster *kestrelv1.PlanRevertResponse) error {
	past := r.Past.Summary
	refounded := past.Incarnation != 0 && past.Incarnation != cluster.Incarnation
	switch {
	case past.Cluster != cluster.Cluster:
		return fmt.Errorf("%w: the backup is of the cluster %q, and this is %q", client.ErrInvalid, past.Cluster, cluster.Cluster)
	case !r.OtherCluster && (past.ClusterId != cluster.ClusterId || refounded):
		return fmt.Errorf("%w: the backup is of another cluster that is called %q too. If this one was restored from that, add --other-cluster",
			client.ErrInvalid, past.Cluster)
	}
	return nil
}

// NewPlan compares the backup with the cluster, and changes nothing. The plan must be closed.
func NewPlan(ctx context.Context, request Request) (_ *Plan, err error) {
	bounded, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	cluster, err := kestrelv1.NewBackupClient(request.Client.Conn()).PlanRevert(bounded, &kestrelv1.PlanRevertRequest{Prefix: request.Prefix})
	if err != nil {
		return nil, err
	}
	if err := request.checkOrigin(cluster); err != nil {
		return nil, err
	}
	p := &Plan{Request: request}
	if p.values, err = newSpool(); err != nil {
		return nil, err
	}
	if err := cmp.Or(p.compareAll(ctx, cluster.Homes), p.values.buffer.Flush(), ctx.Err()); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	if len(cluster.Homes) == 0 && len(p.left) == 0 {
		return nil, errors.Join(fmt.Errorf("%w: the prefix %q covers no home", client.ErrInvalid, request.Prefix), p.Close())
	}
	slices.SortFunc(p.homes, func(a, b *homePlan) int { return strings.Compare(a.name, b.name) })
	slices.Sort(p.Warnings)
	return p, nil
}

// Close frees the plan's temporary file.
func (p *Plan) Close() error { return p.values.file.Close() }

// covers leaves out reservations, which stand for what runs on hosts now.
func (p *Plan) covers(key string) bool {
	return limits.Covers(p.Prefix, key) && !strings.HasPrefix(key, reservation.HomePrefix(limits.HomeOf(key)))
}

func (p *Plan) compareAll(ctx context.Context, homes []string) error {
	var comparisons errgroup.Group
	comparisons.SetLimit(homesAtOnce)
	defer comparisons.Wait() //nolint:errcheck // A comparison notes its failure in the plan.
	compare := func(home string, past *pastHome) {
		comparisons.Go(func() error {
			p.compare(ctx, home, past)
			return nil
		})
	}
	saved := map[string]*kestrelv1.BackupHome{}
	for _, home := range p.Past.Summary.Homes {
		saved[home.Name] = home
	}
	past := newPastHome()
	err := p.Past.Pages(func(page *kestrelv1.BackupPage) error {
		if _, opened := limits.Opens(p.Prefix, page.Home); !opened {
			return nil
		}
		if err := p.addPage(past, page); err != nil || page.Next != "" {
			return err
		}
		switch _, exists := slices.BinarySearch(homes, page.Home); {
		case !exists && len(past.records) > 0:
			p.leave(Left{Home: page.Home, Reason: Missing, Detail: "the cluster has no such home: add it, and run the command again"})
		case exists && saved[page.Home].Lost:
			p.leave(Left{Home: page.Home, Reason: Unsaved, Detail: "the backup does not have it as of that time"})
		case exists:
			compare(page.Home, past)
		}
		past = newPastHome()
		return ctx.Err()
	})
	for _, home := range homes {
		switch {
		case err != nil, saved[home] != nil:
		case p.Past.Summary.Realm != nil:
			p.leave(Left{Home: home, Reason: Unsaved, Detail: "the backup is of only some realms' homes, and lacks it"})
		case p.Past.Summary.Partial || p.Past.Summary.RecoveryToken != "":
			p.leave(Left{Home: home, Reason: Unsaved, Detail: "the backup is a salvage that lacks it"})
		default:
			// It has been added since.
			compare(home, newPastHome())
		}
	}
	return err
}

func (p *Plan) addPage(past *pastHome, page *kestrelv1.BackupPage) error {
	for _, r := range page.Records {
		if r.IsAlias {
			// It follows the record that lists it.
			continue
		}
		if p.covers(r.Key) {
			if err := past.add(r, p.values); err != nil {
				return err
			}
		} else if r.Bundle != "" {
			past.outside[lotOf(r)] = r.Key
		}
	}
	return nil
}

// compare plans one home. Its batches are read after its records, so that they include all that the list may show in part.
func (p *Plan) compare(ctx context.Context, home string, past *pastHome) {
	names, _ := limits.Opens(p.Prefix, home)
	c := &comparison{past: past, history: cmp.Or(p.History.homes[home], newHomeHistory()), covers: p.covers}
	for record, err := range p.Client.List(ctx, client.Filter{Prefix: home + "/" + names, Values: true}) {
		if err != nil {
			p.leave(Left{Home: home, Reason: Unreachable, Detail: err.Error()})
			return
		}
		c.see(record)
	}
	if !c.finishList() {
		return
	}
	var err error
	if c.history.position != "" {
		err = c.history.catchUp(ctx, p.Client, home, p.Timeout)
	}
	if err != nil && !errors.Is(err, client.ErrCompacted) {
		p.leave(Left{Home: home, Reason: Unreachable, Detail: err.Error()})
		return
	}
	units, straddling := c.units()
	p.leave(straddling...)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.Warnings = append(p.Warnings, "home "+home+" no longer has the changes after the end of the backup, so their batches are not known, and are undone record by record")
	}
	p.homes = append(p.homes, &homePlan{name: home, units: units})
}

func (p *Plan) leave(left ...Left) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left = append(p.left, left...)
}

// Left lists what the plan leaves, and after Run also what that has left, in key order.
func (p *Plan) Left() []Left {
	slices.SortFunc(p.left, func(a, b Left) int { return cmp.Or(strings.Compare(a.Home, b.Home), strings.Compare(a.Key, b.Key)) })
	return p.left
}

// Change is what a revert does to one record.
type Change struct {
	Key    string `json:"key"`
	Action Action `json:"action"`
	// Owner and Version are the present ones.
	Owner   string `json:"owner,omitempty"`
	Version uint64 `json:"version"`
}

// Action is a kind of change.
type Action string

// The actions.
const (
	// Rewrite gives a record its old value.
	Rewrite Action = "rewrite"
	// Recreate makes one that has been deleted since.
	Recreate Action = "recreate"
	// Delete removes one that has been created since.
	Delete Action = "delete"
)

// Changes yields the plan's, home by home.
func (p *Plan) Changes() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for _, home := range p.homes {
			for _, u := range home.units {
				for _, r := range u {
					if r.action != "" && !yield(Change{r.Key, r.action, r.owner, r.Seen.GetVersion()}) {
						return
					}
				}
			}
		}
	}
}

// Counts says how many records get each action.
type Counts struct {
	Rewritten int `json:"rewritten"`
	Recreated int `json:"recreated"`
	Deleted   int `json:"deleted"`
}

// Total is their sum.
func (c Counts) Total() int { return c.Rewritten + c.Recreated + c.Deleted }

func (c *Counts) add(action Action) {
	switch action {
	case Rewrite:
		c.Rewritten++
	case Recreate:
		c.Recreated++
	case Delete:
		c.Deleted++
	}
}

// Counts sums up the plan's changes.
func (p *Plan) Counts() (counts Counts) {
	for change := range p.Changes() {
		counts.add(change.Action)
	}
	return counts
}

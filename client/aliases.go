package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// Aliases changes the further keys by which [Client.Resolve] finds a record. It is part of a put or a creation, and applies with
// that or not at all. A record has up to 16 aliases, and keeps them through failovers until they are removed or it is deleted.
type Aliases struct {
	// Add has keys, in any homes, that the caller may write. If another record has one, the write fails with [ErrAliasTaken].
	Add []string
	// Remove goes first, and passes over those that the record lacks.
	Remove []string
	// Take adds a free number of each pool, unless the record has one of it. If there is none, the write fails with [ErrNoNumber].
	Take []Numbers
}

// Numbers is a pool of unique numbers, such as addresses. It needs no setting up. Each number is an alias of the record
// that has taken it, so it is free again once that has lost the alias, however that happens.
type Numbers struct {
	// Prefix begins the aliases, and ends in a slash: "nyc/ip/".
	Prefix string
	// First and Last are both in the pool, and below 2^53.
	First, Last uint64
}

// Alias is the key of a number, to resolve or remove it, or to ask for that very one.
func (n Numbers) Alias(number uint64) string { return limits.NumberAlias(n.Prefix, number) }

// Among returns the pool's number among a record's aliases.
func (n Numbers) Among(aliases []string) (number uint64, found bool) {
	return limits.FindNumber(aliases, n.Prefix, n.First, n.Last)
}

// Aliasing changes the record's aliases with a put. To add any takes one more round trip, and a majority in their cells.
func Aliasing(change Aliases) WriteOption { return func(m *Mutation) { m.Aliases = &change } }

// Aliased gives aliases to the record of [Session.Create].
func Aliased(change Aliases) AcquireOption { return AliasedAt("", change) }

// AliasedAt gives aliases to one of the records of [Session.CreateBundle].
func AliasedAt(key string, change Aliases) AcquireOption {
	return func(t *terms) {
		if t.aliases == nil {
			t.aliases = map[string]*Aliases{}
		}
		all := t.aliases[key]
		if all == nil {
			all = &Aliases{}
		}
		t.aliases[key] = &Aliases{slices.Concat(all.Add, change.Add), slices.Concat(all.Remove, change.Remove), slices.Concat(all.Take, change.Take)}
	}
}

// Resolve reads the record that has an alias, linearizably, or fails with [ErrNotFound]. It takes two round trips, and the right to read both keys.
func (c *Client) Resolve(ctx context.Context, alias string) (Record, error) {
	if err := checkKey(alias); err != nil {
		return Record{}, err
	}
	return read(ctx, c, func(ctx context.Context, api kestrelv1.OwnershipClient) (Record, error) {
		response, err := api.Resolve(ctx, &kestrelv1.ResolveRequest{Alias: alias})
		return recordOf(response.GetRecord()), err
	})
}

// Aliases returns the record's, in order, as they were granted or as the lease's last acknowledged change left them.
// The caller must not change the slice.
func (l *Lease) Aliases() []string {
	l.session.mu.Lock()
	defer l.session.unlock()
	if l.aliases == nil {
		return nil
	}
	return l.aliases.keys
}

// Number returns the one that the record has of a pool, among [Lease.Aliases].
func (l *Lease) Number(pool Numbers) (number uint64, found bool) { return pool.Among(l.Aliases()) }

// knownAliases is what a record had at a version.
type knownAliases struct {
	keys    []string
	version uint64
}

func (l *Lease) noteAliases(aliases []string, version uint64) {
	if l.aliases != nil && l.aliases.version > version {
		return
	}
	l.aliases = &knownAliases{version: version}
	for _, alias := range aliases {
		l.aliases.keys = append(l.aliases.keys, strings.Clone(alias))
	}
}

// check accepts nil. It turns away what the protocol cannot carry, and the node checks the rest.
func (a *Aliases) check() error {
	if a == nil {
		return nil
	}
	problems := []error{limits.Aliases(a.Add), limits.Aliases(a.Remove)}
	if len(a.Take) > limits.RecordAliases {
		return fmt.Errorf("%d numbers are over the limit of %d aliases for one record", len(a.Take), limits.RecordAliases)
	}
	for _, pool := range a.Take {
		problems = append(problems, limits.Numbers(pool.Prefix, pool.First, pool.Last))
	}
	return errors.Join(problems...)
}

func (a *Aliases) clone() *Aliases {
	if a == nil {
		return nil
	}
	return &Aliases{slices.Clone(a.Add), slices.Clone(a.Remove), slices.Clone(a.Take)}
}

// message is nil for nil.
func (a *Aliases) message() *kestrelv1.AliasChange {
	if a == nil {
		return nil
	}
	change := &kestrelv1.AliasChange{Add: a.Add, Remove: a.Remove}
	for _, pool := range a.Take {
		change.Take = append(change.Take, &kestrelv1.Numbers{Prefix: pool.Prefix, First: pool.First, Last: pool.Last})
	}
	return change
}

func (t terms) checkAliases(first string) error {
	mates := t.create.GetMates()
	for key, change := range t.aliases {
		switch {
		case t.create == nil:
			return errors.New("only a creation or a put can change aliases")
		case key == "" && (len(mates) > 0 || len(t.aliases) > 1):
			return errors.New("name the record of the bundle that the aliases are for")
		case key != "" && key != first && !slices.ContainsFunc(mates, func(mate *kestrelv1.Creation_Mate) bool { return mate.Key == key }):
			return fmt.Errorf("aliases are given to %q, which is not among the records that are created", key)
		}
		if err := change.check(); err != nil {
			return err
		}
	}
	return nil
}

// addAliases puts the changes in the creation.
func (t terms) addAliases(first string) {
	if t.create.Aliases = t.aliases[first].message(); t.create.Aliases == nil {
		t.create.Aliases = t.aliases[""].message()
	}
	for _, mate := range t.create.Mates {
		mate.Aliases = t.aliases[mate.Key].message()
	}
}

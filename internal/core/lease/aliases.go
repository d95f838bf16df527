package lease

import (
	"cmp"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A record has an alias exactly if it lists it, and only a fenced write changes that list. To be found, and to be unique, an alias
// also has a pointer: a record at the alias's own key, in whichever cell, that names the target. The rule between the two is
//
//	a record lists an alias only while the pointer names it.
//
// So the pointer is claimed first, under a ticket that the write then carries. A pointer whose target does not list it may
// be about to be listed. It goes only after its ticket has been voided in the target's home, which then refuses that write.
//
// For example, a node claims guti-1 for A under ticket 5, and pauses. Another wants it for B: it finds that A does not list
// guti-1, voids 5 in A's home, and replaces the pointer. When the first node's write comes, it is told to claim again.
//
// Nodes take tickets from their dates, so that few writes are turned back in vain. Any numbers would be as safe.

// naming says what a record has to do with aliases.
type naming uint8

const (
	unnamed naming = iota
	// An aliased record lists some.
	aliased
	// A pointing one is a pointer. Its value is the target's key, and its sequence the ticket. Nobody can hold it.
	pointing
)

// listing is a record's aliases in order, with a newline between each two. It is never changed in place.
type listing string

func (l *listing) keys() []string {
	if l == nil {
		return nil
	}
	return strings.Split(string(*l), "\n")
}

func (l *listing) bytes() int {
	if l == nil {
		return 0
	}
	return len(*l)
}

// aliasing is the store's part in this. It is all nil until a record needs it.
type aliasing struct {
	listings    map[slot]*listing
	listedBytes int
	// named holds the aliased records and the pointers.
	named   *recordIndex
	numbers numberRuns
}

// namedBytes is about what such a record takes beside its listing: an entry in the map or a run of numbers, and a place in the index.
const namedBytes = 56

func (a *aliasing) namingMemory() int {
	if a.named == nil {
		return 0
	}
	return a.listedBytes + a.named.Len()*namedBytes
}

func (r *record) listing() *listing {
	if r.naming != aliased {
		return nil
	}
	return r.store.listings[r.slot]
}

func (r *record) aliases() []string { return r.listing().keys() }

// setNaming keeps the indexes in step. It copies the aliases.
func (s *recordStore) setNaming(r *record, to naming, aliases []string) {
	if r.naming == unnamed && to == unnamed {
		return
	}
	if s.named == nil {
		s.named, s.listings = s.byKey(), map[slot]*listing{}
	}
	s.listedBytes -= r.listing().bytes()
	delete(s.listings, r.slot)
	if to == aliased {
		s.listings[r.slot] = new(listing(strings.Clone(strings.Join(aliases, "\n"))))
		s.listedBytes += s.listings[r.slot].bytes()
	}
	switch {
	case to == r.naming:
		return
	case to == pointing:
		s.numbers.add(r.key)
	case r.naming == pointing:
		s.numbers.remove(r.key)
	}
	if r.edit().naming = to; to == unnamed {
		s.named.Delete(r)
	} else {
		s.named.ReplaceOrInsert(r)
	}
}

func (s *State) restoreNaming(r *record, saved *wire.SavedRecord) {
	if saved.IsAlias {
		s.records.setNaming(r, pointing, nil)
	} else if len(saved.Aliases) > 0 {
		s.records.setNaming(r, aliased, saved.Aliases)
	}
}

// setAliases comes with a write or a delete.
func (s *State) setAliases(r *record, aliases []string) {
	for _, old := range r.aliases() {
		if !slices.Contains(aliases, old) {
			s.aliasNews.noteDropped(s.index, old, r.key)
		}
	}
	if len(aliases) == 0 {
		s.records.setNaming(r, unnamed, nil)
	} else {
		s.records.setNaming(r, aliased, aliases)
	}
}

// changed is what a record lists after a change.
func changed(aliases []string, change *wire.AliasChange) []string {
	aliases = slices.DeleteFunc(aliases, func(alias string) bool { return slices.Contains(change.Remove, alias) })
	aliases = append(aliases, change.Add...)
	for _, take := range change.Take {
		if take.Alias != "" && !hasNumber(aliases, take.Numbers) {
			aliases = append(aliases, take.Alias)
		}
	}
	slices.Sort(aliases)
	return slices.Compact(aliases)
}

func hasNumber(aliases []string, pool *wire.Numbers) bool {
	_, found := limits.FindNumber(aliases, pool.GetPrefix(), pool.GetFirst(), pool.GetLast())
	return found
}

// refuseAliases returns the answer to a write or a creation whose changes of aliases cannot be made, or nil.
func (s *State) refuseAliases(h *home, mutations []*wire.Mutation) (stale *wire.Result) {
	for _, m := range mutations {
		change := m.Aliases
		if change == nil || m.Delete {
			continue
		}
		var before []string
		if r := s.records.find(m.Key); r != nil {
			before = r.aliases()
		}
		after := changed(slices.Clone(before), change)
		unclaimed := change.Failure
		for _, take := range change.Take {
			if !hasNumber(after, take.Numbers) {
				unclaimed = cmp.Or(unclaimed, take.Failure)
			}
		}
		gains := slices.ContainsFunc(after, func(alias string) bool { return !slices.Contains(before, alias) })
		switch err := limits.Aliases(after); {
		case err != nil:
			return failure(wire.Code_INVALID, "%v", err)
		case unclaimed != nil:
			return failure(wire.Code(unclaimed.Code), "%s", unclaimed.Detail)
		case gains && change.Ticket <= h.VoidedTicket:
			stale = staleTicket(h)
		}
	}
	return stale
}

func staleTicket(h *home) *wire.Result {
	return &wire.Result{Code: wire.Code_STALE_TICKET, Count: h.VoidedTicket}
}

// refuseTickets returns the answer to a revert's step whose claims may have been voided, or nil.
func refuseTickets(h *home, step *wire.Revert) *wire.Result {
	for _, unit := range step.Units {
		for _, reversal := range unit.Records {
			if gains := reversal.Wanted.GetGains(); gains != nil && gains.Ticket <= h.VoidedTicket {
				return staleTicket(h)
			}
		}
	}
	return nil
}

// checkGains returns the outcome of a unit that would give a record an alias whose claim has failed, or nil.
func checkGains(due []*wire.Reversal) *wire.Reverted {
	for _, reversal := range due {
		if unclaimed := reversal.Wanted.GetGains().GetFailure(); unclaimed != nil {
			return &wire.Reverted{Outcome: wire.Reverted_ALIAS_TAKEN, Detail: unclaimed.Detail, Alias: unclaimed.Pointer.GetAlias()}
		}
	}
	return nil
}

// withListings completes the result of a write or a creation that changes aliases.
func (s *State) withListings(operation *wire.Operation, result *wire.Result) *wire.Result {
	mutations := operation.GetWrite().GetMutations()
	if mutations == nil {
		mutations = operation.GetAcquire().GetCreate()
	}
	if !slices.ContainsFunc(mutations, func(m *wire.Mutation) bool { return m.Aliases != nil }) {
		return result
	}
	if result == &s.written {
		result = &wire.Result{Versions: result.Versions}
	}
	for _, m := range mutations {
		listed := &wire.AliasList{}
		if r := s.records.find(m.Key); r != nil {
			listed.Aliases = r.aliases()
		}
		result.AliasLists = append(result.AliasLists, listed)
	}
	return result
}

package aliases

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// pageEntries is how many pointers and listed aliases are checked at once.
	pageEntries = 512
	// The sweep hurries on from a page in which it has mended one entry in so many.
	hurriedShare = 32
)

// Caller is what a Registrar needs of a [route.Caller].
type Caller interface {
	Submit(operations ...*route.Operation)
	QueryCell(ctx context.Context, cell group.ID, query route.CellQuery) (*wire.Answer, error)
	QueryHome(ctx context.Context, home string, query route.CellQuery) (*wire.Answer, group.ID, error)
	Table() *route.Table
}

// Sweep looks after the aliases of the cells that led names, until ctx ends. It frees a pointer as soon as its record has dropped
// the alias. It also goes slowly through all of them, for those that a crash has left, and for any that a restore has left out.
func (r *Registrar) Sweep(ctx context.Context, led func() []group.ID) {
	sweeps := map[group.ID]*sweep{}
	for pause := pagePeriod; sleep.For(ctx, pause); {
		var turns sync.WaitGroup
		cells := led()
		for _, cell := range cells {
			if sweeps[cell] == nil {
				sweeps[cell] = &sweep{Registrar: r, cell: cell}
			}
			s := sweeps[cell]
			turns.Go(func() { s.turn(ctx) })
		}
		turns.Wait()
		pause = sleep.ToBeat(pagePeriod)
		for _, cell := range cells {
			if sweeps[cell].hurries {
				pause = hurriedPause
			} else if sweeps[cell].active {
				pause = min(pause, sleep.ToBeat(newsPeriod))
			}
		}
	}
}

// sweep is how far a node has got with one cell.
type sweep struct {
	*Registrar
	cell group.ID
	// heard is the log entry up to which the dropped aliases have been dealt with.
	heard uint64
	// after is the key at which the next page begins, and pageDue its time.
	after   string
	pageDue time.Time
	// active says that the cell has aliases, and hurries that its next page is due at once.
	active, hurries bool
	// alarm is the cell's latest that a whole pass has answered. During such a pass, heeded is the one that began it.
	alarm, heeded uint64
	// gaps says that this pass could not check something.
	gaps bool
}

func (s *sweep) turn(ctx context.Context) {
	query := &wire.AliasQuery{DroppedAfter: s.heard, After: s.after}
	if s.hurries || !s.active || !time.Now().Before(s.pageDue) {
		query.Limit = pageEntries
	}
	s.hurries = false
	page := s.ask(ctx, s.cell, query)
	if page == nil {
		return
	}
	s.heard = page.Index
	s.freeDropped(ctx, page.Dropped)
	if query.Limit == 0 {
		return
	}
	entries, began := len(page.Pointers)+len(page.Listed), s.after == ""
	mended := s.freeUnlisted(ctx, page.Pointers) + s.repoint(ctx, page.Listed)
	s.active = entries+len(page.Dropped) > 0 || !began
	s.after, s.pageDue = page.Next, time.Now().Add(pagePeriod)
	s.followAlarm(page.Alarm, began)
	s.hurries = s.after != "" && (s.heeded > 0 || mended*hurriedShare > entries)
}

// followAlarm has a hurried pass follow each alarm. It is repeated until it has checked everything.
func (s *sweep) followAlarm(latest uint64, firstPage bool) {
	if s.heeded == 0 && latest > s.alarm {
		if s.heeded = latest; !firstPage {
			s.after, s.gaps = "", false
			return
		}
	}
	if s.after == "" {
		if !s.gaps {
			s.alarm = max(s.alarm, s.heeded)
		}
		s.heeded, s.gaps = 0, false
	}
}

// ask returns nil if the cell does not answer. It reads the nearest replica, since only steps in the log decide anything.
func (r *Registrar) ask(ctx context.Context, cell group.ID, query *wire.AliasQuery) *wire.AliasAnswer {
	ctx, cancel := context.WithTimeout(ctx, chorePatience)
	defer cancel()
	answer, _ := r.Caller.QueryCell(ctx, cell, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Aliases{Aliases: query}}, Stale: true})
	return answer.GetAliases()
}

// sighting is what cells have said of some keys.
type sighting struct {
	pointers map[string]*wire.Pointer
	listed   map[[2]string]bool
	// known has the keys whose cells have answered for them.
	known map[string]bool
}

// look reads keys with one query for each cell.
func (s *sweep) look(ctx context.Context, entries []*wire.Pointer, keyOf func(*wire.Pointer) string) sighting {
	seen := sighting{map[string]*wire.Pointer{}, map[[2]string]bool{}, map[string]bool{}}
	byCell := map[group.ID][]string{}
	for _, entry := range entries {
		cell, _ := s.Caller.Table().Home(limits.HomeOf(keyOf(entry)))
		byCell[cell] = append(byCell[cell], keyOf(entry))
	}
	var mu sync.Mutex
	var queries sync.WaitGroup
	for cell, all := range byCell {
		slices.Sort(all)
		for keys := range slices.Chunk(slices.Compact(all), limits.BatchAliases) {
			queries.Go(func() {
				answer := s.askAbout(ctx, cell, keys)
				mu.Lock()
				defer mu.Unlock()
				s.gaps = s.gaps || len(answer.Unserved) > 0
				seen.add(keys, answer)
			})
		}
	}
	queries.Wait()
	return seen
}

// askAbout has the node find a home that is not where it thought, for the next time. One that does not exist has no records.
func (r *Registrar) askAbout(ctx context.Context, cell group.ID, keys []string) *wire.AliasAnswer {
	answer := &wire.AliasAnswer{Unserved: keys}
	if cell != 0 {
		if given := r.ask(ctx, cell, &wire.AliasQuery{Keys: keys}); given != nil {
			answer = given
		}
	}
	if len(answer.Unserved) > 0 {
		home := limits.HomeOf(answer.Unserved[rand.N(len(answer.Unserved))])
		ctx, cancel := context.WithTimeout(ctx, newsPeriod)
		defer cancel()
		if errors.Is(r.probe(ctx, home), route.ErrUnknownHome) {
			answer.Unserved = slices.DeleteFunc(slices.Clone(answer.Unserved), func(key string) bool { return limits.HomeOf(key) == home })
		}
	}
	return answer
}

func (seen sighting) add(keys []string, answer *wire.AliasAnswer) {
	for _, key := range keys {
		seen.known[key] = true
	}
	for _, key := range answer.Unserved {
		delete(seen.known, key)
	}
	for _, pointer := range answer.Pointers {
		seen.pointers[pointer.Alias] = pointer
	}
	for _, entry := range answer.Listed {
		seen.listed[[2]string{entry.Alias, entry.Target}] = true
	}
}

// freeDropped frees the pointers of aliases that the cell's records have lost.
func (s *sweep) freeDropped(ctx context.Context, dropped []*wire.Pointer) {
	seen := s.look(ctx, dropped, (*wire.Pointer).GetAlias)
	var pointers []*wire.Pointer
	for _, entry := range dropped {
		if pointer := seen.pointers[entry.Alias]; pointer.GetTarget() == entry.Target {
			pointers = append(pointers, pointer)
		}
	}
	s.free(pointers)
}

// freeUnlisted frees those of the cell's pointers that no write is likely to be waiting on, and that their targets do not list.
func (s *sweep) freeUnlisted(ctx context.Context, pointers []*wire.Pointer) (freed int) {
	settled := slices.DeleteFunc(slices.Clone(pointers), func(pointer *wire.Pointer) bool { return issuedWithin(pointer.Ticket, settleTime) })
	seen := s.look(ctx, settled, (*wire.Pointer).GetTarget)
	return s.free(slices.DeleteFunc(settled, func(pointer *wire.Pointer) bool {
		return !seen.known[pointer.Target] || seen.listed[[2]string{pointer.Alias, pointer.Target}]
	}))
}

// repoint makes the pointers that the cell's records lack. Only a restore leaves any out, since its homes are of different moments.
func (s *sweep) repoint(ctx context.Context, listed []*wire.Pointer) (made int) {
	seen := s.look(ctx, listed, (*wire.Pointer).GetAlias)
	var claims []*claim
	for _, entry := range listed {
		if seen.known[entry.Alias] && seen.pointers[entry.Alias].GetTarget() != entry.Target {
			entry.Ticket = s.newTicket()
			claims = append(claims, &claim{step: &wire.AliasStep{Pointer: entry}})
		}
	}
	s.claim(claims, time.Now().Add(chorePatience))
	return len(slices.DeleteFunc(claims, func(c *claim) bool { return c.failure != nil }))
}

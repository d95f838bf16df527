package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/shared/table"
)

const (
	// Unless the query says otherwise, a search gives placeTries hosts, of the placeAmong best.
	placeTries, placeAmong = 4, 32
	// Each round that fails doubles the choice, up to placeWidest.
	placeWidest = 1024
	// A home is passed over once so many of its hosts were refused without word of which others would be.
	placeRefusals = 8
	// Once an attempt has taken this share of the call's time, or of the default timeout, other homes are tried beside it.
	placeShare = 3
	// That patience halves with each such attempt, down to placeLeastPatience.
	placeLeastPatience = 100 * time.Millisecond
)

// Place finds a host that matches a query and has enough left, and does [Session.Reserve] there. With an order it
// chooses among the best 32 unless [Query.AmongBest] is set, and among more if rivals have filled those. It fails with [ErrHeld] only if
// a complete answer has no matching host with room, and with [ErrRefused] if answers stay incomplete or its time runs out. It passes
// over a host whose home is unknown, refuses or does not answer, and returns that error only if no other host takes the work.
// As with Reserve, nothing stays reserved after any error, even [ErrUnknown].
func (s *Session) Place(ctx context.Context, q Query, amounts map[string]int64, value []byte) (Host, *Lease, error) {
	q, err := q.withRoom(amounts)
	if err = cmp.Or(err, s.checkReserving(amounts)); err != nil {
		return Host{}, nil, err
	}
	ctx, cancel := s.client.bound(ctx)
	defer cancel()
	disclose := firstOnly((*Lease).disclose)
	reserve := func(ctx context.Context, host Host) (*Lease, error) {
		return s.reserve(ctx, host, amounts, value, disclose)
	}
	return newPlacing(q, s.client.Search, reserve).run(ctx)
}

// firstOnly lets the controller hear of only one of the attempts that run side by side.
func firstOnly(disclose func(*Lease) error) func(*Lease) error {
	var mu sync.Mutex
	var placed bool
	return func(lease *Lease) error {
		mu.Lock()
		defer mu.Unlock()
		if placed {
			return failf(ErrRefused, "another host has taken the work")
		}
		err := disclose(lease)
		placed = err == nil
		return err
	}
}

type (
	searchFunc  func(context.Context, Query) (*Answer, error)
	reserveFunc func(context.Context, Host) (*Lease, error)
)

// placing is one call of [Session.Place].
type placing struct {
	query   Query
	search  searchFunc
	reserve reserveFunc
	// full has the hosts that have lately had no room, and refused those that failed otherwise.
	full, refused map[string]bool
	// refusals counts the latter by home.
	refusals map[string]int
	// closed has the prefixes of keys that a quota or the certificate has refused.
	closed []string
	// hiding is how many more hosts a search asks for, to get past those.
	hiding int
	// refusal is what the call says if no other host takes the work.
	refusal  error
	made     attempts
	patience time.Duration
	// slow has the homes whose attempts have outlasted the patience and still run. Each ends in late, unless the call has returned.
	slow     map[string]bool
	late     chan placement
	returned chan struct{}
	// finish ends all searches and attempts.
	finish context.CancelFunc
}

// placement is the end of one attempt.
type placement struct {
	host  Host
	home  string
	lease *Lease
	err   error
}

func newPlacing(q Query, search searchFunc, reserve reserveFunc) *placing {
	return &placing{
		query: q, search: search, reserve: reserve, late: make(chan placement), returned: make(chan struct{}),
		full: map[string]bool{}, refused: map[string]bool{}, refusals: map[string]int{}, slow: map[string]bool{},
	}
}

func (p *placing) run(ctx context.Context) (Host, *Lease, error) {
	p.patience = limits.RequestTimeout / placeShare
	if deadline, ok := ctx.Deadline(); ok {
		p.patience = min(p.patience, time.Until(deadline)/placeShare)
	}
	ctx, p.finish = context.WithCancel(ctx)
	defer p.finish()
	defer close(p.returned)
	for {
		host, lease, err := p.seek(ctx)
		if lease != nil || len(p.slow) == 0 {
			return host, lease, err
		}
		late := <-p.late
		if late.lease != nil {
			return late.host, late.lease, nil
		}
		delete(p.slow, late.home)
		if err := p.note(ctx, late); err != nil {
			p.refusal = err
		}
	}
}

// seek tries the hosts of all homes but the slow ones.
func (p *placing) seek(ctx context.Context) (Host, *Lease, error) {
	for lastFound := time.Now(); ; {
		query := p.nextQuery()
		answer, err := p.search(ctx, query)
		if err != nil {
			return Host{}, nil, cmp.Or(p.refusal, err)
		}
		found := len(answer.Hosts)
		hosts := slices.DeleteFunc(answer.Hosts, p.passesOver)
		switch {
		case len(hosts) > 0:
			lastFound = time.Now()
		case found >= query.Limit:
			// No query can leave out a prefix, so these may hide others.
			p.hiding = 4 * found
			continue
		case !answer.Incomplete:
			return Host{}, nil, cmp.Or(p.refusal, failf(ErrHeld, "no matching host has room"))
		case time.Since(lastFound) >= handover.Covered:
			// A flag for a host that has just come or moved would have cleared by now.
			return Host{}, nil, cmp.Or(p.refusal, failf(ErrRefused, "no host with room was found, but %s could not be searched whole", answer.Missing[0].Name()))
		}
		hosts = slices.DeleteFunc(hosts, func(host Host) bool { return p.full[host.ID] })
		for _, host := range hosts[:min(len(hosts), p.query.Limit)] {
			if lease, err := p.try(ctx, host); lease != nil || err != nil {
				return host, lease, err
			}
		}
		if p.query.AmongBest < placeWidest {
			p.query.AmongBest *= 2
		}
		if len(hosts) > 0 {
			continue
		}
		// Searches will soon know that these are full, unless a rival for the last part has given up too.
		clear(p.full)
		if !sleep.For(ctx, ReportInterval/2+rand.N(ReportInterval)) {
			return Host{}, nil, cmp.Or(p.refusal, failf(ErrRefused, "the time ran out before a host with room was found"))
		}
	}
}

// nextQuery leaves out the homes that are passed over, and any others given, and asks for enough hosts to get past those that were tried.
func (p *placing) nextQuery(homes ...string) Query {
	q := p.query
	homes = slices.AppendSeq(homes, maps.Keys(p.slow))
	for home, refusals := range p.refusals {
		if refusals >= placeRefusals {
			homes = append(homes, home)
		}
	}
	if len(homes) > 0 {
		quoted := make([]string, len(homes))
		for i, home := range homes {
			quoted[i] = strconv.QuoteToGraphic(home)
		}
		q.Where += fmt.Sprintf(" and %s not in (%s)", reservation.HomeLabel, strings.Join(quoted, ","))
	}
	tried := len(p.full) + len(p.refused) + p.hiding
	if q.Limit += tried; q.AmongBest > 0 {
		q.AmongBest += tried
	}
	if tried > 0 {
		// In a spread they would keep their neighbours out.
		q.Per, q.MaxPer = "", 0
	}
	return q
}

func (p *placing) passesOver(host Host) bool {
	home, _ := host.Label(reservation.HomeLabel)
	return p.refused[host.ID] || p.slow[home] || p.refusals[home] >= placeRefusals || p.isClosed(reservation.HostPrefix(home, host.ID))
}

func (p *placing) isClosed(keys string) bool {
	return slices.ContainsFunc(p.closed, func(prefix string) bool { return strings.HasPrefix(keys, prefix) })
}

// try returns neither a lease nor an error if another host may do.
func (p *placing) try(ctx context.Context, host Host) (*Lease, error) {
	if p.passesOver(host) {
		return nil, nil
	}
	home, _ := host.Label(reservation.HomeLabel)
	ended, overtaken := make(chan placement, 1), make(chan struct{})
	go func() {
		lease, err := p.reserve(ctx, host)
		if lease != nil {
			p.finish()
		}
		ended <- placement{host, home, lease, err}
	}()
	elsewhere := p.nextQuery(home)
	overdue := time.AfterFunc(p.patience, func() {
		if answer, err := p.search(ctx, elsewhere); err == nil && len(answer.Hosts) > 0 {
			close(overtaken)
		}
	})
	defer overdue.Stop()
	select {
	case end := <-ended:
		return end.lease, p.note(ctx, end)
	case <-overtaken:
	}
	// The attempt goes on, since all homes may be as slow.
	p.slow[home] = true
	// One dead cell may have many homes.
	p.patience = max(p.patience/2, min(p.patience, placeLeastPatience))
	go func() {
		select {
		case p.late <- <-ended:
		case <-p.returned:
		}
	}()
	return nil, nil
}

// note learns from the end of an attempt, and returns an error if no other host would do better.
func (p *placing) note(ctx context.Context, end placement) error {
	switch {
	case end.err == nil:
	case errors.Is(end.err, ErrHeld):
		p.full[end.host.ID] = true
	case ctx.Err() != nil || !mayDifferByHost(end.err):
		return p.made.outcome(end.err)
	default:
		p.refusal, p.refused[end.host.ID] = p.made.outcome(end.err), true
		if refusal := (prefixError{}); errors.As(end.err, &refusal) {
			p.closed = append(p.closed, refusal.prefix)
		} else {
			p.refusals[end.home]++
		}
		if p.isClosed(reservation.HomePrefix(end.home)) {
			p.refusals[end.home] = placeRefusals
		}
	}
	return nil
}

func mayDifferByHost(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnknown) || errors.Is(err, ErrRefused) && !errors.Is(err, ErrClosed)
}

func (q Query) withRoom(amounts map[string]int64) (Query, error) {
	if q.Count || q.GroupBy != "" || len(q.Sum) > 0 {
		return q, failf(ErrInvalid, "a query for a place must return hosts")
	}
	var terms []string
	if strings.TrimSpace(q.Where) != "" {
		terms = append(terms, "("+q.Where+")")
	}
	terms = append(terms, "exists "+reservation.HomeLabel)
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		if err := table.CheckName(name + reservation.CapacitySuffix); err != nil {
			return q, failf(ErrInvalid, "%v", err)
		}
		terms = append(terms, fmt.Sprintf("%s%s >= %d", name, reservation.LeftSuffix, amounts[name]))
	}
	q.Where = strings.Join(terms, " and ")
	q.Limit = cmp.Or(q.Limit, min(placeTries, cmp.Or(q.AmongBest, placeTries)))
	if q.OrderBy != "" {
		q.AmongBest = cmp.Or(q.AmongBest, max(placeAmong, q.Limit))
	}
	return q, nil
}

package search

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire"
)

const (
	// maxLedgers bounds the homes that a site's hosts may name, and ledgerPages the pages that are read of each.
	maxLedgers, ledgerPages = 128, 100
	// ledgerInterval spaces the reads of a home, and ledgerLife is how long one is kept that no host names.
	ledgerInterval, ledgerLife = gossip.Interval * 3 / 4, gossip.SilenceLimit
)

// Reserved has what is reserved of some hosts, by [reservation.HostPrefix].
type Reserved map[string]reservation.Amounts

// ledgers keeps what was last read of the homes that hosts name. That only steers searches, so no report waits for it.
type ledgers struct {
	mu    sync.Mutex
	homes map[string]*ledger
}

type ledger struct {
	reserved Reserved
	asked    time.Time
	reading  bool
	// knownUntil is when reserved becomes too old to go by.
	knownUntil clock.Time
}

// reserved returns what is known of a home, which is nil if there is no such home. It has the home read again if that is due.
func (s *Service) reserved(home string) (reserved Reserved, known bool) {
	all, now := &s.ledgers, time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.homes[home]
	if l == nil {
		for name, other := range all.homes {
			if now.Sub(other.asked) > ledgerLife {
				delete(all.homes, name)
			}
		}
		if len(all.homes) == maxLedgers || s.ReadReserved == nil {
			return nil, false
		}
		l = &ledger{knownUntil: clock.Never}
		all.homes[home] = l
	}
	if !l.reading && now.Sub(l.asked) >= ledgerInterval {
		l.reading, l.asked = true, now
		go s.readLedger(home, l)
	}
	return l.reserved, clock.Now() < l.knownUntil
}

func (s *Service) readLedger(home string, l *ledger) {
	ctx, cancel := context.WithTimeout(context.Background(), errandTimeout)
	defer cancel()
	began := clock.Now()
	reserved, err := s.ReadReserved(ctx, home)
	now := clock.Now()
	read := (err == nil || errors.Is(err, route.ErrUnknownHome)) && now.Sub(began) <= errandTimeout
	s.ledgers.mu.Lock()
	wasKnown := now < l.knownUntil
	if l.reading = false; read {
		// The next read of a far home will take as long as this one.
		l.reserved, l.knownUntil = reserved, now.Add(handover.Covered+now.Sub(began))
	}
	s.ledgers.mu.Unlock()
	if read && !wasKnown {
		s.post(func(now clock.Time) {
			var builder table.Builder
			s.node.CompleteLeft(func(report *gossip.Report) { s.addLeft(report, &builder) }, now)
		})
	}
}

// capacities yields what a host offers, by name.
func capacities(row *table.Row) iter.Seq2[string, float64] {
	return func(yield func(string, float64) bool) {
		for field := range row.Fields {
			entry := field.Word.Value()
			if name, ok := strings.CutSuffix(entry.Name, reservation.CapacitySuffix); ok && !entry.IsLabel && !yield(name, field.Value) {
				return
			}
		}
	}
}

// checkOffer refuses a host that is meant to be reserved, and cannot be.
func checkOffer(row *table.Row) error {
	field, named := row.Find(reservation.HomeLabel)
	if !named {
		return nil
	}
	if home := field.Word.Value().Text; home == "" || strings.Contains(home, "/") {
		return errors.New(reservation.HomeLabel + " must be a label that names a home")
	}
	for name := range capacities(row) {
		if left, given := row.Find(name + reservation.LeftSuffix); given && left.Word.Value().IsLabel {
			return fmt.Errorf("host %q: %s%s is an attribute that the node adds, and cannot be a label", row.ID, name, reservation.LeftSuffix)
		}
	}
	return nil
}

// addLeft gives a host that can be reserved an attribute for what is left of each of its capacities, if that is known.
// These count towards none of a report's limits.
func (s *Service) addLeft(report *gossip.Report, builder *table.Builder) {
	field, named := report.Find(reservation.HomeLabel)
	if !named {
		return
	}
	home, attrs := field.Word.Value().Text, report.Attrs()
	all, known := s.reserved(home)
	reserved := all[reservation.HostPrefix(home, report.ID)]
	for name, capacity := range capacities(&report.Row) {
		if report.LeftUnknown = !known; known && all != nil {
			attrs[name+reservation.LeftSuffix] = max(capacity-float64(reserved[name]), 0)
		} else {
			delete(attrs, name+reservation.LeftSuffix)
		}
	}
	report.Row = builder.Row(report.ID, attrs, report.Labels())
}

// Reserved lists a home's reservations.
func (r *Routed) Reserved(ctx context.Context, home string) (Reserved, error) {
	return listReserved(home, func(query route.CellQuery) (*wire.Answer, group.ID, error) {
		return r.Caller.QueryHome(ctx, home, query)
	})
}

// listReserved reads the first page through a quorum, and the rest from the nearest replica if that is no older.
func listReserved(home string, ask func(route.CellQuery) (*wire.Answer, group.ID, error)) (Reserved, error) {
	var confirmed *wire.Answer
	var confirmedBy group.ID
	page := func(query *wire.Query) (*wire.Answer, error) {
		if confirmed != nil {
			near, cell, err := ask(route.CellQuery{Query: query, Stale: true})
			if err == nil && near.Code == wire.Code_OK && cell == confirmedBy && near.Index >= confirmed.Index {
				return near, nil
			}
		}
		answer, cell, err := ask(route.CellQuery{Query: query})
		if confirmed == nil || cell != confirmedBy {
			confirmed, confirmedBy = answer, cell
		}
		return answer, err
	}
	reserved, after := Reserved{}, ""
	for range ledgerPages {
		list := &wire.ListQuery{Prefix: reservation.HomePrefix(home), After: after, SumReservations: true}
		answer, err := page(&wire.Query{Kind: &wire.Query_List{List: list}})
		if err != nil {
			return nil, err
		}
		if answer.Code != wire.Code_OK {
			return nil, errors.New(answer.Detail)
		}
		for _, record := range answer.Records {
			if !reservation.Held(record.Owner, record.Pool) {
				continue
			}
			host, amounts := reservation.Parse(record.Key)
			if reserved[host] == nil {
				reserved[host] = reservation.Amounts{}
			}
			reserved[host].Add(amounts)
		}
		if !answer.More {
			return reserved, nil
		}
		after = answer.Next
	}
	return nil, errors.New("the home has too many reservations to follow")
}

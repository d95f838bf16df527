package search

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/route"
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
	// unreadable says that every read so far has failed.
	unreadable bool
}

// reserved returns what is known of a home, and has it read again if that is due.
func (s *Service) reserved(home string) (reserved Reserved, unreadable bool) {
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
		l = &ledger{}
		all.homes[home] = l
	}
	if !l.reading && now.Sub(l.asked) >= ledgerInterval {
		l.reading, l.asked = true, now
		go s.readLedger(home, l)
	}
	return l.reserved, l.unreadable
}

func (s *Service) readLedger(home string, l *ledger) {
	ctx, cancel := context.WithTimeout(context.Background(), errandTimeout)
	defer cancel()
	reserved, err := s.ReadReserved(ctx, home)
	s.ledgers.mu.Lock()
	defer s.ledgers.mu.Unlock()
	l.reading = false
	if err == nil {
		l.reserved = reserved
	}
	l.unreadable = err != nil && l.reserved == nil
}

// addLeft gives each host that can be reserved an attribute for what is left of each of its capacities.
func (s *Service) addLeft(reports []gossip.Report) error {
	var builder table.Builder
	var changed []table.Row
	for i := range reports {
		row := &reports[i].Row
		field, named := row.Find(reservation.HomeLabel)
		if !named {
			continue
		}
		home := field.Word.Value().Text
		if home == "" || strings.Contains(home, "/") {
			return errors.New(reservation.HomeLabel + " must be a label that names a home")
		}
		all, unreadable := s.reserved(home)
		if unreadable {
			continue
		}
		reserved, attrs := all[reservation.HostPrefix(home, row.ID)], row.Attrs()
		for field := range row.Fields {
			entry := field.Word.Value()
			if name, ok := strings.CutSuffix(entry.Name, reservation.CapacitySuffix); ok && !entry.IsLabel {
				attrs[name+reservation.LeftSuffix] = max(field.Value-float64(reserved[name]), 0)
			}
		}
		*row = builder.Row(row.ID, attrs, row.Labels())
		changed = append(changed, *row)
	}
	return table.Check(changed)
}

// Reserved lists a home's reservations.
func (r *Routed) Reserved(ctx context.Context, home string) (Reserved, error) {
	reserved, after := Reserved{}, ""
	for range ledgerPages {
		list := &wire.ListQuery{Prefix: reservation.HomePrefix(home), After: after}
		answer, _, err := r.Caller.QueryHome(ctx, home, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_List{List: list}}})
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
			break
		}
		after = answer.Next
	}
	return reserved, nil
}

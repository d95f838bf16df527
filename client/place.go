package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/shared/table"
)

const (
	// Unless the query says otherwise, a search gives placeTries hosts, of the placeAmong best.
	placeTries, placeAmong = 4, 32
	// placeRounds, a [ReportInterval] apart, outlast the time for which searches still show a full host as free.
	placeRounds = 6
)

// Place finds a host that matches a query and has enough left, and does [Session.Reserve] there. With an order it
// chooses among the best 32 unless [Query.AmongBest] is set, so that rivals seldom meet. It fails with [ErrHeld] if no
// matching host has room, and with [ErrRefused] if it found none in an incomplete answer. It passes over a host whose
// home is unknown or refuses, and returns that error only if no other host takes the work.
func (s *Session) Place(ctx context.Context, q Query, amounts map[string]int64, value []byte) (Host, *Lease, error) {
	q, err := q.withRoom(amounts)
	if err = cmp.Or(err, s.checkReserving(amounts)); err != nil {
		return Host{}, nil, err
	}
	var refusal error
	for round := 1; ; round++ {
		answer, err := s.client.Search(ctx, q)
		if err != nil {
			return Host{}, nil, err
		}
		for _, host := range answer.Hosts {
			switch lease, err := s.Reserve(ctx, host, amounts, value); {
			case errors.Is(err, ErrHeld):
			case ctx.Err() == nil && mayDifferByHost(err):
				refusal = err
			default:
				return host, lease, err
			}
		}
		if len(answer.Hosts) == 0 && answer.Incomplete {
			return Host{}, nil, failf(ErrRefused, "no host with room was found, but %s could not be searched whole", answer.Missing[0].Name())
		}
		if len(answer.Hosts) == 0 || round == placeRounds || !sleep.For(ctx, ReportInterval) {
			return Host{}, nil, cmp.Or(refusal, failf(ErrHeld, "no matching host has room"))
		}
	}
}

func mayDifferByHost(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, ErrRefused) && !errors.Is(err, ErrClosed)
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

package sidecar

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/handover"
)

// handOverTime is the longest that an answer may take to reach the program. It is what is left of the promised 5 s
// beyond the oldest report of a live host that an answer without flags can rest on.
const handOverTime = handover.Window - handover.Covered - handover.LiveLag

type query struct {
	Where           string   `json:"where"`
	Limit           int      `json:"limit"`
	OrderBy         string   `json:"order_by"`
	Descending      bool     `json:"descending"`
	AmongBest       int      `json:"among_best"`
	Per             string   `json:"per"`
	MaxPer          int      `json:"max_per"`
	Near            string   `json:"near"`
	GroupBy         string   `json:"group_by"`
	Sum             []string `json:"sum"`
	Sites           []string `json:"sites"`
	Regions         []string `json:"regions"`
	TrustNearClocks bool     `json:"trust_near_clocks"`
}

func (q *query) forClient() client.Query {
	return client.Query{
		Where: q.Where, Limit: q.Limit, OrderBy: q.OrderBy, Descending: q.Descending, AmongBest: q.AmongBest,
		Per: q.Per, MaxPer: q.MaxPer, Near: q.Near, GroupBy: q.GroupBy, Sum: q.Sum, Sites: q.Sites, Regions: q.Regions,
		TrustNearClocks: q.TrustNearClocks, MaxAge: handover.Window - handOverTime,
	}
}

type hostReport struct {
	ID     string             `json:"id"`
	Attrs  map[string]float64 `json:"attrs"`
	Labels map[string]string  `json:"labels"`
	Last   bool               `json:"last"`
}

type host struct {
	ID     string             `json:"id"`
	Site   string             `json:"site"`
	AgeMs  int64              `json:"age_ms"`
	Attrs  map[string]float64 `json:"attrs"`
	Labels map[string]string  `json:"labels"`
}

func hostOf(h client.Host) host {
	age := h.Age + handOverTime + time.Millisecond - 1
	return host{h.ID, h.Site, age.Milliseconds(), h.Attrs(), h.Labels()}
}

// search answers as of a moment by the program's clock, which its library must not let pass: the ages include the time until then.
func (c *connection) search(ctx context.Context, r *request) (any, error) {
	if r.ClockUs <= 0 {
		return nil, errNoClock
	}
	found, err := c.Client.Search(ctx, r.Query.forClient())
	if err != nil {
		return nil, err
	}
	return resultOf(found, r.reading().at(found.At.Add(handOverTime))), nil
}

// scannedHost has its age as of UntilUs, when it becomes too old to visit.
type scannedHost struct {
	host
	UntilUs int64 `json:"until_us"`
}

// scan runs ahead of the program's visits, so each host and the flags get all the time that they have left.
// A report that is 1.2 s old at 7.0 s by the program's clock is sent as 4.9 s old at 10.7 s.
func (c *connection) scan(ctx context.Context, r *request) (any, error) {
	if r.ClockUs <= 0 {
		return nil, errNoClock
	}
	q := r.Query.forClient()
	if q.GroupBy != "" || len(q.Sum) > 0 {
		return nil, invalidf("a scan visits hosts: search for totals")
	}
	q.MaxAge = handover.Window
	found, err := c.Client.Scan(ctx, q, func(h client.Host) error {
		// Read in this order, a pause between the two only makes the report older.
		now := time.Now()
		left := handover.Oldest - h.AgeNow()
		item := scannedHost{hostOf(h), r.reading().at(now.Add(left))}
		item.AgeMs = handover.Oldest.Milliseconds()
		c.stream(r, item)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return resultOf(found, r.reading().at(found.At.Add(found.FlagsLast))), nil
}

func resultOf(found *client.Answer, untilUs int64) object {
	hosts := make([]host, len(found.Hosts))
	for i, h := range found.Hosts {
		hosts[i] = hostOf(h)
	}
	totals := make([]object, len(found.Totals))
	for i, total := range found.Totals {
		totals[i] = object{"key": total.Key, "hosts": total.Hosts, "sums": total.Sums}
	}
	census := found.Census
	return object{
		"hosts": hosts, "totals": totals, "limit_reached": found.LimitReached,
		"incomplete": found.Incomplete, "missing": names(found.Missing), "absent": names(found.Absent),
		"census": object{
			"expected": census.Expected, "silent": census.Silent, "unreachable": census.Unreachable, "unreachable_sites": census.UnreachableSites,
		},
		"until_us": untilUs,
	}
}

func (s *session) reserve(ctx context.Context, r *request) (any, error) {
	chosen, err := client.NewHost(r.Host.ID, r.Host.Attrs, r.Host.Labels)
	if err != nil {
		return nil, err
	}
	return s.granted(s.Reserve(ctx, chosen, r.Amounts, r.Value))
}

func (s *session) place(ctx context.Context, r *request) (any, error) {
	chosen, lease, err := s.Place(ctx, r.Query.forClient(), r.Amounts, r.Value)
	if err != nil {
		return nil, err
	}
	return object{"host": hostOf(chosen), "leases": s.beliefs.acquired(lease)}, nil
}

func names(gaps []client.Gap) []string {
	all := make([]string, len(gaps))
	for i, gap := range gaps {
		all[i] = gap.Name()
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// report counts the reports' age from the greeting, so that time in the socket of a paused sidecar is part of it.
func (c *connection) report(ctx context.Context, r *request) (any, error) {
	measured := c.greeted.Add(-milliseconds(r.AgeMs)).Time()
	reports := make([]client.HostReport, len(r.Hosts))
	for i, h := range r.Hosts {
		reports[i] = client.HostReport{ID: h.ID, Attrs: h.Attrs, Labels: h.Labels, Last: h.Last, Measured: measured}
	}
	return nil, c.Client.Report(ctx, reports...)
}

func (c *connection) announce(ctx context.Context, r *request) (any, error) {
	return nil, c.Client.Announce(ctx, r.IDs...)
}

func (c *connection) retire(ctx context.Context, r *request) (any, error) {
	return nil, c.Client.Retire(ctx, r.IDs...)
}

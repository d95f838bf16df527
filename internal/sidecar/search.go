package sidecar

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/client"
)

const (
	// freshFor is the promised age of a report when the program's library hands it over.
	freshFor = 5 * time.Second
	// handOverTime is the longest that an answer may take to get there. An answer that is not flagged covers each place as
	// of 3 s ago or less, and hosts report each second, so its flags hold for up to a second more.
	handOverTime = 500 * time.Millisecond
)

type query struct {
	Where      string   `json:"where"`
	Limit      int      `json:"limit"`
	OrderBy    string   `json:"order_by"`
	Descending bool     `json:"descending"`
	Sites      []string `json:"sites"`
	Regions    []string `json:"regions"`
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

// search answers as of a moment by the program's clock, which its library must not let pass: the ages include the time until then.
func (c *connection) search(ctx context.Context, r *request) (any, error) {
	if r.ClockUs <= 0 {
		return nil, errNoClock
	}
	q := r.Query
	found, err := c.Client.Search(ctx, client.Query{
		Where: q.Where, Limit: q.Limit, OrderBy: q.OrderBy, Descending: q.Descending, Sites: q.Sites, Regions: q.Regions,
	})
	if err != nil {
		return nil, err
	}
	hosts := make([]host, 0, len(found.Hosts))
	for _, h := range found.Hosts {
		age := h.Age + handOverTime
		if age < freshFor {
			hosts = append(hosts, host{h.ID, h.Site, age.Milliseconds() + 1, h.Attrs(), h.Labels()})
			continue
		}
		found.Incomplete = true
		found.LimitReached = false
		found.Missing = append(found.Missing, client.Gap{Site: h.Site})
	}
	return object{
		"hosts": hosts, "incomplete": found.Incomplete, "missing": names(found.Missing), "absent": names(found.Absent),
		"limit_reached": found.LimitReached, "until_us": r.reading().at(found.At.Add(handOverTime)),
	}, nil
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
	measured := c.greeted.Add(-milliseconds(r.AgeMs))
	reports := make([]client.HostReport, len(r.Hosts))
	for i, h := range r.Hosts {
		reports[i] = client.HostReport{ID: h.ID, Attrs: h.Attrs, Labels: h.Labels, Last: h.Last, Measured: measured}
	}
	return nil, c.Client.Report(ctx, reports...)
}

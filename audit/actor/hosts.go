package actor

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

const gibibyte = 1 << 30

// report speaks for the site's hosts: steady ones, ones that flap across the edge of a gossip
// group, ones that jump between groups, and ones that fall silent.
func (a *actor) report(local *client.Client) {
	site := a.Sites[a.Index]
	hosts := make([]record.Host, 8)
	for i := range hosts {
		hosts[i] = record.Host{ID: fmt.Sprint(site, ".", i), Site: site, CPU: float64(a.draw(100)), RAM: float64(a.draw(64)) * gibibyte}
	}
	for serial := 1; sleep(a.traffic, client.ReportInterval); serial++ {
		measured := time.Now()
		e := &record.Entry{Kind: record.Report, Call: record.Stamp(measured)}
		var reports []client.HostReport
		for i := range hosts {
			host := &hosts[i]
			switch {
			case i%4 == 1:
				host.CPU = float64(49 + a.draw(3))
			case i%4 == 2 && a.draw(5) == 0:
				host.CPU, host.RAM = float64(a.draw(100)), float64(a.draw(64))*gibibyte
			case i%4 == 3 && (serial+3*i+a.Index)%16 > 8:
				continue
			}
			host.Serial = float64(a.Incarnation*1_000_000 + serial)
			e.Hosts = append(e.Hosts, *host)
			reports = append(reports, client.HostReport{ID: host.ID, Measured: measured,
				Attrs: map[string]float64{"cpu": host.CPU, "ram_free": host.RAM, "serial": host.Serial}})
		}
		a.Log.Add(e)
		go within(pick(a, []time.Duration{client.ReportInterval, 0}), func(ctx context.Context) { a.Log.End(e, local.Report(ctx, reports...)) })
	}
}

func (a *actor) search() {
	q := &record.Query{MinCPU: pick(a, []float64{0, 0, 25, 40, 50}), MinRAM: pick(a, []float64{-1, -1, 4 * gibibyte, 32 * gibibyte})}
	q.MaxCPU = q.MinCPU + pick(a, []float64{10, 25, 50, 100})
	q.Limit, q.Ordered = pick(a, []int{0, 0, 3, 20}), a.draw(4) == 0
	query := client.Query{Where: fmt.Sprintf("cpu >= %.0f and cpu < %.0f", q.MinCPU, q.MaxCPU), Limit: q.Limit}
	if q.MinRAM >= 0 {
		query.Where += fmt.Sprintf(" and ram_free > %.0fGiB", q.MinRAM/gibibyte)
	}
	if q.Ordered {
		query.OrderBy = "cpu"
	}
	e := &record.Entry{Kind: record.Search, Query: q, Call: record.Now()}
	answer, err := a.Client.Search(context.Background(), query)
	if err == nil {
		q.At, q.Incomplete, q.LimitReached = record.Stamp(answer.At), answer.Incomplete, answer.LimitReached
		for _, host := range answer.Hosts {
			attrs := host.Attrs()
			e.Hosts = append(e.Hosts, record.Host{ID: host.ID, Site: host.Site, Age: host.Age, Serial: attrs["serial"], CPU: attrs["cpu"], RAM: attrs["ram_free"]})
		}
	}
	a.Log.End(e, err)
}

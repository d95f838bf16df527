package actor

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

const gibibyte = 1 << 30

// rough reports whether hosts may now fall silent without a word. Each that does flags its site, so
// all actors keep to the same part of each minute, and the rest has answers without flags.
func (a *actor) rough() bool {
	return record.Now()%time.Minute < 15*time.Second && a.traffic.Err() == nil
}

// report speaks for the site's hosts: steady ones, ones that flap across the edge of a gossip
// group, ones that jump between groups, and ones that leave for a while.
func (a *actor) report(life context.Context, local *client.Client) {
	site := a.Sites[a.Index]
	hosts := make([]record.Host, 8)
	for i := range hosts {
		hosts[i] = a.newHost(fmt.Sprint(site, ".", i))
	}
	for serial := 1; sleep(life, client.ReportInterval); serial++ {
		var made []record.Host
		for i := range hosts {
			host, phase := &hosts[i], (serial+3*i+a.Index)%16
			switch {
			case i%4 == 1:
				host.CPU = float64(49 + a.draw(3))
			case i%4 == 2 && a.draw(5) == 0:
				host.CPU, host.RAM = float64(a.draw(100)), float64(a.draw(64))*gibibyte
			case i%4 == 3 && phase > 8:
				continue
			}
			host.Serial, host.Last = float64(a.Incarnation*1_000_000+serial), i%4 == 3 && phase == 8 && !a.rough()
			made = append(made, *host)
		}
		a.send(local, made...)
	}
}

func (a *actor) newHost(id string) record.Host {
	return record.Host{ID: id, Site: a.Sites[a.Index], CPU: float64(a.draw(100)), RAM: float64(a.draw(64)) * gibibyte}
}

// send makes one report of each host, and does not wait for the node.
func (a *actor) send(to *client.Client, hosts ...record.Host) {
	measured := time.Now()
	e := &record.Entry{Kind: record.Report, Call: record.Stamp(measured), Hosts: hosts}
	var reports []client.HostReport
	for _, host := range hosts {
		reports = append(reports, client.HostReport{ID: host.ID, Measured: measured, Last: host.Last,
			Attrs: map[string]float64{"cpu": host.CPU, "ram_free": host.RAM, "serial": host.Serial}})
	}
	a.Log.Add(e)
	go within(pick(a, []time.Duration{client.ReportInterval, 0}), func(ctx context.Context) { a.Log.End(e, to.Report(ctx, reports...)) })
}

func (a *actor) search() {
	q := &record.Query{MinCPU: pick(a, []float64{0, 0, 25, 40, 50}), MinRAM: pick(a, []float64{-1, -1, 4 * gibibyte, 32 * gibibyte})}
	q.MaxCPU = q.MinCPU + pick(a, []float64{10, 25, 50, 100})
	q.Limit, q.Ordered = pick(a, []int{0, 0, 3, 20}), a.draw(4) == 0
	a.Search(context.Background(), q)
}

// Search asks for hosts, and reports whether the answer has no flag.
func (r Reader) Search(ctx context.Context, q *record.Query) (complete bool) {
	query := client.Query{Where: fmt.Sprintf("cpu >= %.0f and cpu < %.0f", q.MinCPU, q.MaxCPU), Limit: q.Limit}
	if q.MinRAM >= 0 {
		query.Where += fmt.Sprintf(" and ram_free > %.0fGiB", q.MinRAM/gibibyte)
	}
	if q.Ordered {
		query.OrderBy = "cpu"
	}
	e := &record.Entry{Kind: record.Search, Query: q, Call: record.Now()}
	answer, err := r.Client.Search(ctx, query)
	if err == nil {
		q.At, q.Incomplete, q.LimitReached = record.Stamp(answer.At), answer.Incomplete, answer.LimitReached
		for _, gap := range answer.Missing {
			q.Missing = append(q.Missing, gap.Name())
		}
		for _, gap := range answer.Absent {
			q.Absent = append(q.Absent, gap.Name())
		}
		for _, host := range answer.Hosts {
			attrs := host.Attrs()
			e.Hosts = append(e.Hosts, record.Host{ID: host.ID, Site: host.Site, Age: host.Age, Serial: attrs["serial"], CPU: attrs["cpu"], RAM: attrs["ram_free"]})
		}
	}
	r.Log.End(e, err)
	return err == nil && !answer.Incomplete
}

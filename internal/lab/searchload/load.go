// Package searchload runs the hosts and the queries of some sites through the public client
// library, and logs them for package searchcheck. Queries are open loop.
package searchload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	reportTimeout = 2 * time.Second
	queryTimeout  = 15 * time.Second
	explainOneIn  = 20
	// maxInFlight bounds a process's unanswered queries. One that is due past it is logged as failed.
	maxInFlight = 20_000
	// longestCatchUp is how late a query may start. A process that was frozen skips the rest.
	longestCatchUp = 2 * time.Second
)

// Config describes one process's part of the load.
type Config struct {
	World searchcheck.World `json:"world"`
	// Queries is the rate of the whole fleet, which its sites share equally.
	Queries float64 `json:"queries"`
	// NearClocks has every query trust near clocks.
	NearClocks bool `json:"near_clocks"`
	// Addrs has the node of each of this process's sites, by index into World.Sites.
	Addrs map[int]string `json:"addrs"`
}

// Weather changes a running load.
type Weather struct {
	Mood searchcheck.Mood `json:"mood"`
	// Flood multiplies the rate of queries, unless it is zero.
	Flood float64 `json:"flood"`
	// Placing has the askers draw the queries of placement tools.
	Placing bool `json:"placing"`
}

// Load is the hosts and askers of one process.
type Load struct {
	Config
	log      *searchcheck.Log
	sites    []*site
	weather  atomic.Pointer[Weather]
	inFlight atomic.Int64
	calls    sync.WaitGroup
}

type site struct {
	index  int
	client *client.Client
	// unannounced says why the site's hosts have not started.
	unannounced error
	// spare holds the reports of an earlier round, whose maps the next one reuses.
	spare atomic.Pointer[[]client.HostReport]
}

// New prepares a load that writes its log to out.
func New(config Config, out io.Writer, options ...client.Option) (*Load, error) {
	l := &Load{Config: config, log: searchcheck.NewLog(out)}
	l.SetWeather(Weather{})
	for index, addr := range config.Addrs {
		connection, err := client.Dial([]string{addr}, options...)
		if err != nil {
			return nil, err
		}
		l.sites = append(l.sites, &site{index: index, client: connection})
	}
	return l, nil
}

// SetWeather may be called at any time.
func (l *Load) SetWeather(weather Weather) { l.weather.Store(&weather) }

// Run reports and asks until ctx ends, and then completes the log.
func (l *Load) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, s := range l.sites {
		if s.index < l.World.Hosts {
			loops.Go(func() { l.report(ctx, s) })
		}
	}
	if l.Queries > 0 && len(l.sites) > 0 {
		loops.Go(func() { l.ask(ctx) })
	}
	loops.Wait()
	l.calls.Wait()
	err := l.log.Close()
	for _, s := range l.sites {
		s.client.Close()
		if s.unannounced != nil {
			err = errors.Join(err, fmt.Errorf("the hosts of %s never reached their node: %w", l.World.Sites[s.index].Name, s.unannounced))
		}
	}
	return err
}

// report sends a round every interval, whether or not the last has been answered.
func (l *Load) report(ctx context.Context, s *site) {
	if !sleep.For(ctx, rand.N(client.ReportInterval)) || !l.announce(ctx, s) {
		return
	}
	due := time.Now()
	for number := uint32(0); sleep.Until(ctx, due); number++ {
		made := time.Now()
		due = due.Add((made.Sub(due)/client.ReportInterval + 1) * client.ReportInterval)
		round := searchcheck.Round{Site: s.index, Number: number, Mood: l.weather.Load().Mood, Made: history.At(made)}
		l.log.Round(round)
		l.calls.Go(func() {
			reports := l.reports(s, round, made)
			ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
			defer cancel()
			// A failure excuses nothing: the checker still expects these hosts, or a flag.
			if s.client.Report(ctx, reports...) == nil {
				s.spare.Store(&reports)
			}
		})
	}
}

// announce does as an agent does before its first report. Hosts that never get through fail the run.
func (l *Load) announce(ctx context.Context, s *site) bool {
	var ids []string
	for host := s.index; host < l.World.Hosts; host += len(l.World.Sites) {
		ids = append(ids, searchcheck.HostID(host))
	}
	for {
		if s.unannounced = s.client.Announce(ctx, ids...); s.unannounced == nil {
			return true
		}
		if !sleep.For(ctx, client.ReportInterval) {
			return false
		}
	}
}

func (l *Load) reports(s *site, round searchcheck.Round, made time.Time) []client.HostReport {
	var reports []client.HostReport
	if spare := s.spare.Swap(nil); spare != nil {
		reports = *spare
	}
	i := 0
	for host := s.index; host < l.World.Hosts; host += len(l.World.Sites) {
		if !l.World.Reports(host, round) {
			continue
		}
		if i == len(reports) {
			reports = append(reports, client.HostReport{
				ID: searchcheck.HostID(host), Attrs: map[string]float64{}, Labels: map[string]string{},
			})
		}
		report := l.World.Report(host, round)
		report.Fill(reports[i].Attrs, reports[i].Labels)
		reports[i].Measured = made
		if searchcheck.ParseHostID(reports[i].ID) != host {
			reports[i].ID = searchcheck.HostID(host)
		}
		i++
	}
	return reports[:i]
}

// ask starts queries as a Poisson process.
func (l *Load) ask(ctx context.Context) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	rate := l.Queries * float64(len(l.sites)) / float64(len(l.World.Sites))
	flooded := func() float64 { return rate * max(l.weather.Load().Flood, 1) }
	for due := range demand.VaryingArrivals(ctx, flooded, longestCatchUp) {
		s := l.sites[random.IntN(len(l.sites))]
		answer := &searchcheck.Answer{Query: searchcheck.Draw(random), Site: s.index, Due: history.At(due)}
		if l.weather.Load().Placing {
			answer.Query = searchcheck.DrawPlacing(random)
		}
		l.calls.Go(func() {
			l.search(s, answer)
			l.log.Answer(answer)
		})
	}
}

func (l *Load) search(s *site, logged *searchcheck.Answer) {
	defer l.inFlight.Add(-1)
	if l.inFlight.Add(1) > maxInFlight {
		logged.Error, logged.Returned = "the load has too many queries in flight", history.Now()
		return
	}
	q := &searchcheck.Mix[logged.Query]
	sites, regions := q.Places(l.World.Sites[s.index])
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	answer, err := s.client.Search(ctx, client.Query{
		Where: q.Where, Limit: q.Limit, OrderBy: q.OrderBy, Descending: q.Descending,
		MaxAge: q.MaxAge, Count: q.Count, Sites: sites, Regions: regions, Explain: rand.IntN(explainOneIn) == 0,
		TrustNearClocks: q.NearClocks || l.NearClocks, Per: q.Per, MaxPer: q.MaxPer, AmongBest: q.AmongBest,
		Near: q.NearSite(l.World.Sites[s.index]), GroupBy: q.GroupBy, Sum: q.Sum(),
	})
	if logged.Returned = history.Now(); err != nil {
		logged.Error = err.Error()
		return
	}
	logged.At, logged.Count = history.At(answer.At), answer.Count
	logged.Incomplete, logged.LimitReached = answer.Incomplete, answer.LimitReached
	for _, gap := range answer.Missing {
		if !slices.Contains(logged.Reasons, gap.Reason) {
			logged.Reasons = append(logged.Reasons, gap.Reason)
		}
	}
	logged.Census = &searchcheck.Census{Expected: answer.Census.Expected, Silent: answer.Census.Silent, Unreachable: answer.Census.Unreachable}
	for _, total := range answer.Totals {
		logged.Totals = append(logged.Totals, searchcheck.Total{Key: total.Key, Hosts: total.Hosts, RAMFree: total.Sums["ram_free"]})
	}
	for _, pull := range answer.Pulls {
		logged.Pulled = append(logged.Pulled, pull.Group)
	}
	logged.Reserve(len(answer.Hosts))
	for i := range answer.Hosts {
		host := &answer.Hosts[i]
		var report searchcheck.Report
		for value := range host.Values {
			report.Set(value.Name, value.Number, value.Text)
		}
		logged.Add(host.ID, host.Site, host.Age, &report)
	}
}

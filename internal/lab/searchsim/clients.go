package searchsim

import (
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/searchcheck"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

const reportAttempts = 3

// report makes one round of a site's hosts, and sets the time of the next.
func (s *Sim) report(site *Site, number uint32) {
	round := searchcheck.Round{Site: site.index, Number: number, Mood: site.Mood, Made: s.Now()}
	s.History.Rounds = append(s.History.Rounds, round)
	var rows []gossip.Report
	var builder table.Builder
	attrs, labels := map[string]float64{}, map[string]string{}
	for host := site.index; host < s.Hosts; host += len(s.Sites) {
		if !s.World.Reports(host, round) {
			continue
		}
		report := s.World.Report(host, round)
		report.Fill(attrs, labels)
		rows = append(rows, gossip.Report{Row: builder.Row(searchcheck.HostID(host), attrs, labels)})
	}
	s.sendReports(site, rows, s.read(&site.client), reportAttempts)
	s.after(950*time.Millisecond+s.upTo(100*time.Millisecond), &site.client, func() { s.report(site, number+1) })
}

// sendReports does as the client library does: it dates the reports by a reading of the node's clock.
func (s *Sim) sendReports(site *Site, rows []gossip.Report, made clock.Time, attempts int) {
	epoch, born := site.reading.Epoch, site.reading.At(made)
	s.through(site, func() {
		s.step(site, func(now clock.Time) {
			err, current, reading := site.Node.Report(rows, epoch, born, now), site.Node.Epoch(), site.Node.Reading(now)
			s.after(localDelay, &site.client, func() {
				if current == epoch && reading < born {
					site.reading = clock.Peer{}
				}
				site.reading.Observe(current, reading, s.read(&site.client))
				if err != nil && attempts > 1 {
					s.sendReports(site, rows, made, attempts-1)
				}
			})
		})
	})
}

// through carries a call from a site's hosts to their node.
func (s *Sim) through(site *Site, arrive func()) {
	s.after(localDelay, &site.inlet, func() { s.after(0, &site.server, arrive) })
}

func (s *Sim) askNext() {
	s.after(demand.Gap(s.random, s.Queries), nil, func() {
		site := s.Sites[s.random.IntN(len(s.Sites))]
		draw := searchcheck.Draw
		if s.Placing {
			draw = searchcheck.DrawPlacing
		}
		if index := draw(s.random); site.client.pausedUntil <= s.now {
			s.askMix(site, index)
		}
		s.askNext()
	})
}

func (s *Sim) askMix(site *Site, index int) {
	q := &searchcheck.Mix[index]
	request := &kestrelv1.SearchRequest{
		Query: q.Where, Limit: uint32(q.Limit), OrderBy: q.OrderBy, Descending: q.Descending,
		MaxAgeMs: uint32(q.MaxAge.Milliseconds()), Count: q.Count, TrustNearClocks: q.NearClocks,
		Per: q.Per, MaxPer: uint32(q.MaxPer), AmongBest: uint32(q.AmongBest), Near: q.NearSite(site.Site), GroupBy: q.GroupBy, Sum: q.Sum(),
	}
	request.Sites, request.Regions = q.Places(site.Site)
	logged := &searchcheck.Answer{Query: index, Site: site.index, Due: s.Now()}
	s.Ask(site, request, func(answer Answer) {
		logged.At, logged.Returned, logged.Count = s.Now(), s.Now(), answer.Count
		logged.Incomplete, logged.LimitReached = len(answer.Missing) > 0, answer.LimitReached
		for _, gap := range answer.Missing {
			logged.Reasons = append(logged.Reasons, gap.Gap.String())
		}
		// The other designs take no census.
		if _, counts := site.Node.(*KestrelNode); counts {
			c := answer.Census
			logged.Census = &searchcheck.Census{Expected: int(c.Expected), Silent: int(c.Silent), Unreachable: int(c.Unreachable)}
		}
		for _, total := range answer.Totals {
			logged.Totals = append(logged.Totals, searchcheck.Total{Key: total.Key, Hosts: total.Hosts, RAMFree: total.Sums[0]})
		}
		for i := range answer.Rows {
			if row := &answer.Rows[i]; !q.Count {
				logged.Add(row.ID, row.Site, answer.Ages[i], values(row))
			}
		}
		s.History.Answers = append(s.History.Answers, logged)
	})
}

// Answer is a result after the asker's last cut.
type Answer struct {
	gossip.Result
	handover.Verdict
	Ages []time.Duration
	// Sent counts the rows that the node gave its caller.
	Sent int
}

// Ask starts a query. If the node dies or refuses, done is never called.
func (s *Sim) Ask(site *Site, request *kestrelv1.SearchRequest, done func(Answer)) {
	q, err := query.Compile(request)
	must(err)
	q.Sums = handover.CountsAll(request)
	sent := s.read(&site.client)
	s.after(localDelay, &site.server, func() {
		s.step(site, func(arrived clock.Time) {
			site.Node.Search("asker", q, arrived, func(result gossip.Result) {
				now := s.read(&site.server)
				rows, covers := table.Encode(result.Rows, now), handover.EncodeCovers(result.Covers, now)
				s.after(localDelay, &site.client, func() {
					written := sent.Shift(now.Sub(arrived))
					result.Rows, err = table.Decode(rows, written)
					must(err)
					result.Covers = handover.DecodeCovers(covers, written)
					if s.SkipLastCut {
						done(cut(request, result, written.Add(10*localDelay)))
					} else {
						done(cut(request, result, s.read(&site.client)))
					}
				})
			})
		})
	})
}

func cut(request *kestrelv1.SearchRequest, result gossip.Result, now clock.Time) Answer {
	answer, last := Answer{Result: result, Sent: len(result.Rows)}, handover.NewCut(request)
	answer.Rows = nil
	for _, row := range result.Rows {
		if age, keep := last.Keep(&row, now); keep {
			answer.Rows, answer.Ages = append(answer.Rows, row), append(answer.Ages, age)
		}
	}
	answer.Verdict = last.Judge(result.Covers, result.Truncated, now)
	return answer
}

func values(row *table.Row) *searchcheck.Report {
	var report searchcheck.Report
	for field := range row.Fields {
		report.Set(field.Word.Value().Name, field.Value, field.Word.Value().Text)
	}
	return &report
}

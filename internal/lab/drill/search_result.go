package drill

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/searchcheck"
)

const (
	countingTime = 3 * time.Second
	scrapers     = 8
)

// SearchResult has the figures and findings of the search load.
type SearchResult struct {
	// Calm is of the queries before the first fault, and Faulty of later ones at sites it spared.
	Calm            searchcheck.Figures           `json:"calm"`
	Faulty          searchcheck.Figures           `json:"faulty"`
	HostsChecked    int64                         `json:"hosts_checked"`
	CheckedComplete int64                         `json:"checked_complete"`
	Broken          map[searchcheck.Rule]int64    `json:"broken,omitempty"`
	Evidence        map[searchcheck.Rule][]string `json:"evidence,omitempty"`
	Counters        *SearchCounters               `json:"counters,omitempty"`
	// FlappingTraffic is the bytes between nodes while hosts flap, as a multiple of the calm's.
	FlappingTraffic float64 `json:"flapping_traffic,omitempty"`
}

// SearchCounters are rates from the nodes' own metrics.
type SearchCounters struct {
	BytesPerSecond        float64            `json:"bytes_per_s"`
	BusiestBytesPerSecond float64            `json:"busiest_node_bytes_per_s"`
	PullsPerSecond        map[string]float64 `json:"pulls_per_s"`
	// Members counts the nodes of all regions that served pulls of each group, and Pulled those that served any.
	Members map[string]int `json:"members"`
	Pulled  int            `json:"nodes_pulled"`
	// ForeignBatches counts, since the nodes started, batches that left their region.
	ForeignBatches float64 `json:"foreign_batches"`
}

func (l *layout) checkSearch(h *searchcheck.History, run check.Run, hosts int) *searchcheck.Summary {
	options := searchcheck.Options{
		Start: run.Start, Fault: run.CalmUntil(), Stop: run.Stop, ClockError: run.ClockError, Silenced: map[int]bool{},
	}
	for _, fault := range run.Faults {
		for _, site := range slices.Concat(fault.Silenced, fault.Excused) {
			options.Silenced[int(site)] = true
		}
	}
	return searchcheck.Check(new(l.searchWorld(hosts)), h, options)
}

// addSearch must come before fill, which gives the verdict.
func (r *Result) addSearch(s *searchcheck.Summary) {
	if r.SearchDetail == nil {
		r.SearchDetail = &SearchResult{}
	}
	detail := r.SearchDetail
	detail.Calm, detail.Faulty = s.Calm.Figures(), s.Faulty.Figures()
	detail.HostsChecked, detail.CheckedComplete, detail.Broken, detail.Evidence = s.HostsChecked, s.CheckedComplete, s.Violations, s.Examples
	r.Search, r.QueriesPerSecond = detail.Calm.Latency, detail.Calm.PerSecond
	r.Violations += s.ViolationCount()
	if s.Calm.Failed > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%d queries failed before any fault: %s", s.Calm.Failed, s.Calm.LastError))
	}
	// Flagging every answer would keep the promise, and be useless.
	if s.Calm.Incomplete*2 > s.Calm.Answered {
		r.Problems = append(r.Problems, "most answers were flagged incomplete before any fault")
	}
	if detail.Counters != nil && detail.Counters.ForeignBatches > 0 {
		r.Problems = append(r.Problems, "batches of reports left their region")
	}
}

func (s *SearchResult) rows() (rows []Row) {
	if s == nil {
		return nil
	}
	add := func(label, format string, args ...any) { rows = append(rows, Row{label, fmt.Sprintf(format, args...)}) }
	for _, class := range slices.Sorted(maps.Keys(s.Calm.ByClass)) {
		add("  "+strings.ReplaceAll(class, "_", "-"), "%v", s.Calm.ByClass[class])
	}
	add("  age of reports", "%v; %v%% of answers flagged", s.Calm.Age, s.Calm.IncompletePercent)
	for _, reason := range slices.Sorted(maps.Keys(s.Calm.Reasons)) {
		add("  flagged in the calm", "%d: %s", s.Calm.Reasons[reason], reason)
	}
	if f := s.Faulty; f.Latency.Count+f.Failed > 0 {
		add("  from the fault on", "%.0f a second, %d failed; %v; ages up to %v", f.PerSecond, f.Failed, f.Latency, f.Age.Max)
		add("  flagged from the fault on", "%v%%; %v", f.IncompletePercent, f.Flagged)
	}
	add("  checked", "%d returned hosts, and %d answers for completeness", s.HostsChecked, s.CheckedComplete)
	if c := s.Counters; c != nil {
		add("  between nodes", "%.0f kB/s, %.0f kB/s into the busiest; %.0f batches left their region",
			c.BytesPerSecond/1000, c.BusiestBytesPerSecond/1000, c.ForeignBatches)
		for _, group := range slices.Sorted(maps.Keys(c.Members)) {
			add("  "+group, "%.0f pulls a second, from %d nodes", c.PullsPerSecond[group], c.Members[group])
		}
		add("  nodes ever pulled", "%d", c.Pulled)
	}
	if s.FlappingTraffic > 0 {
		add("  while hosts flap", "%.2f times the bytes", s.FlappingTraffic)
	}
	for _, rule := range slices.Sorted(maps.Keys(s.Evidence)) {
		add("Found", "%s (%d times)", rule, s.Broken[rule])
		for _, example := range s.Evidence[rule] {
			add("", "%s", example)
		}
	}
	return rows
}

type scrape struct {
	at       time.Time
	families map[string]*dto.MetricFamily
}

// counts returns a search counter by the value of its one label, if it has any.
func (s scrape) counts(name string) map[string]float64 {
	counts := map[string]float64{}
	for _, metric := range s.families["kestrel_search_"+name+"_total"].GetMetric() {
		label := ""
		if len(metric.Label) > 0 {
			label = metric.Label[0].GetValue()
		}
		counts[label] = metric.GetCounter().GetValue()
	}
	return counts
}

func (d *Drill) scrape(node *launch.Site) (scrape, error) {
	url := metricsURL(node, "search_received_bytes", "search_foreign_batches", "search_pulls")
	request, err := http.NewRequestWithContext(d.ctx, http.MethodGet, url, nil)
	if err != nil {
		return scrape{}, err
	}
	response, err := d.cluster.HTTP.Do(request)
	if err != nil {
		return scrape{}, err
	}
	defer response.Body.Close()
	at, parser := time.Now(), expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	maps.DeleteFunc(families, func(name string, _ *dto.MetricFamily) bool { return !strings.HasPrefix(name, "kestrel_search_") })
	return scrape{at, families}, err
}

func (d *Drill) scrapeAll() []scrape {
	scrapes := make([]scrape, len(d.cluster.Sites))
	var group errgroup.Group
	group.SetLimit(scrapers)
	for i, node := range d.cluster.Sites {
		group.Go(func() (err error) {
			scrapes[i], err = d.scrape(node)
			return err
		})
	}
	d.must(group.Wait())
	return scrapes
}

// countSearch reads every node's counters twice. All nodes must be running.
func (d *Drill) countSearch() *SearchCounters {
	began := time.Now()
	before := d.scrapeAll()
	d.sleep(countingTime - time.Since(began))
	c := &SearchCounters{PullsPerSecond: map[string]float64{}, Members: map[string]int{}}
	for i, after := range d.scrapeAll() {
		seconds := after.at.Sub(before[i].at).Seconds()
		bytes := math.Round((after.counts("received_bytes")[""] - before[i].counts("received_bytes")[""]) / seconds)
		c.BytesPerSecond, c.BusiestBytesPerSecond = c.BytesPerSecond+bytes, max(c.BusiestBytesPerSecond, bytes)
		c.ForeignBatches += after.counts("foreign_batches")[""]
		for group, pulls := range after.counts("pulls") {
			c.PullsPerSecond[group] += math.Round((pulls - before[i].counts("pulls")[group]) / seconds)
			c.Members[group]++
		}
		c.Pulled += min(len(after.counts("pulls")), 1)
	}
	return c
}

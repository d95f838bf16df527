package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
)

const (
	// Each home of the first cell gets this many times its share of the records and writes.
	overload = 8
	// The busiest cell must begin with over skewedAbove times the mean, and end with under evenBelow.
	skewedAbove, evenBelow = 1.5, 1.3
	// The first home must move within balancePatience. Balancing is over when none has for stillFor.
	balancePatience = 150 * time.Second
	stillFor        = 25 * time.Second
	loadPeriod      = 5 * time.Second
)

var balanceScenarios = []Scenario{{
	Name:         "skewed-load",
	Summary:      "One cell gets most of its region's writes: homes must move by themselves, each once, and no write may fail",
	NeedsItsLoad: true,
	Tune: func(o *Options) {
		o.Sites, o.Settings.SitesPerCell = []int{12, 2}, 4
		o.Workload.Records, o.Workload.Writes, o.Workload.ValueBytes = 6000, 1000, 64
	},
	// The topology does not know of the skew, or the homes would be spread evenly from the start.
	Prepare: func(d *Drill) error {
		for _, home := range d.cells[0].Homes {
			site := &d.fleet[d.number[home]]
			site.Weight = overload * max(site.Weight, 1)
		}
		return nil
	},
	Demand: noWriteFails,
	Play: func(d *Drill) {
		change := d.begin(check.Fault{Name: "the load of region " + d.regionName(0) + " is skewed"})
		d.expect(change.watchBalance())
		change.end()
	},
}}

// Balance is how a region evened out its load.
type Balance struct {
	// Before and After are the changes a second in each of its cells.
	Before map[string]float64 `json:"before"`
	After  map[string]float64 `json:"after"`
	Moves  int                `json:"moves"`
	// The times of the first and last move run from the end of the calm.
	FirstSeconds float64 `json:"first_move_s"`
	LastSeconds  float64 `json:"last_move_s"`
}

func (b *Balance) rows() []Row {
	if b == nil {
		return nil
	}
	describe := func(loads map[string]float64) string {
		var cells []string
		for _, cell := range slices.Sorted(maps.Keys(loads)) {
			cells = append(cells, fmt.Sprintf("%.0f", loads[cell]))
		}
		return fmt.Sprintf("%s changes a second; the busiest has %.2f times the mean", strings.Join(cells, ", "), unevenness(loads))
	}
	return []Row{
		{"Cells' loads before", describe(b.Before)},
		{"Homes moved", fmt.Sprintf("%d, from %v s to %v s", b.Moves, b.FirstSeconds, b.LastSeconds)},
		{"Cells' loads after", describe(b.After)},
	}
}

func unevenness(loads map[string]float64) float64 {
	busiest, total := 0.0, 0.0
	for _, load := range loads {
		busiest, total = max(busiest, load), total+load
	}
	return busiest * float64(len(loads)) / total
}

// watchBalance measures the first region's cells, waits until its homes have moved and come to
// rest, and measures again.
func (o outage) watchBalance() error {
	cells, places, err := o.places()
	if err != nil {
		return err
	}
	b := &Balance{}
	if b.Before, err = o.cellLoads(cells, places); err != nil {
		return err
	}
	o.result.Balance = b
	var problems []error
	moved := map[string]bool{}
	for until := balancePatience; o.age() < until && len(problems) == 0 && o.sleep(time.Second); {
		_, latest, err := o.places()
		if err != nil {
			return err
		}
		for home, cell := range latest {
			if cell == places[home] {
				continue
			}
			o.Progress("home %s moved from %s to %s", home, places[home], cell)
			if moved[home] {
				problems = append(problems, fmt.Errorf("home %s moved twice under a steady load", home))
			}
			places[home], moved[home], until = cell, true, o.age()+stillFor
			if b.Moves, b.LastSeconds = b.Moves+1, o.age().Round(time.Second).Seconds(); b.Moves == 1 {
				b.FirstSeconds = b.LastSeconds
			}
		}
	}
	b.After, err = o.cellLoads(cells, places)
	if !(unevenness(b.Before) > skewedAbove) {
		problems = append(problems, errors.New("the load was not skewed to begin with"))
	}
	if !(unevenness(b.After) < evenBelow) {
		problems = append(problems, errors.New("the load was not balanced"))
	}
	return errors.Join(append(problems, err)...)
}

// places lists the first region's cells, and names the cell of each home that is not on its way.
func (d *Drill) places() (cells []string, places map[string]string, err error) {
	places = map[string]string{}
	err = d.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
		status, err := admin.Status(ctx, &kestrelv1.StatusRequest{})
		for _, group := range status.GetGroups() {
			if group.Kind != kestrelv1.GroupStatus_CELL || group.Region != d.regionName(0) {
				continue
			}
			cells = append(cells, group.Name)
			for _, home := range group.Homes {
				if group.HasCounts && !slices.Contains(group.MovingHomes, home) {
					places[home] = group.Name
				}
			}
		}
		return err
	})
	return cells, places, err
}

// cellLoads counts the changes that watchers of the homes would see.
func (d *Drill) cellLoads(cells []string, places map[string]string) (map[string]float64, error) {
	homes := slices.Collect(maps.Keys(places))
	rates := make([]float64, len(homes))
	err := d.operate(func(ctx context.Context, operator *client.Client) error {
		var reads errgroup.Group
		for i, home := range homes {
			revision := func() (uint64, time.Time, error) {
				page, err := kestrelv1.NewOwnershipClient(operator.Conn()).List(ctx, &kestrelv1.ListRequest{Prefix: home + "/-"})
				return page.GetRevision(), time.Now(), err
			}
			reads.Go(func() error {
				first, from, err := revision()
				d.sleep(loadPeriod)
				last, to, again := revision()
				rates[i] = float64(last-first) / to.Sub(from).Seconds()
				return errors.Join(err, again)
			})
		}
		return reads.Wait()
	})
	loads := map[string]float64{}
	for _, cell := range cells {
		loads[cell] = 0
	}
	for i, home := range homes {
		loads[places[home]] += math.Round(rates[i])
	}
	return loads, err
}

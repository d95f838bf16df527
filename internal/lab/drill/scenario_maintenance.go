package drill

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/tally"
)

const (
	// switchOffTarget is the longest that a write should wait when a drained region is switched off.
	switchOffTarget = 500 * time.Millisecond
	operatorPoll    = 500 * time.Millisecond
)

var maintenanceScenarios = []Scenario{
	{
		Name:       "evacuate",
		Summary:    "A region is drained, switched off and put back: each record moves once, and no write may fail",
		HasTargets: true,
		Victims:    func(l *layout) sites { return l.region(0) },
		Demand:     plannedMoves,
		Play:       (*Drill).evacuate,
	},
}

// Evacuation is what the drain of a region and its switching off cost.
type Evacuation struct {
	// Seconds is from the drain until the region is safe to stop.
	Seconds    float64 `json:"seconds"`
	Moved      int     `json:"moved"`
	MovedAgain int     `json:"moved_again"`
	// Draining and SwitchedOff are the latencies of the writes that ended in each stage.
	Draining    tally.Spread `json:"draining_write_ms"`
	SwitchedOff tally.Spread `json:"switched_off_write_ms"`
}

func (d *Drill) evacuate() {
	request := &kestrelv1.DrainRegionRequest{Region: d.regionName(0)}
	drain := func(ctx context.Context, admin kestrelv1.AdminClient) (bool, any, error) {
		progress, err := admin.DrainRegion(ctx, request)
		request.Watch = !request.Undo && (request.Watch || err == nil)
		return progress.GetDone(), progress.GetDetail(), err
	}
	change := d.begin(check.Fault{Name: "region " + request.Region + " is drained"})
	d.insist(drain)
	d.awaitSafety(&kestrelv1.StatusRequest{Stop: []string{request.Region}})
	d.result.Evacuation = &Evacuation{Seconds: change.age().Round(100 * time.Millisecond).Seconds()}
	change.end()

	fault := d.begin(check.Fault{Name: "it is switched off", Silenced: d.region(0)})
	restore := d.darken(0)
	fault.awaitFailover()
	restore()
	fault.end()
	request.Undo, request.Watch = true, false
	d.insist(drain)
}

// insist repeats an operator's call until it is done, and tells of its progress.
func (d *Drill) insist(call func(context.Context, kestrelv1.AdminClient) (done bool, news any, err error)) {
	last := ""
	for deadline := time.Now().Add(repairTimeout); time.Now().Before(deadline); {
		var done bool
		var news any
		if err := d.administer(func(ctx context.Context, admin kestrelv1.AdminClient) (err error) {
			done, news, err = call(ctx, admin)
			return err
		}); err != nil {
			news = err
		}
		if text := fmt.Sprint(news); text != last {
			d.Progress("%s", text)
			last = text
		}
		if done || !d.sleep(operatorPoll) {
			return
		}
	}
	d.expect(fmt.Errorf("not done within %v: %s", repairTimeout, last))
}

func (d *Drill) awaitSafety(request *kestrelv1.StatusRequest) {
	d.insist(func(ctx context.Context, admin kestrelv1.AdminClient) (bool, any, error) {
		status, err := admin.Status(ctx, request)
		return status.GetStop().GetSafe(), fmt.Sprint(request.Stop, " ", status.GetStop()), err
	})
}

func (d *Drill) judgeEvacuation(ops []history.Op) {
	e := d.result.Evacuation
	if e == nil {
		return
	}
	drain, off := d.run.Faults[0], d.run.Faults[1]
	var draining, switchedOff tally.Durations
	fences := map[uint32]map[uint64]bool{}
	for _, op := range ops {
		switch {
		case op.End < drain.At || op.Start > off.Healed || op.Outcome != history.OK:
		case op.Kind == history.Grant && op.Is(history.Pushed):
			if fences[op.Record] == nil {
				fences[op.Record] = map[uint64]bool{}
			}
			fences[op.Record][op.Fence] = true
		case op.Kind != history.Write || !op.Is(history.Steady):
		case op.End < off.At:
			draining.Add(op.End.Sub(op.Due))
		case d.fleet[op.Controller%d.run.Sites].Region != d.regionName(0):
			switchedOff.Add(op.End.Sub(op.Due))
		}
	}
	for _, granted := range fences {
		e.Moved++
		if len(granted) > 1 {
			e.MovedAgain++
		}
	}
	e.Draining, e.SwitchedOff = draining.Spread(), switchedOff.Spread()
	if e.MovedAgain > 0 {
		d.result.Problems = append(d.result.Problems, fmt.Sprintf("%d records moved more than once", e.MovedAgain))
	}
	if d.Targets && e.SwitchedOff.Max > tally.ToMillis(switchOffTarget.Microseconds()) {
		d.result.Problems = append(d.result.Problems, fmt.Sprintf("a write waited %v when the region was switched off", e.SwitchedOff.Max))
	}
}

func (e *Evacuation) rows() []Row {
	if e == nil {
		return nil
	}
	return []Row{
		{"Evacuation", fmt.Sprintf("%v s; %d records moved, %d of them again", e.Seconds, e.Moved, e.MovedAgain)},
		{"  writes meanwhile", e.Draining.String()},
		{"  writes once switched off", e.SwitchedOff.String()},
	}
}

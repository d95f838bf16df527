package drill

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/lab/check"
)

// Scenario is one named drill.
type Scenario struct {
	Name, Summary string
	// NeedsNetwork says that its faults cannot be made on loopback.
	NeedsNetwork bool
	// NeedsItsLoad says that it shows nothing with fewer writes than its default.
	NeedsItsLoad bool
	// HasTargets says that it measures an overload against targets.
	HasTargets bool
	// Sheds says that it leaves the fleet less capacity than the load needs, so that any writes may be refused.
	Sheds bool
	// Tune changes the default options.
	Tune func(*Options)
	// Prepare changes the machine before any node starts.
	Prepare func(*Drill) error
	// Victims picks controllers that must be in load processes of their own.
	Victims func(*layout) sites
	// Play injects the faults, and undoes them.
	Play func(*Drill)
	// Demand says what is wrong with a history beyond the promises, and that the faults did bite.
	Demand func(*check.Summary) error
}

// Scenarios lists every drill.
func Scenarios() []Scenario {
	return slices.Concat(regionScenarios, burstScenarios, linkScenarios, siteScenarios, crashScenarios, diskScenarios, failingDiskScenarios, clockScenarios, plannedScenarios, maintenanceScenarios, upgradeScenarios, balanceScenarios, searchScenarios, overloadScenarios, slowScenarios)
}

// Defaults are the scenario's options where no flag says otherwise.
func (s Scenario) Defaults() Options {
	options := Defaults()
	if s.Tune != nil {
		s.Tune(&options)
	}
	return options
}

func fiveRegions(o *Options) { o.Regions, o.Sites = 5, []int{2} }

func someFailover(s *check.Summary) error {
	if s.RecordsAffected == 0 {
		return errors.New("the fault affected no record")
	}
	return nil
}

func noWriteFails(s *check.Summary) error {
	if s.WritesFailed > 0 {
		return fmt.Errorf("%d writes failed", s.WritesFailed)
	}
	return nil
}

package drill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/confine"
)

// slowBefore is for how long a survivor has been slow when the region is lost.
const slowBefore = 2 * time.Second

// Survivor names one of the voters that a cell has left once its region is lost.
type Survivor string

// survivorRoles are in the order of the voters' ranks.
var survivorRoles = []Survivor{"leader", "near", "far"}

func (s Survivor) validate() error {
	if s != "" && !slices.Contains(survivorRoles, s) {
		return fmt.Errorf("the slow survivor is %q: it must be leader, near or far", s)
	}
	return nil
}

// slowSurvivor gives the voter that the options name a tenth of its processor time, or of a core if it has no limit.
func (d *Drill) slowSurvivor() (undo func()) {
	if d.SlowSurvivor == "" {
		return func() {}
	}
	slow := sites{d.survivors(0)[slices.Index(survivorRoles, d.SlowSurvivor)]}
	d.Progress("%s is slow", d.fleet[slow[0]].Name)
	d.setCPU(slow, max(cmp.Or(d.SiteLimits.CPU, 1)/10, confine.LeastCPU))
	d.sleep(slowBefore)
	return func() { d.setCPU(slow, d.SiteLimits.CPU) }
}

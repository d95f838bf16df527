package chaos

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
)

// balancingLimit is how long a crowded cell may keep all its homes. They should move after a minute.
const balancingLimit = 150 * time.Second

// awaitBalancing gives the first region empty cells, and returns once a home has moved to one by itself.
func (r *run) awaitBalancing() {
	before := r.awaitHealth()
	if before == nil {
		return
	}
	_, err := r.admin.GrowRegion(r.ctx, &kestrelv1.GrowRegionRequest{Region: before.Regions[0].Name, Cells: 3})
	r.check(err)
	for start := time.Now(); ; r.sleep(200 * time.Millisecond) {
		status, err := r.admin.Status(r.ctx, &kestrelv1.StatusRequest{})
		if r.check(err); r.err != nil || len(r.movedSince(before, status)) > 0 {
			return
		}
		if time.Since(start) > balancingLimit {
			r.check(fmt.Errorf("no home moved by itself in %v; a cell needs 500 changes a second", balancingLimit))
			return
		}
	}
}

// movedSince lists the homes that are in another cell than before.
func (r *run) movedSince(before, after *kestrelv1.StatusResponse) (homes []string) {
	for _, was := range before.GetGroups() {
		for _, is := range after.GetGroups() {
			for _, home := range r.used(is) {
				if is.Name != was.Name && slices.Contains(was.Homes, home) {
					r.say("%s has moved from %s to %s", home, was.Name, is.Name)
					homes = append(homes, home)
				}
			}
		}
	}
	return homes
}

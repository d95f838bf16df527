package overview

import (
	"context"
	"sync"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// regionSurveys fetches the stewards' surveys beside the rest of a look. That of a large, far region
// takes several round trips, which is longer than the groups have to answer.
type regionSurveys struct {
	prober   *probe.Prober
	fetching sync.WaitGroup
	// found has a *wire.Survey for each group.
	found sync.Map
}

// fetch asks a parent's leader in the background, unless its survey has come.
func (r *regionSurveys) fetch(id group.ID, leader string) {
	if _, found := r.found.Load(id); found {
		return
	}
	r.fetching.Go(func() {
		if survey := r.prober.AskSurvey(context.Background(), leader, id).GetSurvey(); survey != nil {
			r.found.Store(id, survey)
		}
	})
}

// addTo waits for the answers, and gives each parent its survey.
func (r *regionSurveys) addTo(groups []surveyed) {
	r.fetching.Wait()
	for i := range groups {
		found, _ := r.found.Load(groups[i].ID)
		groups[i].survey, _ = found.(*wire.Survey)
	}
}

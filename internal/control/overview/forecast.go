package overview

import "example.com/kestrel/api/kestrelv1"

// describePlacement says how far each region's steward is from the voters that it wants.
func describePlacement(status *kestrelv1.StatusResponse, s *survey) {
	for _, region := range status.Regions {
		for _, g := range s.groups {
			if g.ID.String() == region.Quorum {
				region.VotersToMove = g.survey.GetVotersToMove()
				region.Placed = g.survey.GetMeasured() && region.VotersToMove == 0
			}
		}
	}
}

package steward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestALateStewardDisturbsNobodyButASilentRegionDoes(t *testing.T) {
	s, now, measured := newSurveys(), time.Unix(1e9, 0), &wire.Survey{Measured: true}
	after := func(fetched *wire.Survey) *view {
		now = now.Add(surveyPeriod)
		s.takeSurvey(now, group.Region(2), fetched)
		v := &view{now: now, own: &wire.Map{}}
		s.inform(v, nil)
		require.Same(t, measured, v.surveys[1])
		return v
	}
	require.False(t, after(measured).disturbed)
	require.False(t, after(&wire.Survey{}).disturbed)
	require.True(t, after(nil).disturbed)
}

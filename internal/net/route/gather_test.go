package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/wire"
)

// writeAtOnce has some sessions make a routine write each, 300 µs apart. It returns the frames that took, and the time.
func (f *fleet) writeAtOnce(sessions int) (frames int, took time.Duration) {
	f.change(func() { frames = -f.commands })
	began := time.Now()
	var outcomes []<-chan outcome
	for session := range sessions {
		op, done := write(2, 0, nil)
		op.Body.Session = uint64(session + 1)
		f.Submit(op)
		outcomes = append(outcomes, done)
		time.Sleep(300 * time.Microsecond)
	}
	for _, done := range outcomes {
		require.NoError(f.t, (<-done).err)
	}
	f.change(func() { frames += f.commands })
	return frames, time.Since(began)
}

func TestOnABeatOneFrameCarriesAllSessionsWrites(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.writeAtOnce(6)
		frames, roomy := f.writeAtOnce(6)
		require.Equal(t, 6, frames, "with no beat nothing waits")

		f.crowding.Store(strain.MostCrowding)
		f.writeAtOnce(6)
		frames, took := f.writeAtOnce(6)
		require.Equal(t, 1, frames)
		require.LessOrEqual(t, took, roomy+5*time.Millisecond)

		time.Sleep(beat.SharedFor)
		f.writeAtOnce(1)
		time.Sleep(beat.SharedFor)
		_, took = f.writeAtOnce(1)
		require.Less(t, took, roomy, "a lone session has nobody to wait for")
	})
}

func TestAFirstWriteWaitsForNoOtherSession(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.crowding.Store(strain.MostCrowding)
		f.writeAtOnce(6)
		f.writeAtOnce(6)
		f.answerWith(&wire.Result{})
		routine, held := write(2, 0, nil)
		routine.Body.Session = 1
		f.Submit(routine)
		began := time.Now()
		require.NoError(t, f.write(1).err)
		require.NoError(t, (<-held).err)
		require.Less(t, time.Since(began), time.Millisecond)
	})
}

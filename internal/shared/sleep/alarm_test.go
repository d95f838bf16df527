package sleep

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAlarmRingsOnlyAtItsLastTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, rings := time.Now(), make(chan time.Duration, 4)
		alarm := Alarm{Ring: func() { rings <- time.Since(began) }}
		alarm.Stop()
		alarm.Set(time.Second)
		alarm.Set(3 * time.Second)
		alarm.Set(2 * time.Second)
		require.Equal(t, 2*time.Second, <-rings)
		alarm.Set(time.Second)
		alarm.Stop()
		time.Sleep(time.Minute)
		require.Empty(t, rings)
	})
}

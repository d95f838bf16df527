package budget

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFlappingOwnerPutsCollectionOffForHalfOfTheTime(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	synctest.Test(t, func(t *testing.T) {
		// The fake clock moves only while all wait on channels of its own.
		failoverNear = make(chan struct{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go GovernCollection(ctx)
		var percents []uint64
		for range 4 {
			synctest.Wait()
			PutOffCollection()
			synctest.Wait()
			sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(sample)
			percents = append(percents, sample[0].Value.Uint64())
			time.Sleep(putOffFor)
		}
		require.Equal(t, []uint64{400, 100, 400, 100}, percents)
	})
}

func TestCollectionIsPutOffWhileABurstGoesOn(t *testing.T) {
	for burst, putOff := range map[time.Duration]time.Duration{time.Second: putOffFor, 6 * time.Second: 7 * time.Second, time.Minute: longestPutOff} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			for at := putOffStep / 2; at < burst; at += putOffStep {
				defer time.AfterFunc(at, BurstGoesOn).Stop()
			}
			awaitEndOfBurst(began)
			require.Equal(t, putOff, time.Since(began))
		})
	}
}

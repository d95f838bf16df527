package server

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
)

type healthWatcher struct {
	healthpb.Health_WatchServer
	ctx    context.Context
	states chan string
}

func (w healthWatcher) Context() context.Context { return w.ctx }

func (w healthWatcher) Send(state *healthpb.HealthCheckResponse) error {
	w.states <- state.Status.String()
	return nil
}

func TestHealthWatchersFollowReadinessAndShareItsCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ready atomic.Bool
		var looks atomic.Int64
		server := &healthServer{readiness: func() error {
			if looks.Add(1); !ready.Load() {
				return errors.New("cut off")
			}
			return nil
		}}
		ctx, stop := context.WithCancel(t.Context())
		var watchers []healthWatcher
		for range 100 {
			w := healthWatcher{ctx: ctx, states: make(chan string, 10)}
			watchers = append(watchers, w)
			go func() { _ = server.Watch(&healthpb.HealthCheckRequest{}, w) }()
			time.Sleep(7 * time.Millisecond)
		}
		for _, want := range []string{"NOT_SERVING", "SERVING", "NOT_SERVING"} {
			ready.Store(want == "SERVING")
			time.Sleep(2 * healthPeriod)
			for _, w := range watchers {
				require.Len(t, w.states, 1)
				require.Equal(t, want, <-w.states)
			}
		}
		stop()
		time.Sleep(time.Hour)
		require.Less(t, looks.Load(), int64(15))
	})
}

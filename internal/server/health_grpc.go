package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"example.com/kestrel/internal/shared/sleep"
)

// healthPeriod is how often readiness is evaluated while anyone watches it.
const healthPeriod = time.Second

// healthServer answers gRPC's standard health calls, for the one service "". It evaluates readiness
// only when asked, so that an idle node needs no timer for it.
type healthServer struct {
	healthpb.UnimplementedHealthServer
	readiness func() error
	// evaluations joins the calls that overlap. Every session of a late node checks it, and each check pings a cell.
	evaluations singleflight.Group

	mu sync.Mutex
	// watched is the answer that all watchers share, from watchedAt.
	watched   *healthpb.HealthCheckResponse
	watchedAt time.Time
}

func (s *healthServer) evaluate() *healthpb.HealthCheckResponse {
	if _, err, _ := s.evaluations.Do("", func() (any, error) { return nil, s.readiness() }); err != nil {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
}

// recent spares the home's cell a ping for each watcher.
func (s *healthServer) recent() *healthpb.HealthCheckResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.watchedAt) >= healthPeriod/2 {
		s.watched = s.evaluate()
		s.watchedAt = time.Now()
	}
	return s.watched
}

func (s *healthServer) Check(_ context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if request.Service != "" {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	return s.evaluate(), nil
}

func (s *healthServer) List(context.Context, *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	return &healthpb.HealthListResponse{Statuses: map[string]*healthpb.HealthCheckResponse{"": s.evaluate()}}, nil
}

func (s *healthServer) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	var sent *healthpb.HealthCheckResponse
	for open := true; open; open = sleep.For(stream.Context(), healthPeriod) {
		state := &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
		if request.Service == "" {
			state = s.recent()
		}
		if state.Status == sent.GetStatus() {
			continue
		}
		if err := stream.Send(state); err != nil {
			return err
		}
		sent = state
	}
	return status.FromContextError(stream.Context().Err()).Err()
}

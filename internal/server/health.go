package server

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"example.com/kestrel/internal/node/inflow"
)

// scrapeBytes is about what the metrics take until their reader has had them.
const scrapeBytes = 256 << 10

type readinessCheck struct {
	name  string
	check func() error
}

// Ready adds a condition of /readyz and of the gRPC health check. It must answer quickly, from any
// goroutine. Parts call Ready only while they start.
func (n *Node) Ready(name string, check func() error) {
	n.checks = append(n.checks, readinessCheck{name, check})
}

func (n *Node) readiness() error {
	var problems []error
	for _, c := range n.checks {
		if err := c.check(); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", c.name, err))
		}
	}
	return errors.Join(problems...)
}

// metricsHandler adds the process's metrics to the node's own. Those are half of a scrape's work, so
// they are not read for a request whose name[] parameters leave them out.
func metricsHandler(own prometheus.Gatherer) http.HandlerFunc {
	process := prometheus.NewRegistry()
	process.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// A compressor's tables would take a small node more memory than its metrics do.
	options := promhttp.HandlerOpts{DisableCompression: true}
	all, few := promhttp.HandlerFor(prometheus.Gatherers{own, process}, options), promhttp.HandlerFor(own, options)
	return func(w http.ResponseWriter, r *http.Request) {
		share := inflow.ShareOf(r.Context())
		if !share.Take(scrapeBytes) {
			inflow.TooBusy(w, r)
			return
		}
		defer share.Give(scrapeBytes)
		names := r.URL.Query()["name[]"]
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, "kestrel_") }) {
			all.ServeHTTP(w, r)
		} else {
			few.ServeHTTP(w, r)
		}
	}
}

func (n *Node) startHealth() error {
	exportStrain(n.Metrics)
	n.HTTP.Handle("GET /metrics", metricsHandler(n.Metrics))
	n.HTTP.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	n.HTTP.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := n.readiness(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	if n.Config.Lab.Profiling {
		n.HTTP.HandleFunc("GET /debug/pprof/", pprof.Index)
		n.HTTP.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		n.HTTP.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	healthpb.RegisterHealthServer(n.GRPC, &healthServer{readiness: n.readiness})
	reflection.Register(n.GRPC)
	return nil
}

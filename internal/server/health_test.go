package server

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestAScrapeMayNameItsMetrics(t *testing.T) {
	own := prometheus.NewRegistry()
	for _, name := range []string{"kestrel_a", "kestrel_b"} {
		own.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: name}))
	}
	for query, wanted := range map[string][]string{
		"":                                       {"kestrel_a", "kestrel_b", "go_goroutines"},
		"?name[]=kestrel_a":                      {"kestrel_a"},
		"?name[]=kestrel_b&name[]=go_goroutines": {"kestrel_b", "go_goroutines"},
	} {
		response := httptest.NewRecorder()
		metricsHandler(own)(response, httptest.NewRequest(http.MethodGet, "/metrics"+query, nil))
		for _, name := range []string{"kestrel_a", "kestrel_b", "go_goroutines"} {
			require.Equal(t, slices.Contains(wanted, name), strings.Contains(response.Body.String(), name), "%s in %q", name, query)
		}
	}
}

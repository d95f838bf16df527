package acceptance

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

var metricName = regexp.MustCompile(`\b(kestrel|process|go)_\w+`)

func TestDashboardAndAlertsNameRealMetrics(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}})
	u := user{t, cluster, cluster.Sites[0].Name + "/a"}
	// A metric with labels appears once it has counted something.
	u.start(launchtest.Binary(t), "admin", "quota", "*/", "--records", "10", "--addr", cluster.Sites[0].Addr).exits(0)
	u.kestrel(0, "hold", u.key, "--ttl", longTTL, "--", "true").exits(0)
	u.kestrel(0, "hold", u.key+"-pooled", "--ttl", longTTL, "--pool", "pool")
	receive(u, u.kestrel(0, "search", "cpu > 0").exit)

	for _, file := range []string{"dashboard.json", "alerts.yaml"} {
		text, err := os.ReadFile(filepath.Join(root, "packaging", file))
		require.NoError(t, err)
		missing := metricName.FindAllString(string(text), -1)
		require.NotEmpty(t, missing)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			served := servedMetrics(t, cluster.Sites[0])
			missing = slices.DeleteFunc(missing, func(name string) bool {
				return slices.Contains(served, name) || runtime.GOOS != "linux" && strings.HasPrefix(name, "process_")
			})
			assert.Empty(t, missing, "%s names metrics that no node serves", file)
		}, patience, 100*time.Millisecond)
	}
}

func servedMetrics(t require.TestingT, site *launch.Site) []string {
	response, err := http.Get(site.HTTP + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	names := slices.Collect(maps.Keys(families))
	for name, family := range families {
		if family.Metric[0].Histogram != nil {
			names = append(names, name+"_bucket", name+"_sum", name+"_count")
		}
	}
	return names
}

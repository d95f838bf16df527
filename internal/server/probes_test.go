package server_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestTheHealthPortServesOnlyProbesToStrangers(t *testing.T) {
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}, ClientTLS: true})
	site := cluster.Sites[0]
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	path := site.Argv[slices.Index(site.Argv, "--config")+1]
	settings, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(settings, "listen: {health_addr: %q}\n", free.Addr()), 0o600))
	free.Close()
	require.NoError(t, site.Restart())

	answers := func(path, want string) {
		require.Eventually(t, func() bool {
			response, err := http.Get("http://" + free.Addr().String() + path)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return fmt.Sprintf("%d %s", response.StatusCode, body) == want+"\n"
		}, launchtest.Patience, 50*time.Millisecond, "%s never gave %q", path, want)
	}
	answers("/readyz", "200 ok")
	for _, path := range []string{"/", "/metrics", "/v1/Ownership/Get"} {
		answers(path, "404 404 page not found")
	}
	cluster.Sites[1].Kill()
	cluster.Sites[2].Kill()
	answers("/readyz", "503 not ready")
	answers("/livez", "200 ok")
}

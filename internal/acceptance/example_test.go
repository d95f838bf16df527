package acceptance

import (
	"encoding/json"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestExampleControllersTakeOver(t *testing.T) {
	t.Parallel()
	const id = "123456789"
	user{T: t}.needs("git")
	program := buildOutside(t)
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}, ClientTLS: true})}
	kestrel, identity, c := launchtest.Binary(u), u.TempDir(), u.dial(4, client.WithTLS(u.TLS))
	u.start(kestrel, "admin", "add-space", "subscribers", "--addr", u.Sites[0].Addr, "--identity", u.Files.Operator()).exits(0)
	u.start(kestrel, "cert", "issue", "controller/subscribers", "--prefix", "subscribers.", "--dir", string(u.Files), "--out", identity).exits(0)
	start := func(site int, name string) *process {
		return u.start(program, "-addr", u.Sites[site].Addr, "-identity", identity, "-name", name, "-listen", "127.0.0.1:0")
	}
	// meters waits until a controller has counted past a number of bytes, and returns its count.
	meters := func(name string, past int) int {
		var session struct {
			UsedBytes int `json:"used_bytes"`
		}
		u.eventually(name+" meters the subscriber", func() bool {
			record := u.record(c, client.Space("subscribers").Key(id)+"/session")
			require.NoError(u, json.Unmarshal(record.Value, &session))
			require.GreaterOrEqual(u, session.UsedBytes, past, "usage was lost")
			// The example's subscribers use a million bytes a second, and it saves as often.
			return strings.HasPrefix(record.Owner, name+"@") && session.UsedBytes > past+1_500_000
		})
		return session.UsedBytes
	}

	first := start(0, "first")
	api := strings.TrimPrefix(receive(u, first.lines), "ready at ")
	for _, call := range [][3]string{{"POST", "/subscribers/", `{"chain": [{"service": "nat"}]}`}, {"PUT", "/sessions/"}} {
		request, err := http.NewRequestWithContext(u.Context(), call[0], api+call[1]+id, strings.NewReader(call[2]))
		require.NoError(u, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(u, err)
		response.Body.Close()
		require.Equal(u, http.StatusNoContent, response.StatusCode)
	}
	used := meters("first", 0)
	second := start(2, "second")
	first.signal(syscall.SIGKILL)
	used = meters("second", used)
	start(1, "third")
	second.signal(syscall.SIGTERM).exits(0)
	meters("third", used)
}

package backup_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
)

// awaitsHost waits until a search says that a site lacks a host.
func (o *operator) awaitsHost(site, host string) {
	o.T.Helper()
	tool := o.Dial()
	o.await(site+" to await "+host, func() bool {
		answer, err := tool.Search(o.T.Context(), client.Query{})
		return err == nil && slices.ContainsFunc(answer.Missing, func(gap client.Gap) bool { return gap.Site == site && gap.SilentHost == host })
	})
}

func TestASitesHostsFollowItsHomeThroughAMoveAndARestore(t *testing.T) {
	t.Parallel()
	old, file := start(t, 1, 1, 1), filepath.Join(t.TempDir(), "monday")
	old.await("the host's enrolment", func() bool {
		response, err := old.HTTP.Post(old.At.HTTP+"/v1/HostSearch/Report", "application/json", strings.NewReader(`{"hosts": [{"id": "web"}]}`))
		require.NoError(t, err)
		defer response.Body.Close()
		var reply struct{ Enrolled bool }
		return json.NewDecoder(response.Body).Decode(&reply) == nil && reply.Enrolled
	})
	old.Expect(0, "", "admin", "move-home", "r0-s0", "cell-2-1")
	old.Expect(0, "saved 0 records of 3 homes", "backup", file)

	fresh := start(t, 1, 1, 1)
	fresh.Expect(0, "restored 0 records", "restore", file, "--generation", "1")
	fresh.awaitsHost("r0-s0", "web")
	require.Empty(t, fresh.contents(""))
}

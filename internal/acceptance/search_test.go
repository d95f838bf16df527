package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/shared/sleep"
)

func TestSearch(t *testing.T) {
	t.Parallel()
	// The first report of thousands of hosts waits for some twenty syncs in a row, and is rightly refused if they take 5 s.
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}, Dir: launchtest.MemoryDir(t)})
	share(t, cluster, searchTests)
	share(t, cluster, placementTests)
	share(t, cluster, map[string]func(user){"hosts-return-to-their-own-site": hostsReturnToTheirOwnSite})
	share(t, cluster, map[string]func(user){"a-dead-site-is-named": aDeadSiteIsNamed})
}

// keepReporting reports hosts to a site until it is stopped or the test ends, which retires them.
func (u user) keepReporting(site int, hosts ...client.HostReport) (stop func()) {
	ctx, stop := context.WithCancel(u.Context())
	c := u.dial(site)
	require.NoError(u, c.Report(u.Context(), hosts...))
	var loop sync.WaitGroup
	loop.Go(func() {
		for sleep.For(ctx, client.ReportInterval) {
			_ = c.Report(ctx, hosts...)
		}
	})
	u.Cleanup(func() {
		loop.Wait()
		var ids []string
		for _, host := range hosts {
			ids = append(ids, host.ID)
		}
		require.NoError(u, c.Retire(context.Background(), ids...))
	})
	return stop
}

// found waits for a complete answer with so many hosts.
func (u user) found(c *client.Client, q client.Query, count int) (answer *client.Answer) {
	u.Helper()
	u.eventually(fmt.Sprintf("%d hosts with %s", count, q.Where), func() bool {
		var err error
		answer, err = c.Search(u.Context(), q)
		return err == nil && !answer.Incomplete && answer.Count == count
	})
	return answer
}

var searchTests = map[string]func(user){
	"a-report-is-found-from-another-region-and-then-expires": func(u user) {
		var answer object
		search := func() []any {
			answer = u.kestrel(4, "search", "id = web-7 AND cpu < 50% and ram_free > 4 gb", "--explain").exits(0).next()
			return answer["hosts"].([]any)
		}
		u.eventually("a complete answer with the host", func() bool {
			u.kestrel(0, "report", "web-7", "cpu=12", "ram_free=8GiB", "arch=arm64", "--label", "version=1.10").exits(0)
			return len(search()) == 1 && answer["incomplete"] == false
		})
		host := answer["hosts"].([]any)[0].(object)
		require.Equal(u, u.Sites[0].Name, host["site"])
		require.Equal(u, int64(8<<30), number(u, host["attrs"].(object)["ram_free"]))
		require.Equal(u, object{"arch": "arm64", "version": "1.10"}, host["labels"])
		require.LessOrEqual(u, number(u, host["age_ms"]), int64(5000))
		require.Equal(u, []any{}, answer["missing"])
		require.NotEmpty(u, answer["pulls"])
		u.eventually("the report's end", func() bool { return len(search()) == 0 })
	},
	"bad-input-exits-2": func(u user) {
		for want, args := range map[string][]any{
			"position 6: expected a number": {"search", "cpu <"},
			`there is no region "mars"`:     {"search", "", "--region", "mars"},
			"must be from 1ms to 5s":        {"search", "", "--max-age", "6s"},
			"out of range":                  {"search", "", "--limit", "-1"},
			"cpu must be a number":          {"report", "h", "cpu=high"},
			"cpu is a percentage":           {"report", "h", "cpu=8GiB"},
			"ram_free is a size":            {"report", "h", "ram_free=50%"},
			"disk_free is a size":           {"agent", "--id", "h", "disk_free=90%"},
			"is not NAME=VALUE":             {"report", "h", "cpu"},
			"given twice":                   {"report", "h", "cpu=1", "cpu=2"},
			"measure the disk":              {"agent", "--disk", "/no/such/path"},
		} {
			require.Contains(u, u.kestrel(0, args...).exits(2).stderr.String(), want)
		}
		c := u.dial(0)
		u.eventually("a refusal of the misspelt name", func() bool {
			answer, err := c.Search(u.Context(), client.Query{Where: "ram_fre > 1"})
			if err == nil {
				require.Equal(u, []string{"ram_fre"}, answer.UnknownNames)
			}
			return errors.Is(err, client.ErrInvalid)
		})
	},
	"the-agent-reports-this-machine": func(u user) {
		values := u.file("values.yaml", []byte("\ufeffqueue: 3\r\n\r\nrole: cache\r\n"))
		agent := u.kestrel(1, "agent", "rack=b4", "--id", "real", "--values", values)
		agent.event("reporting")
		where := "id = real and rack = b4 and queue = 3 and role = cache and cpu <= 100 and ram_free > 1MB and exists disk_free"
		host := u.found(u.dial(2), client.Query{Where: where}, 1).Hosts[0]
		require.Positive(u, host.Attrs()["cores"])
		require.LessOrEqual(u, host.Attrs()["cores"], float64(runtime.NumCPU()))
		agent.signal(syscall.SIGTERM).exits(0)
	},
	"a-long-answer-streams": func(u user) {
		hosts := make([]client.HostReport, 4500)
		for i := range hosts {
			hosts[i] = client.HostReport{ID: fmt.Sprint("many-", i), Attrs: map[string]float64{"cpu": float64(i % 100), "serial": float64(i)}}
		}
		u.keepReporting(2, hosts...)
		c, q := u.dial(0), client.Query{Where: "exists serial", OrderBy: "serial"}
		require.Empty(u, u.found(c, client.Query{Where: q.Where, Count: true}, len(hosts)).Hosts)
		for i, host := range u.found(c, q, len(hosts)).Hosts {
			require.Equal(u, hosts[i].Attrs, host.Attrs())
		}
		_, err := c.Scan(u.Context(), q, func(client.Host) error { return context.Canceled })
		require.ErrorIs(u, err, context.Canceled)
	},
	"two-tools-never-book-one-host": func(u user) {
		program := filepath.Join(u.TempDir(), "booking")
		output, err := exec.Command("go", "build", "-o", program, root+"/examples/booking").CombinedOutput()
		require.NoError(u, err, "%s", output)
		labels := map[string]string{"pool": "bookable", "reserve_in": u.Sites[3].Name}
		slot := map[string]float64{"slots_capacity": 1}
		stop := u.keepReporting(3, client.HostReport{ID: "one", Attrs: slot, Labels: labels}, client.HostReport{ID: "two", Attrs: slot, Labels: labels})
		var tools []*process
		for _, site := range []int{0, 2, 4} {
			u.found(u.dial(site), client.Query{Where: "pool = bookable"}, 2)
		}
		for _, site := range []int{0, 2, 4} {
			tools = append(tools, u.start(program, u.Sites[site].Addr, fmt.Sprint("job", site), "pool = bookable"))
		}
		var booked []string
		for _, tool := range tools {
			var host string
			_, _ = fmt.Sscanf(receive(u, tool.lines), "booked %s", &host)
			booked = append(booked, host)
		}
		require.ElementsMatch(u, []string{"one", "two", ""}, booked)

		// A booked host's agent moves on to another site's node.
		stop()
		u.keepReporting(1, client.HostReport{ID: "one", Attrs: slot, Labels: map[string]string{"pool": "moved", "reserve_in": u.Sites[3].Name}})
		require.NoError(u, u.dial(3).Retire(u.Context(), "one", "two"))
		u.eventually("a tool finds the host at its new site, and booked", func() bool {
			seen, err := u.dial(0).Search(u.Context(), client.Query{Where: "pool = moved"})
			if err != nil || len(seen.Hosts) == 0 {
				return false
			}
			require.Empty(u, receive(u, u.start(program, u.Sites[0].Addr, "late", "pool = moved").lines))
			return true
		})
	},
}

func aDeadSiteIsNamed(u user) {
	u.keepReporting(0, client.HostReport{ID: "survivor"})
	u.Sites[1].Kill()
	u.Sites[4].Pause()
	defer u.Sites[4].Resume()
	u.eventually("an answer that names the site and the region", func() bool {
		answer := u.kestrel(2, "search", "id = survivor").exits(0).next()
		return answer["incomplete"] == true && len(answer["hosts"].([]any)) == 1 && fmt.Sprint(answer["missing"]) == "[r0-s1 r2]"
	})
}

func hostsReturnToTheirOwnSite(u user) {
	u.Sites[3].Kill()
	agent := u.start(launchtest.Binary(u), "agent", "--id", "roaming", "--json", "--addr", u.Sites[3].Addr+","+u.Sites[2].Addr)
	agent.event("reporting")
	c := u.dial(2)
	at := func(site int) client.Query {
		return client.Query{Where: "id = roaming", Sites: []string{u.Sites[site].Name}}
	}
	u.found(c, at(2), 1)
	require.NoError(u, u.Sites[3].Start())
	u.found(c, at(2), 0)
	u.eventually("the host at its own site", func() bool {
		answer, err := c.Search(u.Context(), at(3))
		return err == nil && len(answer.Hosts) == 1
	})
	agent.signal(syscall.SIGTERM).exits(0)
}

package backup_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// patience is how long a test waits for anything. It is no claim about speed.
const patience = 2 * time.Minute

// operator works with a real cluster through one site.
type operator struct {
	*launch.Cluster
	t  *testing.T
	at *launch.Site
}

func start(t *testing.T, sites ...int) *operator {
	cluster := launchtest.Start(t, launch.Spec{Sites: sites})
	return &operator{cluster, t, cluster.Sites[0]}
}

func (o *operator) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(o.t.Context(), patience)
	o.t.Cleanup(cancel)
	return exec.CommandContext(ctx, launchtest.Binary(o.t), append(args, "--addr", o.at.Addr)...)
}

func (o *operator) run(args ...string) (output string, exit int) {
	command := o.command(args...)
	out, _ := command.CombinedOutput()
	return string(out), command.ProcessState.ExitCode()
}

// expect runs a command, which must exit so and print the text.
func (o *operator) expect(exit int, text string, args ...string) string {
	o.t.Helper()
	output, code := o.run(args...)
	if code != exit || !strings.Contains(output, text) {
		o.t.Fatalf("%v: exit %d, want %d and %q:\n%s", args, code, exit, text, output)
	}
	return output
}

func (o *operator) await(what string, reached func() bool) {
	o.t.Helper()
	for deadline := time.Now().Add(patience); !reached(); time.Sleep(100 * time.Millisecond) {
		require.True(o.t, time.Now().Before(deadline), "still waiting for %s", what)
	}
}

func (o *operator) groups() map[string]*kestrelv1.GroupStatus {
	status, groups := &kestrelv1.StatusResponse{}, map[string]*kestrelv1.GroupStatus{}
	require.NoError(o.t, protojson.Unmarshal([]byte(o.expect(0, "", "status", "--json")), status))
	for _, g := range status.Groups {
		groups[g.Name] = g
	}
	return groups
}

func (o *operator) dial() *client.Client {
	c, err := client.Dial([]string{o.at.Addr})
	require.NoError(o.t, err)
	o.t.Cleanup(func() { c.Close() })
	return c
}

func (o *operator) session(controller client.Controller) *client.Session {
	// The longest TTL keeps a slow test machine from costing a lease.
	controller.TTL = 10 * time.Second
	session, err := o.dial().Open(o.t.Context(), controller)
	require.NoError(o.t, err)
	return session
}

func (o *operator) put(session *client.Session, key string, value []byte, options ...client.AcquireOption) *client.Lease {
	o.t.Helper()
	lease, err := session.TryAcquire(o.t.Context(), key, options...)
	require.NoError(o.t, err)
	_, err = lease.Put(o.t.Context(), value)
	require.NoError(o.t, err)
	return lease
}

// nextFence acquires and releases a record.
func (o *operator) nextFence(key string) client.Fence {
	o.t.Helper()
	session := o.session(client.Controller{Name: "prober"})
	lease, err := session.TryAcquire(o.t.Context(), key)
	require.NoError(o.t, err)
	require.NoError(o.t, session.Close(o.t.Context()))
	return lease.Fence()
}

// contents describes every record under a prefix, but for its owner.
func (o *operator) contents(prefix string) map[string]string {
	records := map[string]string{}
	for r, err := range o.dial().List(o.t.Context(), client.Filter{Prefix: prefix, Values: true}) {
		require.NoError(o.t, err)
		records[r.Key] = fmt.Sprintf("version %d, bundle %q, pool %q, value %x", r.Version, r.Bundle, r.Pool, sha256.Sum256(r.Value))
	}
	return records
}

func (o *operator) metrics(site string) string {
	response, err := o.HTTP.Get(o.Site(site).HTTP + "/metrics")
	require.NoError(o.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(o.t, err)
	return string(text)
}

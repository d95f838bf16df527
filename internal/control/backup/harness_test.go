package backup_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// operator works with a real cluster through one site.
type operator struct{ launchtest.Operator }

func start(t *testing.T, sites ...int) *operator {
	cluster := launchtest.Start(t, launch.Spec{Sites: sites})
	return &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}
}

func (o *operator) await(what string, reached func() bool) {
	o.T.Helper()
	for deadline := time.Now().Add(launchtest.Patience); !reached(); time.Sleep(100 * time.Millisecond) {
		require.True(o.T, time.Now().Before(deadline), "still waiting for %s", what)
	}
}

func (o *operator) groups() map[string]*kestrelv1.GroupStatus {
	groups := map[string]*kestrelv1.GroupStatus{}
	for _, g := range o.Status().Groups {
		groups[g.Name] = g
	}
	return groups
}

func (o *operator) session(controller client.Controller) *client.Session {
	return o.Session(o.Dial(), controller)
}

func (o *operator) put(session *client.Session, key string, value []byte, options ...client.AcquireOption) *client.Lease {
	o.T.Helper()
	lease, err := session.TryAcquire(o.T.Context(), key, options...)
	require.NoError(o.T, err)
	_, err = lease.Put(o.T.Context(), value)
	require.NoError(o.T, err)
	return lease
}

// nextFence acquires and releases a record.
func (o *operator) nextFence(key string) client.Fence {
	o.T.Helper()
	session := o.session(client.Controller{Name: "prober"})
	lease, err := session.TryAcquire(o.T.Context(), key)
	require.NoError(o.T, err)
	require.NoError(o.T, session.Close(o.T.Context()))
	return lease.Fence()
}

// requireClosed fails if a record can be read or held.
func (o *operator) requireClosed(key string) {
	o.T.Helper()
	o.Expect(4, "closed until it is restored", "get", key, "--timeout", "3s")
	ctx, cancel := context.WithTimeout(o.T.Context(), time.Second)
	defer cancel()
	_, err := o.session(client.Controller{Name: "early"}).TryAcquire(ctx, key)
	require.Error(o.T, err)
}

// contents describes every record under a prefix, but for its owner.
func (o *operator) contents(prefix string) map[string]string {
	records := map[string]string{}
	for r, err := range o.Dial().List(o.T.Context(), client.Filter{Prefix: prefix, Values: true}) {
		require.NoError(o.T, err)
		records[r.Key] = fmt.Sprintf("version %d, bundle %q, pool %q, value %x", r.Version, r.Bundle, r.Pool, sha256.Sum256(r.Value))
	}
	return records
}

func (o *operator) metrics(site string) string {
	response, err := o.HTTP.Get(o.Site(site).HTTP + "/metrics")
	require.NoError(o.T, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(o.T, err)
	return string(text)
}

package server_test

import (
	"errors"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// Cells, log indexes and revisions all start again, so the old numbers soon mean something else.
func TestClientsThatOutliveTheirCluster(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	ctx, library := t.Context(), f.Dial()
	// The library's session may take its client to another node, and a raw session is open on only one.
	patient, err := client.Dial([]string{f.At.Addr}, client.WithTimeout(launchtest.Patience))
	require.NoError(t, err)
	defer patient.Close()
	api := kestrelv1.NewOwnershipClient(patient.Conn())
	attach := func() *kestrelv1.Cursor {
		opened, err := api.OpenSession(ctx, &kestrelv1.OpenSessionRequest{Name: "raw"})
		require.NoError(t, err)
		acquired, err := api.Acquire(ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: "r0-s0/raw"})
		require.NoError(t, err)
		return acquired.Cursor
	}
	earlier := attach()
	for range 20 {
		f.put("r0-s0/other", "")
	}
	session := f.Session(library, client.Controller{Name: "survivor"})
	lease, err := session.TryAcquire(ctx, "r0-s0/key")
	require.NoError(t, err)
	next, stop := iter.Pull2(patient.Watch(ctx, "r0-s0/", client.Now))
	defer stop()
	_, err, _ = next()
	require.NoError(t, err)

	for _, site := range f.Sites {
		require.NoError(t, errors.Join(site.Wipe(), datadir.Format(site.DataDir)))
	}
	require.NoError(t, f.Start())
	launchtest.WaitReady(t, f.Cluster)
	require.NotEqual(t, earlier.Cell, attach().Cell)
	f.await("the old lease's end", func() bool { return errors.Is(lease.Err(), client.ErrLost) })
	_, err = session.TryAcquire(ctx, "r0-s0/key")
	require.NoError(t, err)
	_, err, _ = next()
	require.ErrorIs(t, err, client.ErrCompacted)
}

package kestreltest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/kestreltest"
)

func TestAWithdrawnRequestReturnsARecordOnlyToAnOwnerThatWouldHearOfIt(t *testing.T) {
	for name, notify := range map[string]func(client.Event){"deaf": nil, "listening": func(client.Event) {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const key, ttl, patience = "r0-s0/k", 3 * time.Second, 30 * time.Second
			cluster := kestreltest.Start(t)
			machine := cluster.Machine("r0-s0", key)
			owner, err := machine.Open(t.Context(), client.Controller{Name: "owner", Pool: "p", TTL: ttl, Notify: notify})
			require.NoError(t, err)
			asker, err := cluster.Machine("r1-s0", key).Open(t.Context(), client.Controller{Name: "asker", Pool: "p", TTL: ttl})
			require.NoError(t, err)
			lease, err := owner.Create(t.Context(), key, []byte("v"))
			require.NoError(t, err)
			await := func(reached func(client.Record) bool) (record client.Record) {
				require.Eventually(t, func() bool {
					record, err = cluster.Operator.Get(t.Context(), key)
					return err == nil && reached(record)
				}, patience, 10*time.Millisecond)
				return record
			}

			// The owner hears of the recall only after the request is over.
			resume := machine.Stall()
			asking, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			go asker.Request(asking, key) //nolint:errcheck // It is given up.
			await(func(r client.Record) bool { return len(r.Queue) == 1 })
			giveUp()
			await(func(r client.Record) bool { return len(r.Queue) == 0 })
			resume()
			after := await(func(r client.Record) bool { return r.Owner == "" || r.Fence != lease.Fence() })
			require.Equal(t, notify != nil, after.Owner != "", "the owner is %q", after.Owner)
		})
	}
}

package sidecar

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
)

func TestNoReceiptFollowsItsCallsAnswer(t *testing.T) {
	c := &connection{out: newOutbox(), life: t.Context(), running: map[uint64]*runningCall{}}
	var written strings.Builder
	var writer, attempts sync.WaitGroup
	writer.Go(func() { c.out.writeTo(&written) })
	var outlasting context.Context
	require.NoError(t, c.start(&request{ID: 7}, func(ctx context.Context) (any, error) {
		outlasting = context.WithValue(ctx, callKey{}, uint64(7))
		c.giveReceipt(outlasting, client.Receipt{Key: "early"})
		attempts.Go(func() { c.giveReceipt(outlasting, client.Receipt{Key: "racing"}) })
		return object{}, nil
	}))
	c.calls.Wait()
	c.giveReceipt(outlasting, client.Receipt{Key: "late"})
	attempts.Wait()
	c.out.close()
	writer.Wait()

	lines := strings.Split(strings.TrimSpace(written.String()), "\n")
	require.Contains(t, lines[0], "early")
	require.Contains(t, lines[len(lines)-1], `"id":7`)
}

type deadCell struct{}

func (deadCell) Cancel(ctx context.Context, _ client.Receipt) error {
	<-ctx.Done()
	return client.ErrUnknown
}

func TestCancelsInADeadCellLeaveTimeToOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for timeout, wait := range map[time.Duration]time.Duration{2 * time.Second: time.Second, 14 * time.Second: cancelPatience} {
			c, began := &connection{Server: &Server{Timeout: timeout}, life: t.Context()}, time.Now()
			receipts := []client.Receipt{{Key: "dead/1"}}
			require.Equal(t, receipts, c.cancelBeforeOpening(deadCell{}, receipts))
			require.Equal(t, wait, time.Since(began))
		}
	})
}

package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func TestWorkResumesAfterTheWritesThatCameBeforeAndNoOthers(t *testing.T) {
	var runs atomic.Int64
	work := func(context.Context, *client.Lease) { runs.Add(1) }
	play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
		lease := s.inherit()
		s.a.confirm()
		time.Sleep(2 * time.Second)
		putAsync(lease, "before")
		before := s.a.next()
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10})
		time.Sleep(500 * time.Millisecond)
		s.told(client.Doubt, client.Resumed)
		putAsync(lease, "after")
		synctest.Wait()
		s.holds(runs.Load() == 1, "work did not wait for the earlier write")
		before.succeed(4)
		s.holds(runs.Load() == 2, "work waits for a later write")
	})
}

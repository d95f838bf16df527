package cli

import (
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

// savedStatus prints how a followed backup stands. A feed's word that no home is behind is about what has been received. It
// counts here only after a sync, and runs out by itself, so that a disk that hangs cannot leave it standing.
type savedStatus struct {
	print func(client.FeedBatch)
	// due asks for a sync.
	due sleep.Signal

	mu sync.Mutex
	// latest is the feed's last status, at which it had so many homes. Every write from before savedAsOf is on the disk.
	latest    client.FeedBatch
	homes     int
	savedAsOf time.Time
	expiry    *time.Timer
	printed   client.FeedBatch
}

func newSavedStatus(show func(client.FeedBatch)) *savedStatus {
	return &savedStatus{print: show, due: sleep.NewSignal()}
}

// received takes a status once all the batches before it have been appended.
func (s *savedStatus) received(status client.FeedBatch, homes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest, s.homes = status, homes
	if status.Behind == 0 {
		s.due.Notify()
		return
	}
	s.show()
}

// after notes what a sync saves.
func (s *savedStatus) after(save func() error) error {
	s.mu.Lock()
	asOf := s.latest.AsOf
	s.mu.Unlock()
	if err := save(); err != nil || asOf.IsZero() {
		return err
	}
	s.stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.savedAsOf = asOf
	s.expiry = time.AfterFunc(time.Until(asOf.Add(client.FeedCurrentFor)), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.show()
	})
	s.show()
	return nil
}

func (s *savedStatus) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.expiry != nil {
		s.expiry.Stop()
	}
}

func (s *savedStatus) show() {
	status := s.latest
	if status.Behind == 0 && time.Since(s.savedAsOf) >= client.FeedCurrentFor {
		status.Behind = max(s.homes, 1)
	}
	if !sameStatus(status, s.printed) {
		s.printed = status
		s.print(status)
	}
}

package actor

import (
	"context"
	"fmt"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// flood asks for all that the library lets it, under the prefix in Key, until SIGTERM. Its calls are too
// many to record, so it checks by itself that each record ends no older than its last acknowledged write.
func (a *actor) flood() (err error) {
	const records = 16
	life, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if a.Log, err = record.Create(a.Dir, fmt.Sprint(a.Role, "#", a.Incarnation)); err != nil {
		return err
	}
	if a.Client, err = a.dial(a.Addrs, nil); err != nil {
		return err
	}
	if a.session, err = a.Client.Open(life, client.Controller{Name: a.Log.Unique()}); err != nil {
		return nil // Another fault may have taken its node.
	}
	var writers sync.WaitGroup
	for i := range records {
		writers.Go(func() { a.floodRecord(life, fmt.Sprint(a.Key, i)) })
		if a.Role == GreedyReader {
			go a.floodReads(life)
		}
	}
	writers.Wait()
	return nil
}

func (a *actor) floodRecord(life context.Context, key string) {
	window, size := 512, 100
	switch a.Role {
	case LargeWriter:
		window, size = 8, 500_000
	case GreedyReader:
		window, size = 1, 100_000
	}
	value, slots := []byte(strings.Repeat("x", size)), make(chan struct{}, window)
	var saved, count uint64
	for sleep(life, a.Pace) {
		lease, err := a.session.TryAcquire(life, key)
		for err == nil && lease.Err() == nil && life.Err() == nil {
			select {
			case <-life.Done():
			case slots <- struct{}{}:
				lease.PutAsync(value, func(version uint64, err error) {
					a.mu.Lock()
					defer a.mu.Unlock()
					if <-slots; err == nil {
						saved, count = max(saved, version), count+1
					}
				})
			}
		}
	}
	a.mu.Lock()
	want, writes := saved, count
	a.mu.Unlock()
	found, err := a.Client.Get(context.Background(), key)
	if outcome := record.Classify(err); (outcome == record.OK || outcome == record.NotFound) && found.Version < want {
		a.Log.Note(record.Entry{Kind: record.Failure, Detail: "saved", Error: fmt.Sprintf("%s is at version %d after %d was acknowledged", key, found.Version, want)})
	}
	a.Log.Note(record.Entry{Kind: record.Flood, Size: int(writes)})
}

// floodReads lists values without a pause, beside watches that are never read.
func (a *actor) floodReads(life context.Context) {
	for range 4 {
		go func() {
			for _, err := range a.Client.Watch(life, a.Key, client.Now) {
				if err == nil {
					<-life.Done()
				}
			}
		}()
	}
	for sleep(life, time.Millisecond) {
		for _, err := range a.Client.List(life, client.Filter{Prefix: a.Key, Values: true}) {
			if err != nil {
				break
			}
		}
	}
}

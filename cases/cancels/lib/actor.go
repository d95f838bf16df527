//go:build ignore

// actor runs sessions of the Go library. It takes one JSON order on each line, and prints every answer and event.
// It writes a record only after an acquire of it has succeeded, or if it inherits one whose value says that one has.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/client"
)

type order struct {
	ID, Capacity                int
	Do, Name, Pool, Key, Bundle string
	Keys                        []string
	Failback, Wait, Writes      bool
	Timeout                     float64
}

type line = map[string]any

var (
	kestrel  *client.Client
	sessions sync.Map
	leases   sync.Map
	printing sync.Mutex
)

func say(l line) {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
	l["at"] = float64(ts.Nano()) / 1e9
	printing.Lock()
	defer printing.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(l)
}

func open(ctx context.Context, o order) error {
	notify := func(e client.Event) {
		l := e.Lease
		say(line{"event": e.Kind, "name": o.Name, "key": l.Key(), "fence": l.Fence(), "held": l.Err() == nil, "pushed": l.Pushed(), "mates": len(l.Mates())})
		if value, _ := l.Value(); e.Kind == client.Granted && l.Pushed() && (o.Writes || string(value) == "taken") {
			l.PutAsync(value, func(uint64, error) {})
		}
	}
	s, err := kestrel.Open(ctx, client.Controller{Name: o.Name, Pool: o.Pool, Capacity: o.Capacity, Failback: o.Failback, Notify: notify})
	if err != nil {
		return err
	}
	if sessions.Store(o.Name, s); o.Capacity > 0 {
		return s.WaitStandby(ctx)
	}
	return nil
}

func obey(ctx context.Context, o order, answer line) (err error) {
	found, _ := sessions.Load(o.Name)
	s, _ := found.(*client.Session)
	var l *client.Lease
	switch o.Do {
	case "open":
		return open(ctx, o)
	case "close":
		return s.Close(ctx)
	case "release":
		found, _ := leases.Load(o.Key)
		return found.(*client.Lease).Release(ctx)
	case "create":
		if len(o.Keys) == 1 {
			l, err = s.Create(ctx, o.Keys[0], []byte("first"))
			leases.Store(o.Keys[0], l)
			return err
		}
		values := map[string][]byte{}
		for _, key := range o.Keys {
			values[key] = []byte("first")
		}
		_, err = s.CreateBundle(ctx, o.Bundle, values)
		return err
	case "list":
		records := []client.Record{}
		for record, err := range kestrel.List(ctx, client.Filter{Prefix: o.Key}) {
			if err != nil {
				return err
			}
			records = append(records, record)
		}
		answer["records"] = records
		return nil
	case "request":
		l, err = s.Request(ctx, o.Key)
	case "acquire":
		if o.Wait {
			l, err = s.Acquire(ctx, o.Key, client.InBundle(o.Bundle))
		} else {
			l, err = s.TryAcquire(ctx, o.Key, client.InBundle(o.Bundle))
		}
	}
	if err == nil {
		l.PutAsync([]byte("taken"), func(uint64, error) {})
	}
	return err
}

func main() {
	var err error
	if kestrel, err = client.Dial(strings.Split(os.Args[1], ",")); err != nil {
		panic(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var o order
		if err := json.Unmarshal(lines.Bytes(), &o); err != nil {
			panic(err)
		}
		go func() {
			ctx, stop := context.WithTimeout(context.Background(), time.Duration(o.Timeout*float64(time.Second)))
			defer stop()
			answer := line{"id": o.ID}
			if err := obey(ctx, o, answer); err != nil {
				answer["error"] = err.Error()
			}
			say(answer)
		}()
	}
}

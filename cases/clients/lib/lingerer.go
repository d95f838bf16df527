//go:build ignore

// Lingerer takes orders as controller.go does. Its Work goes on after a recall, for so many seconds as the record's
// value says, and then returns or, if the session was opened with "releases", calls Release.
//
//	lingerer ADDR[,ADDR]
package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
)

type order struct {
	ID                                       int
	Op, Session, Key, Name, Pool, Bundle, To string
	Values                                   map[string]string
	Capacity                                 int
	TTL, Timeout                             float64
	Failback, Releases, Exists               bool
}

var (
	mu               sync.Mutex
	sessions, leases sync.Map
	kestrel          *client.Client
)

func say(line map[string]any) {
	mu.Lock()
	defer mu.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(line)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func open(ctx context.Context, o order) (any, error) {
	s, err := kestrel.Open(ctx, client.Controller{
		Name: o.Name, TTL: seconds(o.TTL), Pool: o.Pool, Capacity: o.Capacity, Failback: o.Failback,
		Notify: func(e client.Event) {
			if e.Kind == client.Granted {
				leases.Store(o.Session+" "+e.Lease.Key(), e.Lease)
			}
			say(map[string]any{"event": e.Kind, "session": o.Session, "key": e.Lease.Key(), "fence": e.Lease.Fence()})
		},
		Work: func(ctx context.Context, l *client.Lease) {
			if <-ctx.Done(); !errors.Is(context.Cause(ctx), client.ErrRecalled) {
				return
			}
			value, _ := l.Value()
			linger, _ := strconv.ParseFloat(string(value), 64)
			if time.Sleep(seconds(linger)); o.Releases {
				say(map[string]any{"event": "answered", "session": o.Session, "key": l.Key(), "error": text(l.Release(ctx))})
			}
		},
	})
	if err != nil {
		return nil, err
	}
	sessions.Store(o.Session, s)
	return s.Site(), s.WaitStandby(ctx)
}

func obey(ctx context.Context, o order) (any, error) {
	stored, _ := sessions.Load(o.Session)
	s, _ := stored.(*client.Session)
	stored, _ = leases.Load(o.Session + " " + o.Key)
	l, _ := stored.(*client.Lease)
	took := func(l *client.Lease, err error) (any, error) {
		if err != nil {
			return nil, err
		}
		leases.Store(o.Session+" "+l.Key(), l)
		_, version := l.Value()
		return map[string]any{"fence": l.Fence(), "version": version, "bundle": l.Bundle(), "mates": len(l.Mates())}, nil
	}
	options := []client.AcquireOption{client.InBundle(o.Bundle)}
	if o.Exists {
		options = append(options, client.IfExists())
	}
	switch o.Op {
	case "open":
		return open(ctx, o)
	case "create":
		values := map[string][]byte{}
		for key, value := range o.Values {
			if o.Bundle == "" {
				return took(s.Create(ctx, key, []byte(value)))
			}
			values[key] = []byte(value)
		}
		_, err := s.CreateBundle(ctx, o.Bundle, values)
		return nil, err
	case "try":
		return took(s.TryAcquire(ctx, o.Key, options...))
	case "acquire":
		return took(s.Acquire(ctx, o.Key, options...))
	case "request":
		return took(s.Request(ctx, o.Key))
	case "put":
		value, _ := l.Value()
		return l.Put(ctx, value)
	case "release":
		return nil, l.Release(ctx)
	case "delete":
		return nil, l.Delete(ctx)
	case "handoff":
		return nil, l.Handoff(ctx, o.To)
	case "drain":
		return nil, s.DrainTo(ctx, o.To)
	case "close":
		return nil, s.Close(ctx)
	}
	return nil, errors.New("no such order")
}

func main() {
	kestrel, _ = client.Dial(strings.Split(os.Args[1], ","))
	for decoder := json.NewDecoder(os.Stdin); ; {
		var o order
		if decoder.Decode(&o) != nil {
			return
		}
		go func() {
			ctx, began := context.Background(), time.Now()
			if o.Timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, seconds(o.Timeout))
				defer cancel()
			}
			result, err := obey(ctx, o)
			say(map[string]any{"id": o.ID, "result": result, "seconds": time.Since(began).Seconds(), "error": text(err)})
		}()
	}
}

//go:build ignore

// Heavy is honest heavy use through the Go client. It prints one JSON object.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"sync"
	"time"

	"example.com/kestrel/client"
)

var (
	addr     = flag.String("addr", "", "")
	mode     = flag.String("mode", "write", "write, take or inherit")
	prefix   = flag.String("prefix", "r0-s0/k", "")
	clients  = flag.Int("clients", 1, "")
	sessions = flag.Int("sessions", 1, "")
	records  = flag.Int("records", 1, "of each session")
	size     = flag.Int("size", 100, "")
	writers  = flag.Int("writers", 1<<30, "sessions that write")
	length   = flag.Duration("for", 10*time.Second, "")
	pause    = flag.Duration("pause", 0, "")
	large    = flag.Int("large", 0, "the size that the first session writes instead")
	mu       sync.Mutex
	counts   = map[string]float64{}
)

func count(what string, err error) bool {
	mu.Lock()
	defer mu.Unlock()
	if err != nil {
		what = fmt.Sprintf("%s failed: %.130s", what, err)
	}
	counts[what]++
	return err == nil
}

func timed(what string, began time.Time) {
	mu.Lock()
	defer mu.Unlock()
	counts[what] = max(counts[what], time.Since(began).Round(time.Millisecond).Seconds())
}

func report(event string) {
	mu.Lock()
	defer mu.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"event": event, "counts": counts})
}

func main() {
	flag.Parse()
	ctx, value := context.Background(), bytes.Repeat([]byte("v"), *size)
	var dialled []*client.Client
	for range *clients {
		c, _ := client.Dial([]string{*addr})
		dialled = append(dialled, c)
	}
	check := func(l *client.Lease) {
		if got, _ := l.Value(); *mode != "write" && !bytes.Equal(got, value) {
			count("wrong value", nil)
		}
	}
	var all sync.WaitGroup
	leases, turns, began := make([][]*client.Lease, *sessions), make(chan bool, 32), time.Now()
	for i := range *sessions {
		all.Go(func() {
			turns <- true
			done := sync.OnceFunc(func() { <-turns })
			defer done()
			time.AfterFunc(time.Second, done)
			controller := client.Controller{Name: fmt.Sprint(*mode, i), Pool: "p", Notify: func(e client.Event) {
				if count("event "+fmt.Sprint(e.Kind), nil); e.Kind == client.Granted {
					check(e.Lease)
					timed("last grant s", began)
				}
			}}
			if *mode == "inherit" {
				controller.Capacity = 100000
			}
			bounded, cancel := context.WithTimeout(ctx, 15*time.Second)
			defer cancel()
			s, err := dialled[i%*clients].Open(bounded, controller)
			if !count("open", err) || *mode == "inherit" {
				return
			}
			var each sync.WaitGroup
			for j := range *records {
				each.Go(func() {
					l, err := s.TryAcquire(ctx, fmt.Sprint(*prefix, i, "-", j))
					if count("acquire", err) {
						mu.Lock()
						leases[i] = append(leases[i], l)
						mu.Unlock()
					}
				})
			}
			each.Wait()
		})
	}
	all.Wait()
	timed("set-up s", began)
	report("ready")
	end := time.Now().Add(*length)
	for i, its := range leases {
		if *mode == "write" && i < *writers {
			if *length == 0 {
				for _, l := range its {
					_, err := l.Put(ctx, value)
					count("put", err)
				}
			}
			for _, l := range its {
				all.Go(func() {
					value, put := value, "put"
					if i == 0 && *large > 0 {
						value, put = make([]byte, *large), "large put"
					}
					for time.Now().Before(end) {
						began := time.Now()
						_, err := l.Put(ctx, value)
						if timed("slowest "+put+" s", began); !count(put, err) {
							time.Sleep(200 * time.Millisecond)
						}
						time.Sleep(*pause)
					}
				})
			}
		}
	}
	all.Wait()
	time.Sleep(time.Until(end))
	report("done")
	time.Sleep(time.Hour)
}

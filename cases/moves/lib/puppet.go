//go:build ignore

// A controller built on the Go client. It takes one JSON command on each line, runs them all at once,
// and prints their answers and its leases' events.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
)

type object = map[string]any

type command struct {
	ID                          int
	Do, S, Addr, Name, Pool     string
	Key, To, Bundle, Value      string
	Keys                        []string
	Capacity, Bytes             int
	TTL, Timeout, Linger, Every float64
	Failback, IfExists, Quiet   bool
	IfVersion                   *uint64
	// WorkOn is the suffix of the keys on which Work lasts until it is told to stop. After a recall it
	// goes on for Linger seconds, and then writes to every record of its bundle.
	WorkOn *string
}

var (
	output   sync.Mutex
	sessions sync.Map
	leases   sync.Map
)

func say(o object) {
	output.Lock()
	defer output.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(o)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func kind(err error) string {
	for name, known := range map[string]error{"fenced": client.ErrFenced, "held": client.ErrHeld, "notfound": client.ErrNotFound, "invalid": client.ErrInvalid,
		"refused": client.ErrRefused, "unknown": client.ErrUnknown, "doubt": client.ErrDoubt, "lost": client.ErrLost, "recalled": client.ErrRecalled, "released": client.ErrReleased} {
		if errors.Is(err, known) {
			return name
		}
	}
	if err != nil {
		return "other"
	}
	return ""
}

func describe(l *client.Lease) object {
	value, version := l.Value()
	var mates []string
	for _, mate := range l.Mates() {
		mates = append(mates, mate.Key())
	}
	return object{"key": l.Key(), "fence": l.Fence(), "value": string(value[:min(len(value), 40)]), "version": version, "bundle": l.Bundle(), "mates": mates, "state": kind(l.Err())}
}

func open(ctx context.Context, c command) error {
	k, err := client.Dial(strings.Split(c.Addr, ","))
	if err != nil {
		return err
	}
	controller := client.Controller{Name: c.Name, Pool: c.Pool, Capacity: c.Capacity, TTL: seconds(c.TTL), Failback: c.Failback}
	if !c.Quiet {
		controller.Notify = func(e client.Event) {
			leases.Store(c.S+" "+e.Lease.Key(), e.Lease)
			o := describe(e.Lease)
			o["event"], o["s"], o["whole"] = e.Kind, c.S, e.Whole
			say(o)
		}
	}
	if c.WorkOn != nil {
		controller.Work = func(ctx context.Context, l *client.Lease) {
			if !strings.HasSuffix(l.Key(), *c.WorkOn) {
				return
			}
			mates := l.Mates()
			if <-ctx.Done(); !errors.Is(context.Cause(ctx), client.ErrRecalled) {
				return
			}
			say(object{"event": "finishing", "s": c.S, "key": l.Key()})
			time.Sleep(seconds(c.Linger))
			failed := object{}
			for _, mate := range mates {
				if _, err := mate.Put(context.Background(), []byte("last")); err != nil {
					failed[mate.Key()] = err.Error()
				}
			}
			say(object{"event": "finished", "s": c.S, "key": l.Key(), "mates": len(mates), "failed": failed})
		}
	}
	s, err := k.Open(ctx, controller)
	if err != nil {
		return err
	}
	sessions.Store(c.S, s)
	return s.WaitStandby(ctx)
}

func run(c command) (answer object, err error) {
	ctx, answer := context.Background(), object{}
	if c.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, seconds(c.Timeout))
		defer cancel()
	}
	if c.Do == "open" {
		return answer, open(ctx, c)
	}
	found, _ := sessions.Load(c.S)
	s := found.(*client.Session)
	lease := func(key string) *client.Lease {
		l, _ := leases.Load(c.S + " " + key)
		return l.(*client.Lease)
	}
	value := []byte(c.Value)
	if c.Bytes > 0 {
		value = make([]byte, c.Bytes)
		_, _ = rand.Read(value)
	}
	var options []client.AcquireOption
	if c.Bundle != "" {
		options = append(options, client.InBundle(c.Bundle))
	}
	if c.IfExists {
		options = append(options, client.IfExists())
	}
	var got *client.Lease
	switch c.Do {
	case "try":
		got, err = s.TryAcquire(ctx, c.Key, options...)
	case "acquire":
		got, err = s.Acquire(ctx, c.Key, options...)
	case "request":
		got, err = s.Request(ctx, c.Key)
	case "create":
		got, err = s.Create(ctx, c.Key, value, options...)
	case "bundle":
		values := map[string][]byte{}
		for _, key := range c.Keys {
			values[key] = value
		}
		var all []*client.Lease
		if all, err = s.CreateBundle(ctx, c.Bundle, values); err == nil {
			got = all[0]
		}
	case "put":
		answer["version"], err = lease(c.Key).Put(ctx, value)
	case "delete":
		var batch []client.Mutation
		for _, key := range c.Keys {
			batch = append(batch, client.Mutation{Lease: lease(key), Delete: true, IfVersion: c.IfVersion})
		}
		_, err = s.Write(ctx, batch...)
	case "release":
		err = lease(c.Key).Release(ctx)
	case "handoff":
		err = lease(c.Key).Handoff(ctx, c.To)
	case "drain":
		err = s.DrainTo(ctx, c.To)
	case "close":
		err = s.Close(ctx)
	case "leases":
		states := object{}
		for _, l := range s.Leases() {
			states[l.Key()] = kind(l.Err())
		}
		answer["leases"] = states
	}
	if got != nil {
		for _, mate := range got.Mates() {
			leases.Store(c.S+" "+mate.Key(), mate)
		}
		answer = describe(got)
	}
	return answer, err
}

func main() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var c command
		if err := json.Unmarshal(lines.Bytes(), &c); err != nil {
			panic(err)
		}
		go func() {
			answer, err := run(c)
			if answer["id"], answer["error"] = c.ID, kind(err); err != nil {
				answer["why"] = err.Error()
			}
			say(answer)
		}()
	}
}

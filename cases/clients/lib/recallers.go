//go:build ignore

// Recallers runs one controller after another under one name, all of one pool. Each answers recalls in a way of its own, and
// requests, awaits and hands off bundles of three. None frees a record. It prints what it believed and was told.
//
//	recallers ADDR[,ADDR] NAME SECONDS OPS PEER[,PEER] BUNDLE...
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/client"
)

type line = map[string]any

var (
	mu                  sync.Mutex
	name                = os.Args[2]
	ops, peers, bundles = strings.Split(os.Args[4], ","), strings.Split(os.Args[5], ","), os.Args[6:]
)

func now() float64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return float64(t.Nano()) / 1e9
}

func say(event string, l line) {
	mu.Lock()
	defer mu.Unlock()
	l["event"], l["who"], l["at"] = event, name, now()
	_ = json.NewEncoder(os.Stdout).Encode(l)
}

func pick[T any](from ...T) T { return from[rand.IntN(len(from))] }

func ms(choices ...int) time.Duration { return time.Duration(pick(choices...)) * time.Millisecond }

func outcome(err error) string {
	if err == nil {
		return "done"
	} else if errors.Is(err, client.ErrUnknown) {
		return "unknown"
	}
	return err.Error()
}

func put(ctx context.Context, l *client.Lease) {
	value := fmt.Sprint(name, ".", rand.Uint64())
	version, err := l.Put(ctx, []byte(value))
	say("put", line{"key": l.Key(), "fence": l.Fence(), "value": value, "version": version, "outcome": outcome(err)})
}

func open(kestrel *client.Client) *client.Session {
	style, writes := pick("return", "release", "release", "mixed", "handoff"), rand.IntN(3) > 0
	work := func(ctx context.Context, l *client.Lease) {
		if mates := l.Mates(); len(mates) != 3 && ctx.Err() == nil {
			say("partial", line{"key": l.Key(), "fence": l.Fence(), "mates": len(mates)})
		}
		since, last := 0.0, 0.0
		for t := now(); ctx.Err() == nil; t = now() {
			if last = t; since == 0 {
				since = now()
			}
			if writes && rand.IntN(15) == 0 {
				put(ctx, l)
			}
			time.Sleep(20 * time.Millisecond)
		}
		say("believed", line{"key": l.Key(), "fence": l.Fence(), "since": since, "last": last})
		if !errors.Is(context.Cause(ctx), client.ErrRecalled) {
			return
		}
		if time.Sleep(ms(0, 0, 10, 100, 600)); writes {
			put(ctx, l)
		}
		switch {
		case style == "release", style != "return" && rand.IntN(2) == 0:
			say("release", line{"key": l.Key(), "fence": l.Fence(), "outcome": outcome(l.Release(ctx))})
		case style == "handoff":
			to := pick(peers...)
			say("handoff", line{"key": l.Key(), "fence": l.Fence(), "to": to, "outcome": outcome(l.Handoff(ctx, to))})
		}
	}
	notify := func(e client.Event) {
		value, version := e.Lease.Value()
		say(fmt.Sprint(e.Kind), line{"key": e.Lease.Key(), "fence": e.Lease.Fence(), "value": string(value), "version": version})
	}
	for {
		c := client.Controller{Name: name, Pool: "p", Capacity: 1000, Failback: rand.IntN(2) == 0, TTL: ms(0, 0, 4000), Work: work, Notify: notify}
		if s, err := kestrel.Open(context.Background(), c); err == nil {
			say("open", line{"style": style, "failback": c.Failback, "site": s.Site()})
			return s
		}
	}
}

func act(s *client.Session, op string) {
	key, began := fmt.Sprint(pick(bundles...), "/", rand.IntN(3)), now()
	patience := ms(5, 30, 200, 1000, 25000, 25000)
	if op == "acquire" {
		patience = min(patience, 2*time.Second)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var err error
	switch leases := s.Leases(); {
	case op == "request":
		_, err = s.Request(ctx, key)
	case op == "acquire":
		_, err = s.Acquire(ctx, key)
	case len(leases) > 0:
		l := pick(leases...)
		key, err = l.Key(), l.Handoff(ctx, pick(peers...))
	}
	say("call", line{"op": op, "key": key, "began": began, "patience": patience.Seconds(), "outcome": outcome(err)})
}

func main() {
	seconds, _ := strconv.ParseFloat(os.Args[3], 64)
	dial := func() *client.Client {
		kestrel, _ := client.Dial(strings.Split(os.Args[1], ","))
		return kestrel
	}
	end, kestrel, ctx := now()+seconds, dial(), context.Background()
	s := open(kestrel)
	var calls sync.WaitGroup
	for now() < end {
		time.Sleep(ms(0, 20, 100, 300, 600))
		op, old := pick(ops...), s
		if op == "request" || op == "acquire" || op == "handoff" {
			calls.Go(func() { act(old, op) })
			continue
		}
		if rand.IntN(3) > 0 {
			continue
		}
		say("leaving", line{"op": op})
		switch op {
		case "crash":
			_ = kestrel.Close()
			kestrel = dial()
			s = open(kestrel)
		case "upgrade":
			s = open(kestrel)
			_ = s.WaitStandby(ctx)
			_ = old.Close(ctx)
		case "drain":
			brief, cancel := context.WithTimeout(ctx, ms(100, 500, 3000))
			_ = old.Drain(brief)
			cancel()
			fallthrough
		case "close":
			_ = old.Close(ctx)
			s = open(kestrel)
		}
	}
	calls.Wait()
	say("done", line{})
	for range time.Tick(time.Second) {
		held := map[string]client.Fence{}
		for _, l := range s.Leases() {
			if l.Err() == nil {
				held[l.Key()] = l.Fence()
			}
		}
		say("holds", line{"held": held})
	}
}

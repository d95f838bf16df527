//go:build ignore

// Rounds has controllers of several pools request, await, hand off and give up a few records in bursts. After each
// burst it waits for rest, and compares the cell with the controllers. Usage: rounds JSON. It exits 1 on a breach.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

var world struct {
	Addrs, Strangers []string
	Seconds          int
	// Whole leaves out all that may split a bundle. Faults excuses lost leases.
	Whole, Faults, Deletes bool
	Without                []string
}

var (
	mu       sync.Mutex
	log      []string
	stats    = map[string]int{}
	breaches = map[string]int{}
	believed = map[string]*client.Lease{}
	saved    = map[string]uint64{}
	busy     atomic.Bool
	began    = time.Now()
	slots    []*slot
	keys     atomic.Pointer[[]string]
	bg       = context.Background()
)

type slot struct {
	client.Controller
	kestrel *client.Client
	current atomic.Pointer[client.Session]
	change  sync.Mutex
}

func note(format string, args ...any) {
	mu.Lock()
	defer mu.Unlock()
	log = append(log, fmt.Sprintf("%8.3f ", time.Since(began).Seconds())+fmt.Sprintf(format, args...))
}

func breach(kind, key, format string, args ...any) {
	mu.Lock()
	defer mu.Unlock()
	fmt.Printf("BREACH %s at %.3f: %s: %s\n", kind, time.Since(began).Seconds(), key, fmt.Sprintf(format, args...))
	if breaches[kind]++; breaches[kind] > 3 {
		return
	}
	lines := slices.DeleteFunc(slices.Clone(log), func(line string) bool {
		return strings.Contains(line, "/g") && !strings.Contains(line, key[:len(key)-1])
	})
	fmt.Println(strings.Join(lines[max(0, len(lines)-70):], "\n"))
}

func pick[T any](list []T) T    { return list[rand.IntN(len(list))] }
func upTo(ms int) time.Duration { return time.Duration(rand.IntN(ms*1000)) * time.Microsecond }
func may(what string) bool      { return !slices.Contains(world.Without, what) }

func (s *slot) do(what, key string, call func() error) error {
	id := rand.IntN(10000)
	note("%s %s %s #%d", s.Name, what, key, id)
	err := call()
	note("%s %s %s #%d -> %v", s.Name, what, key, id, err)
	kinds, outcome := 0, "ok"
	for _, kind := range []error{client.ErrFenced, client.ErrHeld, client.ErrNotFound, client.ErrInvalid, client.ErrRefused, client.ErrUnknown} {
		if errors.Is(err, kind) {
			kinds, outcome = kinds+1, kind.Error()
		}
	}
	if err != nil && kinds != 1 {
		breach("kinds", key+" ", "%s: %v", what, err)
	}
	mu.Lock()
	defer mu.Unlock()
	stats[strings.Fields(what)[0]+" "+outcome]++
	return err
}

func (s *slot) handoff(l *client.Lease) {
	other := pick(slots)
	to := other.Name + "@" + other.current.Load().Site()
	if len(world.Strangers) > 0 && rand.IntN(3) == 0 {
		to = pick(world.Strangers)
	}
	_ = s.do("handoff "+to, l.Key(), func() error { return l.Handoff(bg, to) })
}

func put(l *client.Lease) {
	version, err := l.Put(bg, []byte("v"))
	note("put %s %d -> %d %v", l.Key(), l.Fence(), version, err)
	mu.Lock()
	defer mu.Unlock()
	saved[l.Key()] = max(saved[l.Key()], version)
}

func (s *slot) open() {
	c, last := s.Controller, map[*client.Lease]client.EventKind{}
	c.Notify = func(e client.Event) {
		l := e.Lease
		note("  %s %s %s fence=%d pushed=%v label=%q", s.Name, e.Kind, l.Key(), l.Fence(), l.Pushed(), l.Bundle())
		before := last[l]
		if last[l] = e.Kind; (before == "") != (e.Kind == client.Granted) || before == client.Lost || before == client.Released && e.Kind != client.Resumed {
			breach("order", l.Key(), "%s after %q", e.Kind, before)
		}
		if e.Kind == client.Lost && !world.Faults && !world.Deletes {
			breach("lost", l.Key(), "%s", s.Name)
		}
	}
	c.Work = func(ctx context.Context, l *client.Lease) {
		mu.Lock()
		old, least := believed[l.Key()], saved[l.Key()]
		if old == nil || old.Fence() < l.Fence() {
			believed[l.Key()] = l
		}
		mu.Unlock()
		if old != nil && old.Fence() < l.Fence() && old.Err() == nil && !world.Deletes {
			breach("believers", l.Key(), "%d and %d", old.Fence(), l.Fence())
		}
		mates := len(l.Mates())
		if _, version := l.Value(); l.Err() == nil && version < least && !world.Deletes {
			breach("stale", l.Key(), "version %d after %d", version, least)
		}
		if world.Whole && l.Bundle() != "" && mates != 3 && l.Err() == nil && !world.Faults {
			breach("part", l.Key(), "%s works on %d records of 3", s.Name, mates)
		}
		if busy.Load() && rand.IntN(4) == 0 {
			put(l)
		}
		<-ctx.Done()
		time.Sleep(upTo(pick([]int{1, 30, 200})))
		if errors.Is(l.Err(), client.ErrRecalled) && busy.Load() {
			switch rand.IntN(10) {
			case 0, 1:
				if may("handoff") {
					s.handoff(l)
				}
			case 2:
				if !world.Whole && may("release") {
					_ = s.do("release", l.Key(), func() error { return l.Release(bg) })
				}
			case 3:
				put(l)
			}
		}
	}
	for {
		if session, err := s.kestrel.Open(bg, c); err == nil {
			s.current.Store(session)
			_ = session.WaitStandby(bg)
			return
		}
	}
}

type wait struct {
	slot      *slot
	key, what string
	cancel    func()
}

var (
	waits    sync.Map
	draining sync.Mutex
)

func (s *slot) step() {
	session, key := s.current.Load(), pick(*keys.Load())
	ask := func(what string, call func(context.Context) (*client.Lease, error)) {
		if !may(what) {
			return
		}
		limit := pick([]time.Duration{upTo(50), upTo(300), time.Hour})
		ctx, cancel := context.WithTimeout(bg, limit)
		w := &wait{s, key, what, cancel}
		waits.Store(w, true)
		defer waits.Delete(w)
		defer cancel()
		_ = s.do(fmt.Sprint(what, " ", limit), key, func() error { _, err := call(ctx); return err })
	}
	held := session.Leases()
	switch n := rand.IntN(100); {
	case n < 35:
		ask("request", func(ctx context.Context) (*client.Lease, error) { return session.Request(ctx, key) })
	case n < 55 && (!world.Whole || strings.HasSuffix(key, "s")):
		options := pick([][]client.AcquireOption{nil, {client.IfExists()}})
		ask("acquire", func(ctx context.Context) (*client.Lease, error) { return session.Acquire(ctx, key, options...) })
	case n < 58 && !world.Whole:
		ask("try", func(ctx context.Context) (*client.Lease, error) { return session.TryAcquire(ctx, key) })
	case n < 58:
	case n < 85 && len(held) > 0 && may("handoff"):
		s.handoff(pick(held))
	case n < 85:
	case n < 90 && len(held) > 0 && !world.Whole:
		if l := pick(held); world.Deletes && n < 87 {
			_ = s.do("delete", l.Key(), func() error { return l.Delete(bg) })
		} else if may("release") {
			_ = s.do("release", l.Key(), func() error { return l.Release(bg) })
		}
	case n < 90:
	case n < 94 && may("revoke"):
		_ = s.do("revoke", key, func() error { return s.kestrel.Revoke(bg, key, false) })
	case n == 94 && world.Deletes && may("force"):
		_ = s.do("force", key, func() error { return s.kestrel.Revoke(bg, key, true) })
	case n == 95 && may("drain") && draining.TryLock():
		defer draining.Unlock()
		ctx, cancel := context.WithTimeout(bg, 200*time.Millisecond+upTo(300))
		defer cancel()
		whom := client.Controllers{Name: s.Name}
		_ = s.do("order", "", func() error { return s.kestrel.Drain(ctx, whom) })
		for s.do("undo", "", func() error { return s.kestrel.Undrain(bg, whom) }) != nil {
			continue
		}
	case n == 96 && may("succeed") && s.change.TryLock():
		defer s.change.Unlock()
		session = s.current.Load()
		other := slots[(slices.Index(slots, s)+len(world.Addrs))%len(slots)]
		ctx, cancel := context.WithTimeout(bg, upTo(1000))
		defer cancel()
		_ = s.do("succeed "+other.Name, "", func() error { return session.DrainTo(ctx, other.Name) })
		_ = s.do("close", "", func() error { return session.Close(bg) })
		s.open()
	case n >= 97 && may("close") && s.change.TryLock():
		defer s.change.Unlock()
		session = s.current.Load()
		upgrade := rand.IntN(2) == 0
		if upgrade {
			_ = s.do("open", "", func() error { s.open(); return nil })
		}
		if upgrade && rand.IntN(2) == 0 && s.Capacity > 0 {
			ctx, cancel := context.WithTimeout(bg, upTo(1000))
			_ = s.do("drain", "", func() error { return session.Drain(ctx) })
			cancel()
		}
		_ = s.do("close", "", func() error { return session.Close(bg) })
		if !upgrade {
			s.open()
		}
	}
}

// unrest lists what is not yet as it must be once nobody acts, by kind, key and detail.
func unrest() (found [][3]string) {
	add := func(kind, key, format string, args ...any) {
		found = append(found, [3]string{kind, key, fmt.Sprintf(format, args...)})
	}
	owners := map[string]string{}
	for _, key := range *keys.Load() {
		r, err := slots[0].kestrel.Get(bg, key)
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			add("unread", key, "%v", err)
			continue
		}
		holder, waiting := "", map[string]bool{}
		for _, s := range slots {
			session := s.current.Load()
			for _, l := range session.Leases() {
				if l.Key() == key {
					if holder += s.Name + "@" + session.Site(); l.Err() != nil || l.Fence() != r.Fence {
						add("limbo", key, "%s: %v, %+v", s.Name, l.Err(), r)
					}
				}
			}
		}
		for w := range waits.Range {
			if w := w.(*wait); w.key == key {
				name := w.slot.Name + "@" + w.slot.current.Load().Site()
				if waiting[name] = true; w.what != "acquire" || !slices.Contains(r.Queue, name) || r.Owner == "" || r.Owner == name {
					add("stuck-"+w.what, key, "%s, %+v", name, r)
				}
			}
		}
		if slices.ContainsFunc(r.Queue, func(name string) bool { return !waiting[name] }) {
			add("ghost", key, "%+v", r)
		}
		if holder != r.Owner {
			add("owner", key, "%q believes, %+v", holder, r)
		}
		if r.Owner == "" && r.Pool != "" {
			add("orphan-"+r.Pool, key, "%+v", r)
		}
		if world.Whole && r.Owner == "" && r.Pool == "" {
			add("free", key, "%+v", r)
		}
		group := key[:len(key)-1]
		if other, seen := owners[group]; seen && world.Whole && other != r.Owner {
			add("split", key, "%q has a mate, %+v", other, r)
		}
		owners[group] = r.Owner
	}
	return found
}

func main() {
	if err := json.Unmarshal([]byte(os.Args[1]), &world); err != nil {
		os.Exit(2)
	}
	for i, c := range []client.Controller{
		{Name: "p1", Pool: "p", Capacity: 5000}, {Name: "p2", Pool: "p", Capacity: 5000, Failback: true}, {Name: "p3", Pool: "p", Capacity: 5000},
		{Name: "p4", Pool: "p"}, {Name: "q1", Pool: "q", Capacity: 5000, Failback: true}, {Name: "q2", Pool: "q", Capacity: 5000}, {Name: "n1"},
		{Name: "p5", Pool: "p", Capacity: 5000}, {Name: "q3", Pool: "q"}, {Name: "n2"}, {Name: "q4", Pool: "q", Capacity: 5000}, {Name: "p6", Pool: "p", Failback: true},
	} {
		kestrel, _ := client.Dial([]string{world.Addrs[i%len(world.Addrs)]})
		slots = append(slots, &slot{Controller: c, kestrel: kestrel})
		slots[i].open()
	}
	for round := 0; time.Since(began).Seconds() < float64(world.Seconds); round++ {
		var fresh []string
		for group := range 3 {
			prefix, session := fmt.Sprintf("r0-s0/g%d-%d-", round, group), slots[rand.IntN(4)].current.Load()
			if group == 0 {
				if _, err := session.Create(bg, prefix+"s", []byte("v")); err == nil {
					fresh = append(fresh, prefix+"s")
				}
			} else if _, err := session.CreateBundle(bg, prefix, map[string][]byte{prefix + "a": {1}, prefix + "b": {1}, prefix + "c": {1}}); err == nil {
				fresh = append(fresh, prefix+"a", prefix+"b", prefix+"c")
			}
		}
		if len(fresh) == 0 {
			continue
		}
		keys.Store(&fresh)
		busy.Store(true)
		fmt.Println("burst", strings.Join(fresh, " "))
		var steps sync.WaitGroup
		for range 10 + rand.IntN(40) {
			steps.Go(pick(slots).step)
			time.Sleep(upTo(20))
		}
		busy.Store(false)
		var found [][3]string
		patience := 12 * time.Second
		if world.Faults {
			patience = 40 * time.Second
		}
		for calm, end := 0, time.Now().Add(patience); calm < 2 && time.Now().Before(end); time.Sleep(150 * time.Millisecond) {
			for _, s := range slots {
				s.change.Lock()
				s.change.Unlock()
			}
			if calm++; len(func() [][3]string { found = unrest(); return found }()) > 0 {
				calm = 0
			}
		}
		for _, f := range found {
			breach(f[0], f[1], "%s", f[2])
		}
		for w := range waits.Range {
			w.(*wait).cancel()
		}
		steps.Wait()
		var deletes sync.WaitGroup
		for _, s := range slots {
			for _, l := range s.current.Load().Leases() {
				deletes.Go(func() { _ = l.Delete(bg) })
			}
		}
		deletes.Wait()
		mu.Lock()
		log = nil
		stats["rounds"]++
		mu.Unlock()
	}
	fmt.Println(stats, "breaches:", breaches)
	if len(breaches) > 0 {
		os.Exit(1)
	}
}

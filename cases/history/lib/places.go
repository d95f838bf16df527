//go:build ignore

// The load of checked-places. It runs until its input ends. Build it together with scenes.go and wire.go.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

const (
	tables = 6
	// No fault lasts half as long.
	stuckAfter = 40 * time.Second
)

var began = time.Now()

var tally = struct {
	sync.Mutex
	counts, breaches map[string]int
}{counts: map[string]int{}, breaches: map[string]int{}}

func count(what string) {
	tally.Lock()
	defer tally.Unlock()
	tally.counts[what]++
}

func outcome(err error) string {
	for _, kind := range []error{client.ErrUnknown, client.ErrNotFound, client.ErrHeld, client.ErrFenced, client.ErrRefused} {
		if errors.Is(err, kind) {
			return kind.Error()
		}
	}
	return fmt.Sprint(err)
}

func upTo(d time.Duration) time.Duration { return rand.N(d) }

// round is one bundle or record, and all that is said about it.
type round struct {
	keys []string

	sync.Mutex
	history []string
	leases  map[*client.Lease]int
	// returned has the leases that a call has got, and saved each key's newest acknowledged version.
	returned map[*client.Lease]bool
	saved    map[string]uint64
	// forced says that a lease may have been ended from outside, and uncertain that a call may have created a record unseen.
	forced, deleting, uncertain bool
	failed                      bool
}

var rounds sync.Map

func (r *round) note(format string, args ...any) {
	r.history = append(r.history, fmt.Sprintf("%8.3f ", time.Since(began).Seconds())+fmt.Sprintf(format, args...))
}

func (r *round) say(format string, args ...any) {
	r.Lock()
	defer r.Unlock()
	r.note(format, args...)
}

// breach needs the lock.
func (r *round) breach(kind string, details ...any) {
	r.note("BREACH: %s %v", kind, details)
	r.failed = true
	tally.Lock()
	defer tally.Unlock()
	tally.breaches[kind]++
}

func (r *round) newest(key string) (fence client.Fence) {
	for l := range r.leases {
		if l.Key() == key {
			fence = max(fence, l.Fence())
		}
	}
	return fence
}

// meet checks a lease that a controller has been given. It needs the lock.
func (r *round) meet(session int, l *client.Lease) {
	if _, met := r.leases[l]; met {
		return
	}
	for other, holder := range r.leases {
		switch {
		case other.Key() != l.Key():
		case other.Fence() == l.Fence():
			r.breach("a fence is granted twice", l.Key(), l.Fence())
		case other.Fence() < l.Fence() && !r.forced && other.Err() == nil:
			r.breach("two believers", l.Key(), holder, other.Fence(), session, l.Fence())
		}
	}
	if _, version := l.Value(); !r.deleting && l.Fence() > r.newest(l.Key()) && version < r.saved[l.Key()] {
		r.breach("a grant lacks a saved write", l.Key(), l.Fence(), version)
	}
	r.leases[l] = session
}

func (r *round) write(session int, l *client.Lease) {
	r.Lock()
	stale := r.newest(l.Key()) > l.Fence()
	r.Unlock()
	version, err := l.Put(background, []byte("v"))
	count("put " + outcome(err))
	r.Lock()
	defer r.Unlock()
	r.note("c%d put %s %d: %d %v", session, l.Key(), l.Fence(), version, err)
	if r.saved[l.Key()] = max(r.saved[l.Key()], version); err == nil && stale {
		r.breach("a stale write is saved", l.Key(), l.Fence())
	}
}

// call is one Acquire or Request, and the use of its lease. In a bundle nobody releases, so that only recalls move it.
func (r *round) call(number int, s *client.Session, bundled bool) {
	time.Sleep(upTo(400 * time.Millisecond))
	key, verb := r.keys[rand.N(len(r.keys))], []string{"acquire", "existing", "request"}[rand.N(3)]
	patience := []time.Duration{upTo(100 * time.Millisecond), upTo(600 * time.Millisecond), upTo(3 * time.Second)}[rand.N(3)]
	if rand.N(2) == 0 && (!bundled || verb == "request") {
		patience = stuckAfter
	}
	id := rand.N(10000)
	r.say("c%d #%d %s %s for %v", number, id, verb, key, patience)
	ctx, cancel := context.WithTimeout(background, patience)
	defer cancel()
	var l *client.Lease
	var err error
	switch verb {
	case "acquire":
		l, err = s.Acquire(ctx, key)
	case "existing":
		l, err = s.Acquire(ctx, key, client.IfExists())
	default:
		l, err = s.Request(ctx, key)
	}
	count(verb + " " + outcome(err))
	r.Lock()
	if err != nil {
		defer r.Unlock()
		r.note("c%d #%d: %v", number, id, err)
		r.uncertain = r.uncertain || !definite(err)
		switch {
		case patience == stuckAfter && ctx.Err() != nil:
			r.breach("a call waits for good", number, id)
		case errors.Is(err, client.ErrNotFound) && (!r.deleting || verb == "acquire"):
			r.breach("not found", number, id)
		case errors.Is(err, client.ErrHeld) && (bundled || verb != "request"):
			r.breach("held", number, id)
		}
		return
	}
	r.note("c%d #%d: fence %d, %d mates, %v", number, id, l.Fence(), len(l.Mates()), l.Err())
	r.meet(number, l)
	if r.returned[l] {
		count("shared leases")
	}
	r.returned[l] = true
	deletes := !bundled && rand.N(5) == 0
	r.deleting = r.deleting || deletes
	r.Unlock()
	if rand.N(2) == 0 {
		r.write(number, l)
	}
	if deletes {
		err = l.Delete(background)
		count("delete " + outcome(err))
		r.say("c%d delete %d: %v", number, l.Fence(), err)
	}
	if !bundled {
		r.release(number, l)
	}
}

func (r *round) release(number int, l *client.Lease) {
	err := l.Release(background)
	count("release " + outcome(err))
	r.say("c%d release %s %d: %v", number, l.Key(), l.Fence(), err)
}

// unsettled says how the cell and the sessions disagree, now that no call waits.
func (r *round) unsettled(reader *client.Client, sessions []*client.Session, bundled bool) string {
	owners := map[string]bool{}
	for _, key := range r.keys {
		record, err := reader.Get(background, key)
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return "unreadable"
		}
		believed := false
		for _, s := range sessions {
			for _, l := range s.Leases() {
				if l.Key() == key && l.Fence() != record.Fence {
					return "a lease outlasts its grant"
				}
				believed = believed || l.Key() == key
			}
		}
		r.Lock()
		unasked := err == nil && record.Version == 0 && !r.uncertain && !slices.ContainsFunc(slices.Collect(maps.Keys(r.returned)), func(l *client.Lease) bool {
			_, version := l.Value()
			return version == 0
		})
		r.Unlock()
		switch owners[record.Owner] = true; {
		case len(record.Queue) > 0:
			return "a place outlasts its call"
		case record.Owner != "" && !believed:
			return "an owner has no lease"
		case unasked:
			return "a deleted record exists again for nobody"
		case bundled && record.Owner == "":
			return "a bundle has no owner"
		}
	}
	if len(owners) > 1 {
		return "a bundle is split"
	}
	return ""
}

func play(name string, reader *client.Client, sessions []*client.Session) {
	bundled := rand.N(2) == 0
	r := &round{leases: map[*client.Lease]int{}, returned: map[*client.Lease]bool{}, saved: map[string]uint64{}}
	values := map[string][]byte{}
	for i := 0; i == 0 || bundled && i < 3; i++ {
		key := fmt.Sprint(name, "/", i)
		r.keys, values[key] = append(r.keys, key), []byte("v")
		rounds.Store(key, r)
	}
	first := rand.N(len(sessions))
	var made *client.Lease
	var err error
	if bundled {
		// The last session is of another pool, and has no say in bundles.
		sessions = sessions[:len(sessions)-1]
		first %= len(sessions)
		_, err = sessions[first].CreateBundle(background, name, values)
	} else {
		made, err = sessions[first].Create(background, r.keys[0], []byte("v"))
	}
	if err != nil {
		count("rounds not begun")
		return
	}
	var calls sync.WaitGroup
	for number, s := range sessions {
		for range []int{0, 1, 2, 3, 6, 12}[rand.N(6)] {
			calls.Go(func() { r.call(number, s, bundled) })
		}
	}
	if time.Sleep(upTo(700 * time.Millisecond)); !bundled {
		if rand.N(4) == 0 {
			force := rand.N(2) == 0
			r.Lock()
			r.forced = force
			r.Unlock()
			r.say("revoke, force %v: %v", force, reader.Revoke(background, r.keys[0], force))
		}
		r.release(first, made)
	}
	calls.Wait()
	var flaw string
	settled := eventually(stuckAfter, func() bool {
		flaw = r.unsettled(reader, sessions, bundled)
		return flaw == ""
	})
	count("rounds")
	r.Lock()
	defer r.Unlock()
	if !settled {
		r.breach(flaw)
	}
	if r.failed {
		for _, key := range r.keys {
			record, err := reader.Get(background, key)
			r.note("%+v %v", record, err)
		}
		for _, line := range r.history {
			fmt.Println(line)
		}
	}
}

func notify(number int) func(client.Event) {
	return func(e client.Event) {
		found, _ := rounds.Load(e.Lease.Key())
		r := found.(*round)
		r.Lock()
		defer r.Unlock()
		r.note("c%d %s %s %d pushed %v whole %v", number, e.Kind, e.Lease.Key(), e.Lease.Fence(), e.Lease.Pushed(), e.Whole)
		if count(string(e.Kind)); e.Kind != client.Granted {
			return
		}
		r.meet(number, e.Lease)
		if len(r.keys) == 1 {
			// Nobody may have asked for it, or its release may be left to a caller.
			time.AfterFunc(time.Second, func() { r.release(number, e.Lease) })
		}
	}
}

func init() {
	scenes["places"] = func() {
		var over atomic.Bool
		var sessions []*client.Session
		var work sync.WaitGroup
		sites := slices.Sorted(maps.Keys(world.Addr))
		for number, pool := range []string{"p", "p", "p", "p", "q"} {
			way := &wire{}
			c := dial(way, sites[number], sites[(number+1)%len(sites)])
			sessions = append(sessions, open(c, client.Controller{
				Name: fmt.Sprint("c", number), Pool: pool, Capacity: 100000, TTL: 1700 * time.Millisecond, Declines: number%2 == 1, Notify: notify(number),
			}))
			work.Go(func() {
				for !world.Control && !over.Load() {
					time.Sleep(upTo(6 * time.Second))
					way.upDelay.Store(int64(upTo(60 * time.Millisecond)))
					way.downDelay.Store(int64(upTo(60 * time.Millisecond)))
					switch rand.N(8) {
					case 0:
						way.reset()
					case 1:
						way.stall(upTo(3*time.Second), 0)
					case 2:
						way.stall(0, upTo(3*time.Second))
					}
				}
			})
		}
		reader := dial(nil, sites...)
		for table := range tables {
			work.Go(func() {
				for n := 0; !over.Load(); n++ {
					play(fmt.Sprintf("%s/t%d-%d", sites[table%2], table, n), reader, sessions)
				}
			})
		}
		_, _ = io.Copy(io.Discard, os.Stdin)
		over.Store(true)
		work.Wait()
		tally.Lock()
		need(len(tally.breaches) > 0 || tally.counts["rounds"] > 20 && tally.counts["shared leases"] > 20, "too little happened:", tally.counts)
		verdict(len(tally.breaches) > 0, "%v\n%d rounds, %d shared leases; breaches: %v", tally.counts, tally.counts["rounds"], tally.counts["shared leases"], tally.breaches)
	}
}

// Command undo times a revert, or the expiry of many records at once, beside a writer of other records.
//
//	kestrel dev --regions 3 --sites 1 --dir /tmp/dev &
//	go run ./bench/undo -kestrel bin/kestrel -addr ADDR -records 1000000 [-expire]
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
)

var (
	program = flag.String("kestrel", "bin/kestrel", "the command")
	addr    = flag.String("addr", "", "a node of an empty cluster")
	records = flag.Int("records", 100000, "how many records")
	size    = flag.Int("bytes", 100, "the size of each value")
	owners  = flag.Int("owners", 4, "how many controllers hold them")
	rate    = flag.String("rate", "", "for the revert, if not the default")
	expire  = flag.Bool("expire", false, "let the records expire, and fail others over meanwhile")
)

const space, bystanders = client.Space("undo"), client.Space("aside")

var background = context.Background()

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func command(args ...string) *exec.Cmd {
	c := exec.Command(*program, append(args, "--addr", *addr)...)
	c.Stderr = os.Stderr
	return c
}

func open(controller client.Controller) *client.Session {
	return must(must(client.Dial([]string{*addr})).Open(background, controller))
}

// inParallel calls a function for each number below a count.
func inParallel(count int, call func(int) error) {
	var calls errgroup.Group
	calls.SetLimit(1024)
	for i := range count {
		calls.Go(func() error { return call(i) })
	}
	check(calls.Wait())
}

// writer times writes of records that nothing else touches.
type writer struct {
	mu    sync.Mutex
	times []time.Duration
}

func startWriter() *writer {
	w, session := &writer{}, open(client.Controller{Name: "bystander"})
	for i := range 8 {
		lease := must(session.Create(background, bystanders.Key(fmt.Sprint("writer-", i)), nil))
		go func() {
			for range time.Tick(40 * time.Millisecond) {
				began := time.Now()
				must(lease.Put(background, make([]byte, *size)))
				w.mu.Lock()
				w.times = append(w.times, time.Since(began))
				w.mu.Unlock()
			}
		}()
	}
	return w
}

// during prints how long a phase and the writes within it took.
func (w *writer) during(name string, phase func()) {
	w.mu.Lock()
	w.times = nil
	w.mu.Unlock()
	began := time.Now()
	phase()
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.Sort(w.times)
	at := func(percent int) time.Duration {
		return w.times[len(w.times)*percent/100].Round(100 * time.Microsecond)
	}
	fmt.Printf("%s: %.1f s; other writes p50 %v, p99 %v\n", name, time.Since(began).Seconds(), at(50), at(99))
}

func main() {
	flag.Parse()
	for _, name := range []client.Space{space, bystanders} {
		check(command("admin", "add-space", string(name)).Run())
	}
	var grants, losses atomic.Int64
	sessions := make([]*client.Session, *owners)
	for i := range sessions {
		sessions[i] = open(client.Controller{Name: fmt.Sprint("owner-", i), Pool: "owners", TTL: 10 * time.Second, Notify: func(event client.Event) {
			switch event.Kind {
			case client.Granted:
				grants.Add(1)
			case client.Lost:
				losses.Add(1)
			}
		}})
	}
	leases, good := make([]*client.Lease, *records), bytes.Repeat([]byte("g"), *size)
	inParallel(*records, func(i int) (err error) {
		leases[i], err = sessions[i%*owners].Create(background, space.Key(fmt.Sprint(i)), good)
		return err
	})
	w := startWriter()
	if *expire {
		timeExpiry(w, leases, &losses)
		return
	}
	timeRevert(w, leases)
	time.Sleep(2 * time.Second)
	held := 0
	for _, session := range sessions {
		for _, lease := range session.Leases() {
			if value, _ := lease.Value(); bytes.Equal(value, good) {
				held++
			}
		}
	}
	fmt.Printf("the owners hold %d of %d records with their old values, after %d grants and %d losses\n", held, *records, grants.Load(), losses.Load())
}

func timeRevert(w *writer, leases []*client.Lease) {
	folder := must(os.MkdirTemp("", "undo"))
	defer os.RemoveAll(folder)
	file := filepath.Join(folder, "backup")
	follower := command("backup", file, "--follow")
	check(follower.Start())
	defer follower.Process.Kill() //nolint:errcheck // It may have ended by itself.
	for _, err := os.Stat(file); err != nil; _, err = os.Stat(file) {
		time.Sleep(100 * time.Millisecond)
	}
	w.during("calm", func() { time.Sleep(10 * time.Second) })
	moment, bad := time.Now().Format(time.RFC3339Nano), bytes.Repeat([]byte("b"), *size)
	w.during("damage", func() {
		inParallel(len(leases), func(i int) error {
			_, err := leases[i].Put(background, bad)
			return err
		})
	})
	time.Sleep(5 * time.Second)
	args := []string{"revert", space.Prefix(), "--from", file, "--to", moment}
	if *rate != "" {
		args = append(args, "--rate", *rate)
	}
	w.during("dry run", func() { check(command(append(args, "--dry-run")...).Run()) })
	w.during("revert", func() {
		lines := bytes.Split(bytes.TrimSpace(must(command(args...).Output())), []byte("\n"))
		fmt.Printf("%s, in %d lines\n", lines[len(lines)-1], len(lines))
	})
}

// timeExpiry has all the records fall due within a second or so, and times a failover of others before and during that.
func timeExpiry(w *writer, leases []*client.Lease, losses *atomic.Int64) {
	const inherited = 2000
	granted := make(chan struct{}, inherited)
	heir := open(client.Controller{Name: "heir", Pool: "aside", Capacity: 100 * inherited, Notify: func(event client.Event) {
		if event.Kind == client.Granted {
			granted <- struct{}{}
		}
	}})
	check(heir.WaitStandby(background))
	victims := make([]*client.Session, 6)
	for v := range victims {
		victims[v] = open(client.Controller{Name: fmt.Sprint("victim-", v), Pool: "aside"})
		inParallel(inherited, func(i int) error {
			_, err := victims[v].Create(background, bystanders.Key(fmt.Sprint(v, "-", i)), nil)
			return err
		})
	}
	failOver := func(victims []*client.Session) {
		for _, victim := range victims {
			began := time.Now()
			check(victim.Crashed(background))
			for range inherited {
				<-granted
			}
			fmt.Printf("  a failover of %d records took %v, with %d expired\n", inherited, time.Since(began).Round(time.Millisecond), losses.Load())
			time.Sleep(2 * time.Second)
		}
	}
	w.during("calm", func() { failOver(victims[:3]) })
	due := time.Now().Add(5*time.Second + time.Duration(len(leases))*100*time.Microsecond)
	inParallel(len(leases), func(i int) error {
		_, err := leases[i].Put(background, nil, client.Expires(client.Expiry{Unwritten: max(time.Until(due), time.Second)}))
		return err
	})
	time.Sleep(time.Until(due))
	w.during("expiry", func() {
		time.Sleep(time.Second)
		failOver(victims[3:])
		for int(losses.Load()) < len(leases) {
			time.Sleep(10 * time.Millisecond)
		}
	})
}

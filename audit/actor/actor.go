// Package actor is the audit's client: one process for each site, which acts as a controller, a
// host agent and a reader at once, through the public library alone.
package actor

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// Variable is the environment variable that holds a Config as JSON, and makes a process an actor.
const Variable = "KESTREL_AUDIT_ACTOR"

// bulky is in the keys of the records that Config.Bulk adds.
const bulky = "/" + record.Kept + "-bulk-"

// Config describes one actor. SIGUSR1 stops its traffic but for its steady hosts' reports,
// and SIGTERM closes its session.
type Config struct {
	Dir         string
	Seed        uint64
	Incarnation int
	// Sites are also the homes and the controllers' names. Index picks this actor's.
	Sites []string
	Index int
	// Addrs start with the site's own node. Source is the address to dial from.
	Addrs  []string
	Source string
	// Pace is the mean pause between the steps of each of the actor's loops.
	Pace time.Duration
	// One write in Large has a large value.
	Large int
	// Bulk is how many more records the actor keeps, all with large values.
	Bulk int
	// Inns are the nodes at which the actor starts guests. With none it hands nothing to a guest.
	Inns []Inn
	// TTL is the session's, or zero for the default.
	TTL time.Duration
	// Whole adds the calls that create records with values, ask for bundles and drain to a successor.
	Whole bool
	// Role, unless empty, makes the process one of the lesser clients, which use Key.
	Role Role
	Key  string
	// Runner is the process of the run, which no program may outlive if "kestrel hold" fails to end it.
	Runner int
}

// Process names the actor's history.
func (c Config) Process() string { return fmt.Sprintf("%s#%d", c.Sites[c.Index], c.Incarnation) }

type actor struct {
	Config
	Reader
	// name is the session's.
	name    string
	session *client.Session
	// traffic ends when the actor is to start no more calls.
	traffic context.Context

	mu     sync.Mutex
	random *rand.Rand
	// driven has each lease whose grant is recorded, and says whether a goroutine writes under it.
	driven map[*client.Lease]bool
}

// Main runs the actor and exits, if this process is meant to be one.
func Main() {
	text := os.Getenv(Variable)
	if text == "" {
		return
	}
	a := &actor{driven: map[*client.Lease]bool{}}
	err := json.Unmarshal([]byte(text), &a.Config)
	if err == nil {
		a.random = rand.New(rand.NewPCG(a.Seed, uint64(a.Index<<16+a.Incarnation)))
		err = a.play()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// Role is what a process does in place of an actor's work.
type Role string

// The first two run under "kestrel hold". The others are greedy.
const (
	Program      Role = "program"
	Descendant   Role = "descendant"
	SmallWriter  Role = "small-writer"
	LargeWriter  Role = "large-writer"
	GreedyReader Role = "greedy-reader"
)

func (a *actor) play() error {
	switch a.Role {
	case "":
		return a.run()
	case Program, Descendant:
		return a.work()
	}
	return a.flood()
}

// Environment is that of a process that is to be this actor.
func (c Config) Environment() []string {
	text, err := json.Marshal(c)
	must(err)
	return append(os.Environ(), Variable+"="+string(text), "GOMAXPROCS=2")
}

func (a *actor) dial(addrs []string, way *gate) (*client.Client, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(a.Source)}}
	return client.Dial(addrs, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", addr)
		if err != nil || way == nil {
			return conn, err
		}
		return gatedConn{conn, way}, nil
	}))
}

func (a *actor) run() (err error) {
	life, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	a.traffic, stop = signal.NotifyContext(life, syscall.SIGUSR1)
	defer stop()
	if a.Log, err = record.Create(a.Dir, a.Process()); err != nil {
		return err
	}
	// A guest's session may still be open as the process exits.
	defer a.Log.Note(record.Entry{Kind: record.Kill, Detail: a.Process()})
	if a.Client, err = a.dial(a.Addrs, nil); err != nil {
		return err
	}
	local, err := a.dial(a.Addrs[:1], nil)
	if err != nil {
		return err
	}
	way := new(gate)
	visitors, err := a.dial(a.Addrs[:1], way)
	if err != nil {
		return err
	}
	go a.report(life, local)
	go a.repeat(1, func() { a.visit(visitors, way) })
	go a.repeat(4, a.search)
	go a.repeat(1, a.meddle)
	go a.Watch(life, pick(a, a.Sites), client.Now)

	if len(a.Inns) > 0 {
		go a.repeat(1, a.lodge)
	}

	a.name = a.Sites[a.Index]
	controller := client.Controller{Name: a.name, TTL: a.TTL, Pool: "audit", Capacity: 5000, Failback: true, Notify: a.notice}
	for {
		if a.session, err = a.Client.Open(life, controller); err == nil {
			break
		}
		if !sleep(life, 100*time.Millisecond) {
			return nil
		}
	}
	go a.sample(life)
	if a.Incarnation == 0 {
		a.found()
	}
	go a.repeat(2, a.contend)
	go a.repeat(2, a.contend)
	if a.Whole {
		go a.foundChain()
		go a.repeat(2, a.contendMade)
		go a.repeat(20, a.requestChain)
		go a.repeat(20, a.leave)
	}
	go a.repeat(20, func() { _ = a.acquire(pick(a, a.Sites)+"/once-"+a.Log.Unique(), false, a.patience()) })
	for third := range 3 {
		key := a.Sites[(a.Index+third*len(a.Sites)/3)%len(a.Sites)] + "/queued-0"
		go a.repeat(2, func() { _ = a.acquire(key, true, 0) })
	}
	<-life.Done()
	a.close()
	return nil
}

func (a *actor) close() {
	e := a.Log.Begin(record.Entry{Kind: record.Close})
	a.Log.End(e, a.session.Close(context.Background()))
}

// found takes the site's records that only ever move by inheritance.
func (a *actor) found() {
	keys := Keys(a.name)
	for i := range a.Bulk {
		keys = append(keys, fmt.Sprint(a.name, bulky, i))
	}
	for _, key := range keys {
		if _, class := record.Split(key); class == record.Kept || class == record.Bundled {
			for a.acquire(key, false, time.Minute) != nil && sleep(a.traffic, a.Pace) {
				continue
			}
		}
	}
}

func (a *actor) repeat(paces int, step func()) {
	for a.rest(paces) {
		step()
	}
}

func (a *actor) rest(paces int) bool { return sleep(a.traffic, a.pause(paces)) }

// pause is so many paces on average.
func (a *actor) pause(paces int) time.Duration { return time.Duration(a.draw(2 * paces * int(a.Pace))) }

func (a *actor) draw(n int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.random.IntN(n)
}

func pick[T any](a *actor, from []T) T { return from[a.draw(len(from))] }

// patience is often so short that a call is abandoned in flight, and otherwise leaves the limit to
// the library.
func (a *actor) patience() time.Duration {
	switch a.draw(8) {
	case 0:
		return time.Duration(1+a.draw(200)) * time.Millisecond
	case 1, 2, 3, 4:
		return time.Duration(300+a.draw(2000)) * time.Millisecond
	}
	return 0
}

// within runs a call under a time limit, or under the library's own if that is zero.
func within(limit time.Duration, call func(context.Context)) {
	ctx := context.Background()
	if limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	call(ctx)
}

func (a *actor) notice(event client.Event) {
	lease := event.Lease
	e := record.Entry{Kind: record.Event, Detail: string(event.Kind), Key: lease.Key(), Fence: uint64(lease.Fence()), Pushed: lease.Pushed()}
	if event.Kind == client.Granted {
		value, version := lease.Value()
		e.Value, e.Version, e.Owner = decode(value), version, a.name
		if mates := lease.Mates(); lease.Err() == nil {
			e.Mates = len(mates)
		}
		a.mu.Lock()
		a.driven[lease] = false
		a.mu.Unlock()
	}
	a.Log.Note(e)
}

// sample records when the library lets the controller act, and keeps a writer on every lease.
func (a *actor) sample(life context.Context) {
	const period, savePeriod = 10 * time.Millisecond, 250 * time.Millisecond
	unsaved, saved := map[*client.Lease]*record.Entry{}, map[*client.Lease]time.Duration{}
	for previous := record.Now(); sleep(life, period); {
		now := record.Now()
		if now-previous > savePeriod {
			a.Log.Add(&record.Entry{Kind: record.Stall, Call: previous, Return: now})
		}
		previous = now
		for _, lease := range a.session.Leases() {
			if deadline := lease.Deadline(); lease.Err() == nil {
				unsaved[lease] = &record.Entry{Kind: record.Belief, Key: lease.Key(), Fence: uint64(lease.Fence()), Call: now, Return: now}
				if !deadline.IsZero() {
					unsaved[lease].Until = record.Stamp(deadline)
				}
			}
			a.mu.Lock()
			if busy, granted := a.driven[lease]; granted && !busy && a.traffic.Err() == nil {
				a.driven[lease] = true
				go a.drive(lease)
			}
			a.mu.Unlock()
		}
		for lease, e := range unsaved {
			if e.Call != now || now-saved[lease] > savePeriod {
				a.Log.Add(e)
				saved[lease] = now
				delete(unsaved, lease)
			}
		}
	}
}

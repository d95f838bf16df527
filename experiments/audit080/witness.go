//go:build ignore

// witness is a controller, reader, router, booker and writer of expiring records. It takes orders and reports as cases/density/lib/subscribers.go does.
//
// All copies share a ledger in memory, and one monotonic clock. Each answer is checked against what the ledger held before its call.
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/kestrel/client"
)

var (
	addr     = flag.String("addr", "", "the nodes")
	name     = flag.String("name", "smf", "the controller's name")
	pool     = flag.String("pool", "smf", "its pool")
	capacity = flag.Int("capacity", 0, "what it may inherit")
	failback = flag.Bool("failback", false, "ask for lost records")
	size     = flag.Int("bytes", 1024, "the size of a value")
	role     = flag.String("role", "records", "records, bookings or accounts")
	slow     = flag.Duration("slow", 0, "how long it takes to give a record up")
	plant    = flag.String("plant", "", "an error to plant, which the checks must notice")
)

const mates, hostCores = 4, 16

type entry struct {
	// Of a record: its highest saved version, seen fence and granted fence, when that fence was first seen, and its grants.
	version, seen, granted, seenAt, grants, home atomic.Uint64
	// Of a reservation: booked or freed.
	state, host, cores atomic.Uint64
}

const booked, freed = 1, 2

type order struct {
	Do      string
	Homes   []string
	Count   int
	Rate    float64
	Bundles bool
}

type meter struct {
	OK     int
	Failed map[string]int
}

var (
	background = context.Background()
	kestrel    *client.Client
	session    *client.Session
	// The first entry counts records in version and reservations in state, and has the record that was saved last in seen.
	ledger *[1 << 20]entry
	noise  = make([]byte, 1<<20)
	digits = regexp.MustCompile(`[0-9]+`)

	mu     sync.Mutex
	meters = map[string]*meter{}
	counts = map[string]int{}
	firsts []float64

	// Writes begin under holding, so none begins after a recall has been handled.
	holding sync.Mutex
	held    []*client.Lease
	places  = map[*client.Lease]int{}
	damages atomic.Bool
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func clock() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
	return time.Duration(ts.Nano())
}

func say(fields map[string]any) {
	fields["at"] = clock().Seconds()
	os.Stdout.Write(append(must(json.Marshal(fields)), '\n'))
}

func count(what string) int {
	mu.Lock()
	defer mu.Unlock()
	counts[what]++
	return counts[what]
}

func wrong(what string, detail ...any) {
	if count("BREACH "+what) <= 2 {
		say(map[string]any{"wrong": what, "detail": fmt.Sprintln(detail...), "by": *addr})
	}
}

func note(what string, err error) {
	mu.Lock()
	defer mu.Unlock()
	if meters[what] == nil {
		meters[what] = &meter{Failed: map[string]int{}}
	}
	if err == nil {
		meters[what].OK++
	} else {
		meters[what].Failed[digits.ReplaceAllString(fmt.Sprintf("%.150s", err), "")]++
	}
}

func raise(cell *atomic.Uint64, to uint64) {
	for old := cell.Load(); old < to && !cell.CompareAndSwap(old, to); old = cell.Load() {
	}
}

func (e *entry) see(fence client.Fence) {
	if e.seen.Load() < uint64(fence) {
		raise(&e.seenAt, uint64(clock()))
		raise(&e.seen, uint64(fence))
	}
}

func numberOf(key string) uint64 {
	n, _ := strconv.ParseUint(key[strings.LastIndexByte(key, '-')+1:], 10, 64)
	return n
}

func keyOf(n uint64) string {
	home := ledger[n].home.Load() - 1
	return fmt.Sprintf("r%d-s%d/k/%04x-%d", home/100, home%100, uint16(n*40503), n)
}

func valueOf(n uint64) []byte {
	value := make([]byte, *size)
	copy(value, noise[rand.IntN(1<<19):])
	binary.BigEndian.PutUint64(value, n)
	return value
}

func isOf(value []byte, n uint64) bool { return len(value) >= 8 && binary.BigEndian.Uint64(value) == n }

func put(what string, lease *client.Lease, then func(error)) {
	n := numberOf(lease.Key())
	gone := ledger[n].seen.Load() > uint64(lease.Fence())
	lease.PutAsync(valueOf(n), func(version uint64, err error) {
		if err == nil && gone {
			wrong("a write under an old fence", lease.Key())
		} else if err == nil {
			if *plant == "lost" {
				version++
			}
			raise(&ledger[n].version, version)
			ledger[0].seen.Store(n)
		}
		note(what, err)
		then(err)
	})
}

func writeFirst(lease *client.Lease) {
	holding.Lock()
	defer holding.Unlock()
	if _, found := places[lease]; !found {
		return
	}
	put("first", lease, func(err error) {
		if err != nil {
			time.AfterFunc(200*time.Millisecond, func() { writeFirst(lease) })
			return
		}
		mu.Lock()
		firsts = append(firsts, float64(clock().Milliseconds())/1000)
		mu.Unlock()
	})
}

func notify(event client.Event) {
	lease := event.Lease
	count(string(event.Kind))
	holding.Lock()
	if i, found := places[lease]; event.Kind == client.Granted {
		places[lease], held = len(held), append(held, lease)
	} else if found && event.Kind != client.Doubt && event.Kind != client.Resumed {
		last := held[len(held)-1]
		held[i], places[last] = last, i
		held = held[:len(held)-1]
		delete(places, lease)
	}
	holding.Unlock()
	if event.Kind == client.Recalled {
		time.Sleep(*slow)
	}
	if event.Kind != client.Granted || *role != "records" {
		return
	}
	n := numberOf(lease.Key())
	e := &ledger[n]
	saved, granted, whole := e.version.Load(), e.granted.Load(), len(lease.Mates())
	value, version := lease.Value()
	switch live := lease.Err() == nil; {
	case granted == uint64(lease.Fence()) || live && granted > uint64(lease.Fence()):
		wrong("a fence did not rise", lease.Key(), granted, lease.Fence())
	case live && (version < saved || !isOf(value, n)):
		wrong("a grant lacks a saved write", lease.Key(), version, saved)
	case live && lease.Pushed() && lease.Bundle() != "" && whole != mates:
		wrong("a bundle came in part", lease.Key(), whole)
	}
	raise(&e.granted, uint64(lease.Fence()))
	e.see(lease.Fence())
	e.grants.Add(1)
	if lease.Pushed() {
		writeFirst(lease)
	}
}

func snapshot() []*client.Lease {
	holding.Lock()
	defer holding.Unlock()
	return append([]*client.Lease(nil), held...)
}

func watchBeliefs() {
	for range time.Tick(50 * time.Millisecond) {
		for _, lease := range snapshot() {
			if seen := ledger[numberOf(lease.Key())].seen.Load(); seen > uint64(lease.Fence()) && (lease.Err() == nil || *plant == "belief") {
				wrong("two believers", lease.Key(), lease.Fence(), seen)
			}
		}
	}
}

func paced(ctx context.Context, rate float64, do func()) {
	for owed := 0.0; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for owed += rate / 100; owed >= 1; owed-- {
			do()
		}
	}
}

func together(n, width int, do func(i int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range width {
		all.Go(func() {
			for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
				do(i - 1)
			}
		})
	}
	all.Wait()
}

// create makes four records, as a bundle or not.
func create(home string, bundle bool) {
	var region, site uint64
	must(fmt.Sscanf(home, "r%d-s%d", &region, &site))
	last, values := ledger[0].version.Add(mates), map[string][]byte{}
	for n := last - mates + 1; n <= last; n++ {
		ledger[n].home.Store(100*region + site + 1)
		values[keyOf(n)] = valueOf(n)
	}
	saved := func(key string, err error) {
		if note("create", err); err == nil {
			raise(&ledger[numberOf(key)].version, 1)
		}
	}
	var err error
	if bundle {
		_, err = session.CreateBundle(background, fmt.Sprint("b", last), values)
	}
	for key, value := range values {
		if !bundle {
			_, err = session.Create(background, key, value)
		}
		saved(key, err)
	}
}

// anyRecord is mostly the one that was saved last.
func anyRecord() uint64 {
	if n := ledger[0].seen.Load(); n > 0 && rand.IntN(4) > 0 {
		return n
	}
	return 1 + rand.Uint64N(ledger[0].version.Load())
}

func get(n uint64) (client.Record, error) {
	e := &ledger[n]
	version, fence := e.version.Load(), e.seen.Load()
	r, err := kestrel.Get(background, keyOf(n))
	switch note("get", err); {
	case errors.Is(err, client.ErrNotFound) && version > 0:
		wrong("a record is gone", keyOf(n))
	case err != nil:
	case r.Version < version || !isOf(r.Value, n) || r.Owner != "" && uint64(r.Fence) < fence:
		wrong("a stale read", r.Key, r.Version, version, r.Fence, fence)
	default:
		raise(&e.version, r.Version)
		e.see(r.Fence)
	}
	return r, err
}

func route(ctx context.Context) {
	router := must(kestrel.Router("*/k/"))
	defer router.Close()
	var asking atomic.Bool
	paced(ctx, 20000, func() {
		n := 1 + rand.Uint64N(ledger[0].version.Load())
		fence := ledger[n].seen.Load()
		age := clock() - time.Duration(ledger[n].seenAt.Load())
		behind := router.Behind()
		r, found := router.Lookup(keyOf(n))
		switch {
		case found && r.Behind && *plant != "route" || !found && (behind || router.Behind()):
			count("routes behind")
		case found && uint64(r.Fence) < fence && age > 3*time.Second:
			wrong("a stale route", keyOf(n), r, fence, age)
		case found && r.Address != "" && r.Address != "at-"+r.Owner[:strings.IndexByte(r.Owner, '@')]:
			wrong("another's address", r)
		case found && r.Address == "":
			count("routes with no address")
		case found:
			count("routes")
		case age > 3*time.Second && fence > 0 && asking.CompareAndSwap(false, true):
			go func() {
				defer asking.Store(false)
				if now, err := get(n); err == nil && now.Owner != "" && uint64(now.Fence) == fence {
					wrong("a missing route", keyOf(n), fence, age)
				}
			}()
		}
	})
}

func audit(result map[string]any) {
	before := make([]uint64, ledger[0].version.Load()+1)
	for n := range before[1:] {
		before[n+1] = ledger[n+1].version.Load()
	}
	listed, unowned, owners := 0, 0, map[string]string{}
	for r, err := range kestrel.List(background, client.Filter{Values: true}) {
		if err != nil {
			result["error"] = err.Error()
			return
		}
		n := numberOf(r.Key)
		if !strings.Contains(r.Key, "/k/") || n >= uint64(len(before)) {
			continue
		}
		if r.Version < before[n] || !isOf(r.Value, n) {
			wrong("a list lacks a saved write", r.Key, r.Version, before[n])
		}
		if other, found := owners[r.Bundle]; found && r.Bundle != "" && other != r.Owner {
			count("bundles listed apart")
		}
		if owners[r.Bundle], before[n] = r.Owner, 0; r.Owner == "" {
			unowned++
		}
		listed++
	}
	for n, version := range before {
		if version > 0 {
			wrong("a list lacks a record", keyOf(uint64(n)))
		}
	}
	result["listed"], result["unowned"] = listed, unowned
}

// live gives one key life after life, each with an expiry, and watches for its end.
func live(ctx context.Context, key string) {
	var last client.Fence
	for life := 0; ctx.Err() == nil; life++ {
		span := time.Duration(1+rand.IntN(8)) * time.Second
		expiry, unowned := client.Expiry{Unwritten: span}, rand.IntN(2) == 0
		if unowned {
			expiry = client.Expiry{Unowned: span}
		}
		from := clock()
		lease, err := session.Create(background, key, []byte("v"), client.Expiring(expiry))
		if note("mortal", err); err != nil {
			// An unknown create may leave a record with another expiry, or none.
			key, last = fmt.Sprintf("%.20s.%d", key, rand.Uint64()), 0
			time.Sleep(time.Second)
			continue
		}
		if lease.Fence() <= last {
			wrong("a fence fell after an expiry", key, last, lease.Fence())
		}
		last = lease.Fence()
		// These race with the expiry. One that succeeds starts the time anew.
		for range rand.IntN(3) {
			if unowned {
				_ = lease.Release(background)
			}
			time.Sleep(span + time.Duration(rand.IntN(900)-600)*time.Millisecond)
			began := clock()
			if unowned {
				var again *client.Lease
				if again, err = session.TryAcquire(background, key, client.IfExists()); err == nil {
					lease, last = again, again.Fence()
				}
			} else {
				_, err = lease.Put(background, []byte("w"))
			}
			if err != nil {
				break
			}
			from = began
			count("saved from expiry")
		}
		if unowned {
			// While it is believed to be held, its time has not begun.
			for end := clock() + time.Duration(rand.Int64N(int64(2*span))); clock() < end; time.Sleep(50 * time.Millisecond) {
				if at := clock(); lease.Err() == nil {
					from = at
				}
			}
			for lease.Release(background) != nil && !lease.Deadline().IsZero() && ctx.Err() == nil {
				time.Sleep(time.Second)
			}
		}
		if *plant == "early" {
			span += time.Second
		}
		for began := clock(); ctx.Err() == nil; time.Sleep(150 * time.Millisecond) {
			if _, err = kestrel.Get(background, key); errors.Is(err, client.ErrNotFound) {
				if count("expired"); clock() < from+span {
					wrong("an early expiry", key, expiry, clock()-from)
				}
				break
			} else if err == nil && clock()-began > span+90*time.Second {
				wrong("no expiry", key, expiry)
				return
			}
		}
	}
}

// reservations are the numbers of those that are certainly booked.
func reservations() (numbers []uint64) {
	for n := uint64(1); n <= ledger[0].state.Load(); n++ {
		if ledger[n].state.Load() == booked {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func book() {
	n, cores := ledger[0].state.Add(1), 1+rand.Int64N(5)
	host, _, err := session.Place(background, client.Query{Where: fmt.Sprint("cores_capacity = ", hostCores)}, map[string]int64{"cores": cores}, valueOf(n))
	if note("place", err); err != nil {
		return
	}
	if *plant == "overbook" {
		cores++
	}
	ledger[n].host.Store(numberOf(host.ID))
	ledger[n].cores.Store(uint64(cores))
	ledger[n].state.CompareAndSwap(0, booked)
	// Those that are booked at both looks were all booked between them.
	sum := uint64(0)
	for _, m := range reservations() {
		if e := &ledger[m]; e.host.Load() == numberOf(host.ID) && e.state.Load() == booked {
			sum += e.cores.Load()
		}
	}
	if sum > hostCores {
		wrong("a host is overbooked", host.ID, sum)
	} else if sum == hostCores {
		count("hosts filled")
	}
}

// keep holds a reservation for a while, and gives it back.
func keep(ctx context.Context, lease *client.Lease) {
	value, _ := lease.Value()
	host, amounts := lease.Reserved()
	if len(value) < 8 || host == "" {
		wrong("a reservation is blank", lease.Key())
		return
	}
	e := &ledger[binary.BigEndian.Uint64(value)]
	if lease.Pushed() {
		count("reservations inherited")
		if e.state.Load() == booked && *plant == "" && (e.host.Load() != numberOf(host) || e.cores.Load() != uint64(amounts["cores"])) {
			wrong("a reservation changed", lease.Key())
		}
	}
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(rand.ExpFloat64() * 15 * float64(time.Second))):
		e.state.Store(freed)
		go func() { note("free", lease.Delete(background)) }()
	}
}

func auditBookings(result map[string]any) {
	before, listed, unowned := reservations(), map[uint64]bool{}, 0
	for r, err := range kestrel.List(background, client.Filter{Values: true}) {
		if err != nil {
			result["error"] = err.Error()
			return
		}
		if strings.Contains(r.Key, "/reserved/") && len(r.Value) >= 8 && r.Pool != "" {
			listed[binary.BigEndian.Uint64(r.Value)] = true
			if r.Owner == "" {
				unowned++
			}
		}
	}
	for _, n := range before {
		if !listed[n] && ledger[n].state.Load() == booked {
			wrong("a reservation is gone", n)
		}
	}
	result["listed"], result["unowned"] = len(listed), unowned
}

// open makes an account: a bundle of four records, whose values are always the same date.
func open(home string) {
	id, values := rand.Uint64(), map[string][]byte{}
	date := fmt.Append(nil, time.Now().UnixMilli())
	for i := range mates {
		values[fmt.Sprintf("%s/a/%x/%d", home, id, i)] = date
	}
	_, err := session.CreateBundle(background, fmt.Sprintf("%x", id), values)
	note("open", err)
}

// account is the work of an account's first record. It checks what it holds against reads, and does damage if it is told to.
func account(ctx context.Context, lease *client.Lease) {
	if !strings.HasSuffix(lease.Key(), "/0") {
		return
	}
	unsure := false
	for {
		all := lease.Mates()
		value, version := lease.Value()
		for _, mate := range all {
			if other, _ := mate.Value(); !unsure && lease.Pushed() && ctx.Err() == nil && (len(all) != mates || string(other) != string(value)) {
				wrong("an account is not whole", lease.Key(), len(all), string(other), string(value))
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(rand.Int64N(int64(8 * time.Second)))):
		}
		if all = lease.Mates(); len(all) != mates {
			continue
		}
		if !damages.Load() {
			r, err := kestrel.Get(ctx, lease.Key())
			gone := errors.Is(err, client.ErrNotFound)
			if lease.Err() == nil && (gone || err == nil && (r.Fence != lease.Fence() || !unsure && (r.Version != version || string(r.Value) != string(value)))) {
				wrong("a record changed behind its owner", lease.Key(), err, r.Fence, lease.Fence(), r.Version, version)
			}
			count("owners' reads")
			continue
		}
		date, remove := fmt.Append(nil, time.Now().UnixMilli()), rand.IntN(40) == 0
		var batch []client.Mutation
		for _, mate := range all {
			if remove {
				batch = append(batch, client.Mutation{Lease: mate, Delete: true})
			} else {
				batch = append(batch, client.Mutation{Lease: mate, Value: date})
			}
		}
		_, err := session.Write(background, batch...)
		if note("batch", err); err == nil && !remove {
			say(map[string]any{"wrote": lease.Key(), "date": string(date), "saved": time.Now().UnixMilli()})
		}
		unsure = errors.Is(err, client.ErrUnknown)
	}
}

func obey(ctx context.Context, o order, result map[string]any) {
	switch o.Do {
	case "create":
		together(o.Count/mates, 300, func(i int) { create(o.Homes[i%len(o.Homes)], o.Bundles && rand.IntN(2) == 0) })
	case "write":
		paced(ctx, o.Rate, func() {
			holding.Lock()
			defer holding.Unlock()
			if len(held) > 0 {
				put("write", held[rand.IntN(len(held))], func(error) {})
			}
		})
	case "get":
		paced(ctx, o.Rate, func() { go get(anyRecord()) })
	case "route":
		route(ctx)
	case "audit":
		audit(result)
	case "grants":
		// It says how many records have had how many grants since it was last asked.
		times := map[uint64]int{}
		for n := uint64(1); n <= ledger[0].version.Load(); n++ {
			times[ledger[n].grants.Swap(0)]++
		}
		result["times"] = times
	case "live":
		together(o.Count, o.Count, func(i int) { live(ctx, fmt.Sprintf("%s/e/%x", o.Homes[i%len(o.Homes)], rand.Uint32())) })
	case "book":
		paced(ctx, o.Rate, func() { go book() })
	case "bookings":
		auditBookings(result)
	case "open":
		together(o.Count, 100, func(i int) { open(o.Homes[i%len(o.Homes)]) })
	case "damage":
		damages.Store(o.Rate > 0)
		paced(ctx, o.Rate, func() { go open(o.Homes[rand.IntN(len(o.Homes))]) })
	case "close":
		note("close", session.Close(background))
	}
}

func main() {
	flag.Parse()
	for i := range noise {
		noise[i] = byte(rand.Uint32())
	}
	file := must(os.OpenFile("/dev/shm/witness", os.O_RDWR|os.O_CREATE, 0o600))
	must(0, file.Truncate(int64(unsafe.Sizeof(*ledger))))
	ledger = (*[1 << 20]entry)(unsafe.Pointer(&must(unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(*ledger)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))[0]))
	kestrel = must(client.Dial(strings.Split(*addr, ",")))
	work := map[string]func(context.Context, *client.Lease){"bookings": keep, "accounts": account}[*role]
	controller := client.Controller{Name: *name, Pool: *pool, Capacity: *capacity, Failback: *failback, Notify: notify, Work: work}
	if os.Getenv("OLD") == "" {
		controller.Address = "at-" + *name
	}
	session = must(kestrel.Open(background, controller))
	say(map[string]any{"done": "start"})
	if *role == "records" {
		go watchBeliefs()
	}
	go func() {
		for range time.Tick(500 * time.Millisecond) {
			n := len(snapshot())
			mu.Lock()
			line := map[string]any{"meters": meters, "counts": counts, "held": n, "firsts": firsts}
			meters, counts, firsts = map[string]*meter{}, map[string]int{}, nil
			mu.Unlock()
			say(line)
		}
	}()
	stops := map[string]context.CancelFunc{}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var o order
		must(0, json.Unmarshal(lines.Bytes(), &o))
		if stop := stops[o.Do]; stop != nil {
			stop()
		}
		ctx, stop := context.WithCancel(background)
		stops[o.Do] = stop
		go func() {
			result := map[string]any{"done": o.Do}
			obey(ctx, o, result)
			say(result)
		}()
	}
}

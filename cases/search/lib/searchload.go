//go:build ignore

// searchload plays one client of search, and writes all that it sends and gets as lines of JSON, with the machine's monotonic time.
//
//	searchload report ADDRS NAME HOSTS    reports so many hosts once a second. Some flap, retire and come back.
//	searchload search ADDRS FILE PACE_MS  asks the queries of a file at random.
package main

import (
	"context"
	"encoding/json"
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

var writing sync.Mutex

func now() float64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return float64(t.Nano()/1000) / 1e6
}

func write(l line) {
	writing.Lock()
	defer writing.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(l)
}

func main() {
	c, err := client.Dial(strings.Split(os.Args[2], ","))
	if err != nil {
		panic(err)
	}
	number, _ := strconv.Atoi(os.Args[4])
	if os.Args[1] == "report" {
		report(c, os.Args[3], number)
	}
	var queries []client.Query
	text, _ := os.ReadFile(os.Args[3])
	if err := json.Unmarshal(text, &queries); err != nil {
		panic(err)
	}
	slots := make(chan struct{}, 8)
	for range time.Tick(time.Duration(number) * time.Millisecond) {
		slots <- struct{}{}
		go func() { search(c, queries); <-slots }()
	}
}

func search(c *client.Client, queries []client.Query) {
	i, began, hosts := rand.IntN(len(queries)), now(), [][]any{}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	answer, err := c.Search(ctx, queries[i])
	if err != nil {
		write(line{"kind": "error", "query": i, "began": began, "at": now(), "error": err.Error()})
		return
	}
	for _, h := range answer.Hosts {
		hosts = append(hosts, []any{h.ID, h.Site, h.Age.Seconds(), h.Attrs(), h.Labels()})
	}
	// Read in this order, a pause between the two only makes the check more lenient about ages.
	at := now() - time.Since(answer.At).Seconds()
	write(line{"kind": "answer", "query": i, "began": began, "at": at, "hosts": hosts, "count": answer.Count,
		"incomplete": answer.Incomplete, "missing": answer.Missing, "limited": answer.LimitReached, "via": os.Args[2]})
}

func values() (map[string]float64, map[string]string) {
	attrs, labels := map[string]float64{}, map[string]string{}
	for name, choices := range map[string][]float64{
		"cpu": {0, 10, 24.999, 25, 49.999, 50, 50.001, 75, 100}, "ram_free": {0, 1 << 30, 4 << 30, 4<<30 + 1, 16<<30 - 1, 16 << 30, 64 << 30}, "gpus": {-1, 0, 2},
	} {
		if rand.IntN(8) > 0 {
			attrs[name] = choices[rand.IntN(len(choices))]
		}
	}
	if rand.IntN(4) > 0 {
		labels["tier"] = []string{"core", "edge"}[rand.IntN(2)]
	}
	return attrs, labels
}

func report(c *client.Client, name string, count int) {
	hosts, away := make([]client.HostReport, count), make([]int, count)
	time.Sleep(rand.N(time.Second))
	for range time.Tick(client.ReportInterval) {
		var live []client.HostReport
		var leaving []string
		made := now()
		for i := range hosts {
			h := &hosts[i]
			if h.ID == "" || i%3 == 0 || rand.IntN(20) == 0 {
				h.ID = fmt.Sprint(name, "-", i)
				h.Attrs, h.Labels = values()
			}
			switch h.Attrs["made"] = made; {
			case away[i] > 0:
				away[i]--
			case i%2 == 1 && rand.IntN(30) == 0:
				away[i], leaving = rand.IntN(20), append(leaving, h.ID)
			default:
				live = append(live, *h)
			}
		}
		write(line{"kind": "report", "at": made, "hosts": live, "leaving": leaving})
		ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
		if called := now(); c.Report(ctx, live...) == nil {
			write(line{"kind": "taken", "at": now(), "made": made, "called": called, "name": name})
		}
		if len(leaving) > 0 {
			_ = c.Retire(ctx, leaving...)
		}
		cancel()
	}
}

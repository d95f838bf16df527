//go:build ignore

// site ADDRS PREFIX IDENTITY COUNT runs so many controllers with a client and a record each, and counts their events at each line of input.
// site ADDRS agents IDENTITY... runs an agent's loop with each identity, whose folder is named after its host.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
)

func dial(identity string) *client.Client {
	config, err := client.LoadIdentity(identity)
	if err != nil {
		panic(err)
	}
	c, err := client.Dial(strings.Split(os.Args[1], ","), client.WithTLS(config))
	if err != nil {
		panic(err)
	}
	return c
}

func agent(identity string) {
	c := dial(identity)
	for tick := time.Tick(client.ReportInterval); ; <-tick {
		ctx, cancel := context.WithTimeout(context.Background(), 1500*time.Millisecond)
		_ = c.Report(ctx, client.HostReport{ID: filepath.Base(identity), Attrs: map[string]float64{"cpu": 1}})
		cancel()
	}
}

func main() {
	var mu sync.Mutex
	counts := map[string]int{}
	if os.Args[2] == "agents" {
		for _, identity := range os.Args[3:] {
			go agent(identity)
			time.Sleep(time.Second / time.Duration(len(os.Args)))
		}
	} else {
		count, _ := strconv.Atoi(os.Args[4])
		for i := range count {
			s, err := dial(os.Args[3]).Open(context.Background(), client.Controller{Name: fmt.Sprint("c", i), Notify: func(e client.Event) {
				mu.Lock()
				defer mu.Unlock()
				counts[fmt.Sprint(e.Kind)]++
			}})
			if err == nil {
				_, err = s.TryAcquire(context.Background(), fmt.Sprint(os.Args[2], i))
			}
			if err != nil {
				panic(err)
			}
		}
	}
	out := json.NewEncoder(os.Stdout)
	_ = out.Encode(map[string]any{"event": "ready"})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		mu.Lock()
		_ = out.Encode(map[string]any{"event": "counts", "counts": counts})
		mu.Unlock()
	}
}

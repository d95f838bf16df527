//go:build ignore

// burst ADDRS COUNT opens a session. At each line of input it asks for so many new records at once, and waits its turn for each.
// It builds with every release of the library.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
)

func main() {
	count, _ := strconv.Atoi(os.Args[2])
	c, err := client.Dial(strings.Split(os.Args[1], ","))
	if err != nil {
		panic(err)
	}
	s, err := c.Open(context.Background(), client.Controller{Name: "burst", TTL: 10 * time.Second})
	if err != nil {
		panic(err)
	}
	out, keys := json.NewEncoder(os.Stdout), regexp.MustCompile(`[^ "]+/[^ ":]+`)
	_ = out.Encode(map[string]any{"event": "ready"})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var all sync.WaitGroup
		var mu sync.Mutex
		granted, failed, began := 0, map[string]int{}, time.Now()
		for i := range count {
			all.Go(func() {
				_, err := s.Acquire(context.Background(), fmt.Sprint(lines.Text(), i))
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					granted++
				} else {
					failed[keys.ReplaceAllString(err.Error(), "KEY")]++
				}
			})
		}
		all.Wait()
		_ = out.Encode(map[string]any{"event": "done", "granted": granted, "failed": failed, "seconds": time.Since(began).Seconds()})
	}
}

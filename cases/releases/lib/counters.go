//go:build ignore

// A controller that builds on every release's client. It takes, writes and releases its records until its input ends.
// Arguments: an identity, the nodes' addresses, and the keys. A value names its record and its version.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"example.com/kestrel/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	c := must(client.Dial(strings.Split(os.Args[2], ","), client.WithTLS(must(client.LoadIdentity(os.Args[1])))))
	session := must(c.Open(context.Background(), client.Controller{Name: "counters"}))
	for _, key := range os.Args[3:] {
		go func() {
			for {
				own(session, key)
				time.Sleep(rand.N(200 * time.Millisecond))
			}
		}()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func valueOf(key string, version uint64) string {
	if version == 0 {
		return ""
	}
	return strings.Repeat(fmt.Sprint(key, "=", version, ";"), 1+int(version%50))
}

func own(session *client.Session, key string) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	lease, err := session.Acquire(ctx, key)
	if err != nil {
		return
	}
	value, version := lease.Value()
	event := "granted"
	if string(value) != valueOf(key, version) {
		event = "garbled"
	}
	fmt.Println(event, key, lease.Fence(), version)
	for range 1 + rand.N(20) {
		if version, err = lease.Put(ctx, []byte(valueOf(key, version+1)), client.IfVersion(version)); err != nil {
			break
		}
		fmt.Println("saved", key, lease.Fence(), version)
		time.Sleep(rand.N(400 * time.Millisecond))
	}
	if lease.Release(ctx) == nil {
		fmt.Println("released", key, lease.Fence(), 0)
	}
}

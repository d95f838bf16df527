//go:build ignore

// bundler ADDR NAME is a controller with Work and no Notify. It reads "create HOME/LABEL" and "request HOME/LABEL".
// Work on a bundle's first record waits for the recall, takes 200 ms to finish, and then writes to all that Mates gave it at its start.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/kestrel/client"
)

func say(line map[string]any) { _ = json.NewEncoder(os.Stdout).Encode(line) }

func work(ctx context.Context, lease *client.Lease) {
	if !strings.HasSuffix(lease.Key(), "/0") {
		return
	}
	mates := lease.Mates()
	say(map[string]any{"event": "work", "key": lease.Key(), "mates": len(mates)})
	<-ctx.Done()
	time.Sleep(200 * time.Millisecond)
	for _, mate := range mates {
		if _, err := mate.Put(context.Background(), []byte("last")); err != nil {
			say(map[string]any{"event": "unsaved", "key": mate.Key(), "error": err.Error()})
		}
	}
}

func main() {
	ctx := context.Background()
	kestrel, _ := client.Dial(os.Args[1:2])
	session, err := kestrel.Open(ctx, client.Controller{Name: os.Args[2], Pool: "p", TTL: 5 * time.Second, Work: work})
	if err != nil {
		panic(err)
	}
	say(map[string]any{"event": "ready"})
	for {
		var op, name string
		if _, err := fmt.Scan(&op, &name); err != nil {
			return
		}
		if op == "create" {
			_, err = session.CreateBundle(ctx, name[strings.Index(name, "/")+1:], map[string][]byte{name + "/0": nil, name + "/1": nil, name + "/2": nil})
		} else {
			_, err = session.Request(ctx, name+"/0")
		}
		say(map[string]any{"event": "done", "ok": err == nil})
	}
}

//go:build ignore

// releaser ADDR NAME POOL is a controller whose Work releases its lease once it is told to stop.
// It reads "create HOME/LABEL", "drain" and "close".
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"example.com/kestrel/client"
)

func say(line map[string]any) { _ = json.NewEncoder(os.Stdout).Encode(line) }

func work(ctx context.Context, lease *client.Lease) {
	<-ctx.Done()
	if context.Cause(ctx) == client.ErrRecalled {
		_ = lease.Release(ctx)
	}
}

func main() {
	ctx := context.Background()
	kestrel, _ := client.Dial(os.Args[1:2])
	session, err := kestrel.Open(ctx, client.Controller{Name: os.Args[2], Pool: os.Args[3], Work: work})
	if err != nil {
		panic(err)
	}
	say(map[string]any{"event": "ready"})
	for {
		var op, name string
		if _, err := fmt.Scan(&op); err != nil {
			return
		}
		switch op {
		case "create":
			_, _ = fmt.Scan(&name)
			_, err = session.CreateBundle(ctx, name[strings.Index(name, "/")+1:], map[string][]byte{name + "/0": nil, name + "/1": nil, name + "/2": nil})
		case "drain":
			err = session.Drain(ctx)
		case "close":
			err = session.Close(ctx)
		}
		say(map[string]any{"event": "done", "ok": err == nil})
	}
}

//go:build ignore

// watchers ADDR SLOW QUICK PAUSE runs two watches on one client. The reader of SLOW takes PAUSE over each change, and that of QUICK prints its own.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
)

func main() {
	kestrel, _ := client.Dial(os.Args[1:2])
	pause, _ := time.ParseDuration(os.Args[4])
	go func() {
		for change := range kestrel.Watch(context.Background(), os.Args[2], client.Now) {
			if change.Kind != client.Started {
				time.Sleep(pause)
			}
		}
	}()
	for change, err := range kestrel.Watch(context.Background(), os.Args[3], client.Now) {
		if err != nil {
			change.Kind = "error"
		}
		_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"event": change.Kind, "error": fmt.Sprint(err)})
	}
}

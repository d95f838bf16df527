//go:build ignore

// Heavy reports 10,000 hosts of nearly 1 KiB every second. With a second argument they flap across the edge at 50% CPU.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
)

func main() {
	c, err := client.Dial([]string{os.Args[1]})
	if err != nil {
		panic(err)
	}
	hosts := make([]client.HostReport, 10_000)
	for i := range hosts {
		hosts[i] = client.HostReport{
			ID: fmt.Sprint("heavy-", i), Attrs: map[string]float64{"cpu": float64(i % 100)}, Labels: map[string]string{"note": fmt.Sprintf("%0980d", i)},
		}
	}
	for tick := time.Tick(time.Second); ; <-tick {
		for i := 0; i < len(hosts) && len(os.Args) > 2; i++ {
			hosts[i].Attrs["cpu"] = 99 - hosts[i].Attrs["cpu"]
		}
		_ = c.Report(context.Background(), hosts...)
	}
}

//go:build ignore

// racks ADDR HOSTS reports once a second, on one client: its own machine in one call, and so many hosts in another
// that may last until the next. It prints each error of the latter.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"time"

	"example.com/kestrel/client"
)

func main() {
	c, err := client.Dial([]string{os.Args[1]})
	if err != nil {
		panic(err)
	}
	go func() {
		for range time.Tick(client.ReportInterval) {
			go c.Report(context.Background(), client.HostReport{ID: "collector", Attrs: map[string]float64{"cpu": 5}})
		}
	}()
	count, _ := strconv.Atoi(os.Args[2])
	hosts := make([]client.HostReport, count)
	for i := range hosts {
		hosts[i] = client.HostReport{ID: fmt.Sprint("host-", i), Attrs: map[string]float64{"cpu": 5}, Labels: map[string]string{}}
		for disk := range 26 {
			hosts[i].Labels[fmt.Sprint("disk", disk)] = rand.Text()
		}
	}
	for range time.Tick(client.ReportInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), client.ReportInterval)
		fmt.Println(c.Report(ctx, hosts...))
		cancel()
	}
}

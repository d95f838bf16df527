//go:build ignore

// rack ADDR HOSTS reports so many hosts once a second, in one call that may last until the next. It prints each call's error.
package main

import (
	"context"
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
	count, _ := strconv.Atoi(os.Args[2])
	hosts := make([]client.HostReport, count)
	for i := range hosts {
		hosts[i] = client.HostReport{ID: fmt.Sprint("host-", i), Attrs: map[string]float64{"cpu": 5}}
	}
	for range time.Tick(client.ReportInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), client.ReportInterval)
		fmt.Println(c.Report(ctx, hosts...))
		cancel()
	}
}

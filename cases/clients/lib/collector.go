//go:build ignore

// collector ADDR AGE reports ten hosts in one call each second. Nine have just been measured, and the tenth was AGE ago.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
)

func main() {
	kestrel, _ := client.Dial(os.Args[1:2])
	age, _ := time.ParseDuration(os.Args[2])
	for ; ; time.Sleep(time.Second) {
		hosts := []client.HostReport{{ID: "slow", Attrs: map[string]float64{"cpu": 1}, Measured: time.Now().Add(-age)}}
		for i := range 9 {
			hosts = append(hosts, client.HostReport{ID: fmt.Sprint("fresh", i), Attrs: map[string]float64{"cpu": 1}, Measured: time.Now()})
		}
		if err := kestrel.Report(context.Background(), hosts...); err != nil {
			fmt.Println(err)
		}
	}
}

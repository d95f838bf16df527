//go:build ignore

// passing ADDR... makes the call that each line of its input names: "search", or "report" or "retire" of the host "job".
// It prints each call's error.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"example.com/kestrel/client"
)

func main() {
	c, err := client.Dial(os.Args[1:])
	if err != nil {
		panic(err)
	}
	ctx := context.Background()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println(err) {
		switch lines.Text() {
		case "search":
			_, err = c.Search(ctx, client.Query{})
		case "report":
			err = c.Report(ctx, client.HostReport{ID: "job", Attrs: map[string]float64{"cpu": 5}})
		case "retire":
			err = c.Retire(ctx, "job")
		}
	}
}

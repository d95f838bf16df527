//go:build ignore

// visitor NAME ADDR... reports a host and retires it for each line that it reads, on one client.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"example.com/kestrel/client"
)

func main() {
	c, err := client.Dial(os.Args[2:])
	for in := bufio.NewScanner(os.Stdin); err == nil && in.Scan(); {
		id := os.Args[1] + "-" + in.Text()
		if err = c.Report(context.Background(), client.HostReport{ID: id}); err == nil {
			err = c.Retire(context.Background(), id)
		}
		if err == nil {
			fmt.Println(`{"event": "retired"}`)
		}
	}
	fmt.Fprintln(os.Stderr, err)
}

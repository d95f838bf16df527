//go:build ignore

// retirer ADDR... retires each host that it reads, on one client.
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
	for in := bufio.NewScanner(os.Stdin); err == nil && in.Scan(); {
		if err = c.Retire(context.Background(), in.Text()); err == nil {
			fmt.Println(`{"event": "retired"}`)
		}
	}
	fmt.Fprintln(os.Stderr, err)
}

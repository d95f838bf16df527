// Command kestrel is the server, the client and the test lab of Kestrel.
package main

import (
	"os"
	"slices"

	"example.com/kestrel/internal/cli"
	"example.com/kestrel/internal/process/threads"
)

func init() {
	// These commands run for long, and handle one small message at a time.
	for _, command := range [][]string{{"node"}, {"drill", "worker"}, {"drill", "search-worker"}, {"drill", "load"}} {
		if slices.Equal(os.Args[1:min(len(command)+1, len(os.Args))], command) {
			threads.Relax()
		}
	}
}

func main() {
	os.Exit(cli.Main(os.Args[1:]))
}

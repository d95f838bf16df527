// Command kestrel is the server, the client and the test lab of Kestrel.
package main

import (
	"os"

	"example.com/kestrel/internal/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:]))
}

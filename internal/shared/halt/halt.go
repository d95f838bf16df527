// Package halt ends a process that must not shut down in order.
package halt

import "os"

// LastWords passes on what the log still holds. A process may set it as it starts.
var LastWords = func() {}

// Now exits with a failure, and runs no deferred call.
func Now() {
	LastWords()
	os.Exit(1)
}

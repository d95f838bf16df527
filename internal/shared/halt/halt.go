// Package halt ends a process that must not shut down in order.
package halt

import "os"

// LastWords, if a process sets it as it starts, passes on what its log still holds.
var LastWords = func() {}

// Now exits with a failure, and runs no deferred call.
func Now() {
	LastWords()
	os.Exit(1)
}

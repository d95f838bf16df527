// Package bubble runs tests on a fake clock in the packages that CI checks for races.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test], which under the race detector runs on one thread, so it is not for parallel tests.
// A bubble's timers share one context of that detector, which crashes if two threads fire them at once.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if detectsRaces {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}

// Package route finds groups and calls them.
//
// A Table says which cell stores a home and which sites vote in a group. A Caller sends a request
// to the best replica and repeats it elsewhere until it is answered. A dead site gives no reset,
// so when an answer is late the caller pings every voter, and moves the request once its replica
// stays silent or another names a new leader. If no voter that can help is reachable, the request
// goes through another node of the region.
//
// The caller accounts for every attempt. It reports ErrRefused only if each one was answered with
// a promise that it has no effect, or never left the node. Any other failure of a command is
// ErrUnknown. The package saves nothing, and a wrong table costs time but no right answer.
package route

import (
	"errors"
	"fmt"
)

// Every error of this package wraps one of these.
var (
	// ErrRefused says that the request did not and will not take effect.
	ErrRefused = errors.New("refused")
	// ErrUnknown says that the command may have taken effect, or may yet.
	ErrUnknown = errors.New("outcome unknown")
	// ErrInvalid says that the request is malformed or too large, and has no effect.
	ErrInvalid = errors.New("invalid request")
	// ErrUnknownHome says that no cell stores the home.
	ErrUnknownHome = errors.New("unknown home")
)

// failure is the error for giving up, given whether some attempt may take effect.
func failure(ambiguous bool, format string, args ...any) error {
	kind := ErrRefused
	if ambiguous {
		kind = ErrUnknown
	}
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, args...))
}

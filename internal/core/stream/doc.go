// Package stream is a node's way to the groups: a pure core, driven by package route and by the simulator.
//
// Operations travel in one ordered stream of frames to each cell's leader. The leader takes a frame
// only after the one before it, and each answer says how much may be in flight ([Intake]). What has
// no credit waits at the node, shared fairly among identities and their sessions. A new leader or a
// lost frame sends the unanswered tail again, once and in order. Lateness alone sends only pings,
// whose answers tell a slow stream from a broken one. If the leader cannot be reached, another voter
// or a neighbour passes the stream on.
//
// Grants come the other way, as pushes of a [Subscription] at the nearest replica. Anything else is
// a [Call], which is repeated until some replica answers it.
//
// Every attempt is accounted for. An error is ErrRefused only if each one was answered with a
// promise that it has no effect, or never left the node; otherwise it is ErrUnknown. The package
// saves nothing, and a wrong map costs time but no right answer.
package stream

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
)

// Failure is the error for giving up, given whether some attempt may take effect.
func Failure(ambiguous bool, format string, args ...any) error {
	kind := ErrRefused
	if ambiguous {
		kind = ErrUnknown
	}
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, args...))
}

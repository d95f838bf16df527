// Package route finds groups and calls them. A Table says which cell stores a home and which sites
// vote in a group. A Caller gives the core in package stream its lock, clock and network.
package route

import (
	"errors"

	"example.com/kestrel/internal/core/stream"
)

// Every error of this package wraps one of these.
var (
	ErrRefused = stream.ErrRefused
	ErrUnknown = stream.ErrUnknown
	ErrInvalid = stream.ErrInvalid
	// ErrUnknownHome says that no cell stores the home.
	ErrUnknownHome = errors.New("unknown home")
	// ErrNoRoot says that a node has only its cached maps, which may lack a home or a cell.
	ErrNoRoot = errors.New("the root quorum did not answer")
)

type (
	// Operation is a change to a cell.
	Operation = stream.Operation
	// Request is one question for a group.
	Request = stream.Request
	// Response is a group's answer.
	Response = stream.Response
	// Sighting is what one node can tell another of a group.
	Sighting = stream.Sighting
)

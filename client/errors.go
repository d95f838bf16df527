package client

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Every error of a call matches exactly one of these under [errors.Is]. All but ErrUnknown say that
// the request did not and will not take effect.
var (
	// ErrFenced says that the fence is not the record's current one: the lease is over.
	ErrFenced = errors.New("fenced")
	// ErrHeld says that another session owns the record.
	ErrHeld = errors.New("held")
	// ErrNotFound says that the record does not exist.
	ErrNotFound = errors.New("not found")
	// ErrInvalid says that the request is malformed, past a limit, or names an unknown home.
	ErrInvalid = errors.New("invalid")
	// ErrRefused covers the other reasons, such as overload or a cell without a majority.
	ErrRefused = errors.New("refused")
	// ErrUnknown says that the request may or may not have taken effect.
	ErrUnknown = errors.New("outcome unknown")
)

// These refusals also match [ErrRefused].
var (
	// ErrVersionMismatch says that the record is not at the expected version.
	ErrVersionMismatch = fmt.Errorf("%w: version mismatch", ErrRefused)
	// ErrDenied says that the client's certificate does not allow the request.
	ErrDenied = fmt.Errorf("%w: permission denied", ErrRefused)
	// ErrCompacted says that a watch starts before the oldest change that the cell has kept.
	ErrCompacted = fmt.Errorf("%w: compacted", ErrRefused)
	// ErrClosed says that the client or the session has been closed.
	ErrClosed = fmt.Errorf("%w: closed", ErrRefused)
)

// A lease's context ends with one of these as its [context.Cause].
var (
	// ErrDoubt says that renewals have not been confirmed in time. The lease may yet resume.
	ErrDoubt = errors.New("the lease is in doubt")
	// ErrLost says that the lease has ended against the controller's will.
	ErrLost = errors.New("the lease is lost")
	// ErrRecalled says that the lease is wanted elsewhere. Writes work until the library releases it.
	ErrRecalled = errors.New("the lease is recalled")
	// ErrReleased says that the controller has released, handed off or deleted the record.
	ErrReleased = errors.New("the lease is released")
)

var errClientClosed = failf(ErrClosed, "the client is closed")

func failf(kind error, format string, args ...any) error {
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, args...))
}

// ReadError turns the error of a gRPC call that changes nothing into one of this package's.
func ReadError(err error) error {
	s, ok := status.FromError(err)
	if err == nil || !ok {
		return err
	}
	kind := ErrRefused
	switch s.Code() {
	case codes.InvalidArgument:
		kind = ErrInvalid
	case codes.NotFound:
		kind = ErrNotFound
	case codes.PermissionDenied, codes.Unauthenticated:
		kind = ErrDenied
	case codes.OutOfRange:
		kind = ErrCompacted
	}
	return failf(kind, "%s", s.Message())
}

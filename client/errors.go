package client

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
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
	// ErrExists says that a record that was to be created exists.
	ErrExists = fmt.Errorf("%w: exists", ErrRefused)
	// ErrDenied says that the client's certificate does not allow the request.
	ErrDenied = fmt.Errorf("%w: permission denied", ErrRefused)
	// ErrOverQuota says that a new record, or a larger value, would pass an operator's quota.
	ErrOverQuota = fmt.Errorf("%w: over quota", ErrRefused)
	// ErrAliasTaken says that another record has an alias, or is itself at the alias's key.
	ErrAliasTaken = fmt.Errorf("%w: alias taken", ErrRefused)
	// ErrNoNumber says that a pool of numbers has none that is free.
	ErrNoNumber = fmt.Errorf("%w: no number", ErrRefused)
	// ErrCompacted says that a watch or a feed starts before the oldest change that is kept.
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

var (
	errClientClosed = failf(ErrClosed, "the client is closed")
	// errNowFenced is an unknown outcome under a fence that has since been replaced.
	errNowFenced = fmt.Errorf("%w, and the lease is over", ErrUnknown)
	// errNoSession is a node's refusal to serve a session until it is opened there again.
	errNoSession = fmt.Errorf("%w: no session", ErrRefused)
	// errAskAgain marks the refusal of an acquire that ran into the session's own dealings.
	errAskAgain = errors.New("for now")
)

func failf(kind error, format string, args ...any) error {
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, args...))
}

var failureKinds = map[kestrelv1.Failure_Reason]error{
	kestrelv1.Failure_FENCED:           ErrFenced,
	kestrelv1.Failure_HELD:             ErrHeld,
	kestrelv1.Failure_REFUSED:          ErrRefused,
	kestrelv1.Failure_NOT_FOUND:        ErrNotFound,
	kestrelv1.Failure_INVALID:          ErrInvalid,
	kestrelv1.Failure_VERSION_MISMATCH: ErrVersionMismatch,
	kestrelv1.Failure_DENIED:           ErrDenied,
	kestrelv1.Failure_NO_SESSION:       errNoSession,
	kestrelv1.Failure_COMPACTED:        ErrCompacted,
	kestrelv1.Failure_EXISTS:           ErrExists,
}

func failureError(failure *kestrelv1.Failure) error {
	kind := failureKinds[failure.Reason]
	switch {
	case failure.OverQuota:
		kind = ErrOverQuota
	case failure.AliasTaken:
		kind = ErrAliasTaken
	case failure.NoNumber:
		kind = ErrNoNumber
	case kind != nil:
	case failure.Fenced:
		kind = errNowFenced
	default:
		kind = ErrUnknown
	}
	err := failf(kind, "%s", strings.TrimPrefix(failure.Message, kind.Error()+": "))
	if failure.AskAgain {
		return fmt.Errorf("%w %w", err, errAskAgain)
	}
	if failure.RefusedPrefix != "" {
		return prefixError{err, failure.RefusedPrefix}
	}
	return err
}

// prefixError is a refusal that holds for all new keys with a prefix.
type prefixError struct {
	error
	prefix string
}

func (e prefixError) Unwrap() error { return e.error }

// attempts is the outcome of a call that may ask more than once.
type attempts struct {
	// mayApply says that some attempt has taken effect, or may have.
	mayApply bool
}

// outcome returns what the call says if an attempt's error is its last. Once any attempt may have
// applied, no later refusal speaks for the call.
func (a *attempts) outcome(err error) error {
	if err == nil || errors.Is(err, ErrUnknown) {
		a.mayApply = true
	} else if a.mayApply {
		return failf(ErrUnknown, "an attempt may have applied; then %v", err)
	}
	return err
}

// callError turns the error of a gRPC call into one of this package's. It is of the fallback kind
// unless it shows that the node turned the call down.
func callError(err, fallback error) error {
	s, ok := status.FromError(err)
	if err == nil || !ok {
		return err
	}
	for _, detail := range s.Details() {
		if failure, ok := detail.(*kestrelv1.Failure); ok {
			if failure.Reason == kestrelv1.Failure_UNKNOWN && !errors.Is(fallback, ErrUnknown) {
				return failf(fallback, "%s", failure.Message)
			}
			return failureError(failure)
		}
	}
	kind := fallback
	switch s.Code() {
	case codes.InvalidArgument:
		kind = ErrInvalid
	case codes.NotFound:
		kind = ErrNotFound
	case codes.PermissionDenied, codes.Unauthenticated:
		kind = ErrDenied
	}
	return failf(kind, "%s", s.Message())
}

// ReadError turns the error of a call on [Client.Conn] that changes nothing into one of this package's.
func ReadError(err error) error { return callError(err, ErrRefused) }

// transient reports whether a gRPC call failed because of its node, so that another try may work.
func transient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled || errors.Is(ReadError(err), errNoSession)
}

// Package failure turns what goes wrong in a node, its router or a cell into the errors of the public API. A failure's
// reason tells the caller what it may assume, so whatever is not recognised here has an unknown outcome.
package failure

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// Error is an error as the API reports it. A handler can return it as it is.
type Error struct{ Detail *kestrelv1.Failure }

// New returns a failure with a reason and a formatted message.
func New(reason kestrelv1.Failure_Reason, format string, args ...any) Error {
	return Error{&kestrelv1.Failure{Reason: reason, Message: fmt.Sprintf(format, args...), Fenced: reason == kestrelv1.Failure_FENCED}}
}

// Invalid is the failure of a request that can never succeed.
func Invalid(format string, args ...any) Error {
	return New(kestrelv1.Failure_INVALID, format, args...)
}

func (f Error) Error() string { return f.Detail.Message }

// GRPCStatus gives the failure its status code and details.
func (f Error) GRPCStatus() *status.Status { return f.Detail.Status() }

// Of classifies an error of this package, the router or authorisation. Anything else is unknown.
func Of(err error) Error {
	var known Error
	switch {
	case errors.As(err, &known):
		return known
	case errors.Is(err, route.ErrRefused):
		return New(kestrelv1.Failure_REFUSED, "%s", cause(err, route.ErrRefused))
	case errors.Is(err, route.ErrInvalid), errors.Is(err, route.ErrUnknownHome):
		return Invalid("%s", cause(err, route.ErrInvalid))
	case status.Code(err) == codes.PermissionDenied:
		return New(kestrelv1.Failure_DENIED, "%s", status.Convert(err).Message())
	}
	return New(kestrelv1.Failure_UNKNOWN, "%s", cause(err, route.ErrUnknown))
}

// cause is an error's text without its kind, which the failure's reason says.
func cause(err, kind error) string { return strings.TrimPrefix(err.Error(), kind.Error()+": ") }

// OfInput turns the errors of limits into one failure, or nil.
func OfInput(errs ...error) error {
	if err := errors.Join(errs...); err != nil {
		return Invalid("%v", err)
	}
	return nil
}

// OfCode is the failure that a cell's code stands for, or nil for a success.
func OfCode(code wire.Code, detail, key string) error {
	explain := func(reason kestrelv1.Failure_Reason, text string) Error {
		if detail != "" {
			text = detail
		}
		if strings.Contains(text, strconv.Quote(key)) || code == wire.Code_EXISTS && detail != "" {
			return New(reason, "%s", text)
		}
		return New(reason, "%s: %s", key, text)
	}
	switch code {
	case wire.Code_OK, wire.Code_QUEUED:
		return nil
	case wire.Code_FENCED:
		return explain(kestrelv1.Failure_FENCED, "the fence is not the record's current one")
	case wire.Code_HELD:
		return explain(kestrelv1.Failure_HELD, "the record is held")
	case wire.Code_NOT_FOUND:
		return explain(kestrelv1.Failure_NOT_FOUND, "no such record")
	case wire.Code_EXISTS:
		return explain(kestrelv1.Failure_EXISTS, "the record exists already")
	case wire.Code_VERSION_MISMATCH:
		return explain(kestrelv1.Failure_VERSION_MISMATCH, "the record is not at the expected version")
	case wire.Code_INVALID:
		return explain(kestrelv1.Failure_INVALID, "the request is invalid")
	case wire.Code_COMPACTED:
		return explain(kestrelv1.Failure_COMPACTED, "the changes after that revision are no longer kept")
	case wire.Code_FULL:
		return explain(kestrelv1.Failure_REFUSED, "the queue or the cell is full")
	case wire.Code_OVER_QUOTA:
		refusal := explain(kestrelv1.Failure_REFUSED, "it would pass a quota")
		refusal.Detail.OverQuota = true
		return refusal
	case wire.Code_ALIAS_TAKEN, wire.Code_NO_NUMBER:
		refusal := New(kestrelv1.Failure_REFUSED, "%s", detail)
		refusal.Detail.AliasTaken, refusal.Detail.NoNumber = code == wire.Code_ALIAS_TAKEN, code == wire.Code_NO_NUMBER
		return refusal
	case wire.Code_NO_TARGET:
		return explain(kestrelv1.Failure_REFUSED, "no running controller has that name")
	case wire.Code_CANCELLED, wire.Code_AFTER_REFUSAL:
		return explain(kestrelv1.Failure_REFUSED, "the request was cancelled")
	}
	unknown := New(kestrelv1.Failure_UNKNOWN, "%s: an earlier attempt may have applied (%s)", key, detail)
	unknown.Detail.Fenced = detail == "fenced"
	unknown.Detail.Final = code == wire.Code_UNKNOWN && detail == lease.Unrecorded
	return unknown
}

// OfResult is the failure of an operation, or nil.
func OfResult(result *wire.Result, err error, key string) error {
	if err == nil {
		err = OfCode(result.Code, result.Detail, key)
	}
	if err == nil {
		return nil
	}
	f := Of(err)
	f.Detail.Owner, f.Detail.Versions, f.Detail.AskAgain = result.GetOwner(), result.GetVersions(), result.GetAskAgain()
	f.Detail.RefusedPrefix = strings.Clone(result.GetQuotaKeys())
	if f.Detail.Reason == kestrelv1.Failure_HELD && result.Owner != "" {
		f.Detail.Message = fmt.Sprintf("%s is held by %s", key, result.Owner)
	}
	return f
}

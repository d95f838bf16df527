package gateway

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// answerMargin is how long before its deadline a call is answered, so that a refusal arrives as one.
const answerMargin = 300 * time.Millisecond

// failure is an error as the API reports it. A handler can return it as it is.
type failure struct{ detail *kestrelv1.Failure }

func failf(reason kestrelv1.Failure_Reason, format string, args ...any) failure {
	return failure{&kestrelv1.Failure{Reason: reason, Message: fmt.Sprintf(format, args...), Fenced: reason == kestrelv1.Failure_FENCED}}
}

func invalidf(format string, args ...any) failure {
	return failf(kestrelv1.Failure_INVALID, format, args...)
}

func (f failure) Error() string { return f.detail.Message }

// GRPCStatus gives the failure its status code and details.
func (f failure) GRPCStatus() *status.Status { return f.detail.Status() }

// asFailure classifies an error of this package, the router or authorisation. Anything else is unknown.
func asFailure(err error) failure {
	var known failure
	switch {
	case errors.As(err, &known):
		return known
	case errors.Is(err, route.ErrRefused):
		return failf(kestrelv1.Failure_REFUSED, "%s", cause(err, route.ErrRefused))
	case errors.Is(err, route.ErrInvalid), errors.Is(err, route.ErrUnknownHome):
		return invalidf("%s", cause(err, route.ErrInvalid))
	case status.Code(err) == codes.PermissionDenied:
		return failf(kestrelv1.Failure_DENIED, "%s", status.Convert(err).Message())
	}
	return failf(kestrelv1.Failure_UNKNOWN, "%s", cause(err, route.ErrUnknown))
}

// cause is an error's text without its kind, which the failure's reason says.
func cause(err, kind error) string { return strings.TrimPrefix(err.Error(), kind.Error()+": ") }

// checkInput turns the errors of limits into one failure, or nil.
func checkInput(errs ...error) error {
	if err := errors.Join(errs...); err != nil {
		return invalidf("%v", err)
	}
	return nil
}

// codeError is the failure that a cell's code stands for, or nil for a success.
func codeError(code wire.Code, detail, key string) error {
	explain := func(reason kestrelv1.Failure_Reason, text string) failure {
		if detail != "" {
			text = detail
		}
		if strings.Contains(text, strconv.Quote(key)) || code == wire.Code_EXISTS && detail != "" {
			return failf(reason, "%s", text)
		}
		return failf(reason, "%s: %s", key, text)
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
		refusal.detail.OverQuota = true
		return refusal
	case wire.Code_NO_TARGET:
		return explain(kestrelv1.Failure_REFUSED, "no running controller has that name")
	case wire.Code_CANCELLED, wire.Code_AFTER_REFUSAL:
		return explain(kestrelv1.Failure_REFUSED, "the request was cancelled")
	}
	unknown := failf(kestrelv1.Failure_UNKNOWN, "%s: an earlier attempt may have applied (%s)", key, detail)
	unknown.detail.Fenced = detail == "fenced"
	unknown.detail.Final = code == wire.Code_UNKNOWN && detail == lease.Unrecorded
	return unknown
}

// resultError is the failure of an operation, or nil.
func resultError(result *wire.Result, err error, key string) error {
	if err == nil {
		err = codeError(result.Code, result.Detail, key)
	}
	if err == nil {
		return nil
	}
	f := asFailure(err)
	f.detail.Owner, f.detail.Versions, f.detail.AskAgain = result.GetOwner(), result.GetVersions(), result.GetAskAgain()
	if f.detail.Reason == kestrelv1.Failure_HELD && result.Owner != "" {
		f.detail.Message = fmt.Sprintf("%s is held by %s", key, result.Owner)
	}
	return f
}

// answerBy is when a call that may take up to the timeout must be answered. Zero is the default.
func answerBy(now time.Time, timeout time.Duration) time.Time {
	if timeout <= 0 || timeout > limits.RequestTimeout {
		timeout = limits.RequestTimeout
	}
	return now.Add(timeout)
}

// bound ends a call's context early enough for the answer to arrive in time.
func bound(ctx context.Context) (context.Context, context.CancelFunc) {
	var timeout time.Duration
	if deadline, set := ctx.Deadline(); set {
		left := time.Until(deadline)
		timeout = max(left-min(answerMargin, left/4), 1)
	}
	return context.WithDeadline(ctx, answerBy(time.Now(), timeout))
}

package kestrelv1

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var statusCodes = map[Failure_Reason]codes.Code{
	Failure_UNKNOWN:          codes.Unknown,
	Failure_FENCED:           codes.FailedPrecondition,
	Failure_HELD:             codes.AlreadyExists,
	Failure_REFUSED:          codes.ResourceExhausted,
	Failure_NOT_FOUND:        codes.NotFound,
	Failure_INVALID:          codes.InvalidArgument,
	Failure_VERSION_MISMATCH: codes.Aborted,
	Failure_DENIED:           codes.PermissionDenied,
	Failure_NO_SESSION:       codes.Unauthenticated,
	Failure_COMPACTED:        codes.OutOfRange,
	Failure_EXISTS:           codes.AlreadyExists,
}

// Status is the failure as a call reports it: its reason's code, with the failure as the detail.
func (x *Failure) Status() *status.Status {
	plain := status.New(statusCodes[x.Reason], x.Message)
	if detailed, err := plain.WithDetails(x); err == nil {
		return detailed
	}
	return plain
}

// Status is that of a failure with this reason.
func (x Failure_Reason) Status(message string) *status.Status {
	return (&Failure{Reason: x, Message: message}).Status()
}

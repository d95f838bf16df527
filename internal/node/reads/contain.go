package reads

import (
	"runtime/debug"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
)

var errBug = failure.New(kestrelv1.Failure_REFUSED, "this read met a bug, which the node has logged")

// contain is deferred in each call, and in each goroutine that works for one. A read changes nothing that is saved, so after a panic
// the node can refuse it and go on. For that, locks and claims must be given back by defer.
func (s *Server) contain(err *error) {
	if cause := recover(); cause != nil {
		*err = errBug
		s.panics.Do(func() {
			s.config.Logger.Error("a read met a bug, and was refused", "panic", cause, "stack", string(debug.Stack()))
		})
	}
}

//go:build !linux

package firewall

// Wall is there for the compiler.
type Wall struct{}

// New always fails.
func New(Cut) (*Wall, error) { return nil, ErrUnavailable }

// Raise always fails.
func (*Wall) Raise() error { return ErrUnavailable }

// Lower always fails.
func (*Wall) Lower() error { return ErrUnavailable }

// Close always fails.
func (*Wall) Close() error { return ErrUnavailable }

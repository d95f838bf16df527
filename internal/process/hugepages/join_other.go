//go:build !linux

package hugepages

import "context"

// Keep does nothing on this system.
func Keep(context.Context, int64, func() bool) {}

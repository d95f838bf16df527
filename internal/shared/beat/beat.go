// Package beat is how a controller comes to renew, and to write, at the moments that its node asks for.
package beat

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// A period is stretched by up to stretch, or cut short to no less than shortest.
const (
	stretch  = 3 * time.Millisecond
	shortest = 20 * time.Millisecond
)

// Wait is how long to wait with the next renewal, given the age of the last and the node's wish.
func Wait(age, wished time.Duration) time.Duration {
	if age+wished < shortest {
		wished += limits.RenewalPeriod
	}
	return min(wished, limits.RenewalPeriod+stretch-age)
}

package budget

import "sync/atomic"

// Ledger divides a share by the same rule as a Pool, among holders that can shrink when they are
// told to. It takes no lock.
type Ledger struct {
	size int64
	used atomic.Int64
}

// NewLedger returns a ledger in which nothing is held.
func NewLedger(bytes int64) *Ledger { return &Ledger{size: bytes} }

// Used is what all holders hold together.
func (l *Ledger) Used() int64 { return l.used.Load() }

// LoneShare is the most that a holder may have, while no other holds anything.
func (l *Ledger) LoneShare() int { return int(l.size * greed / (greed + 1)) }

// Overdrawn reports whether that is more than the share.
func (l *Ledger) Overdrawn() bool { return l.Used() > l.size }

// Account is one holder's line in a ledger. One goroutine at a time uses it.
type Account struct {
	*Ledger
	held int64
}

// Use records what the holder has now, and returns the most that it should have.
func (a *Account) Use(bytes int) int {
	if change := int64(bytes) - a.held; change != 0 {
		a.held = int64(bytes)
		a.used.Add(change)
	}
	return int(max(a.size-a.Used()+a.held, 0) * greed / (greed + 1))
}

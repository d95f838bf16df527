package sleep

// Signal wakes one goroutine, and remembers one wake-up that nobody was waiting for.
type Signal chan struct{}

// NewSignal returns one that has no wake-up yet.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks. On a nil signal it does nothing.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

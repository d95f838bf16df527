package replica

import "example.com/kestrel/internal/core/order"

// Load is how much of the node its higher classes of work need, as far as the replica knows.
func (r *Replica) Load() order.Load {
	if r.burstNeedsMachine() || r.ExpiryNear != nil && r.ExpiryNear() {
		return order.FailingOver
	}
	return order.LoadOf(r.Reading)
}

// May reports whether a job of the last class may take a step now. If not, it should ask again at the next tick.
func (r *Replica) May(chore *order.Chore) bool { return chore.May(r.now, r.Load()) }

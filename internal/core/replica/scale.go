package replica

import (
	"time"

	"example.com/kestrel/internal/shared/limits"
)

// Scaled shortens a duration in proportion to the fleet's TTL, so that a dark region's leaders are replaced before its sessions
// expire. With a TTL of 0.8 s, heartbeats go every 94 ms and a leader is suspected after 518 ms. Supports are withdrawn after 640.
func (r *Replica) Scaled(usual time.Duration) time.Duration {
	if r.shortTTL == 0 {
		return usual
	}
	return usual * (r.shortTTL / time.Millisecond) / (limits.DefaultTTL / time.Millisecond)
}

// followTTL takes up a change of the setting. Replicas need not do so together: the quickest still hears the slowest.
func (r *Replica) followTTL() {
	r.shortTTL = 0
	if r.TTL == nil {
		return
	}
	if ttl := r.TTL(); ttl < limits.DefaultTTL {
		r.shortTTL = ttl
	}
}

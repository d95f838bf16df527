// Package patience lets a judge of silence learn from false alarms.
//
// Silence looks the same whether its cause is a death or a want of processor time, and every remedy
// for a death is more work for a machine that is only slow. But the two end differently. So a silence
// that ends by itself makes the judge wait longer the next time, and a fleet that is short of time
// stops making work for itself. A calm fleet has no false alarms, and waits no longer.
package patience

import "time"

// fadeShare is how many units of time take one off the patience.
const fadeShare = 2

// Patience is how much longer than usual to wait. The zero value is none.
type Patience struct{ extra time.Duration }

// Extra is how much longer to wait now.
func (p *Patience) Extra() time.Duration { return p.extra }

// Raise makes the patience at least so long.
func (p *Patience) Raise(to time.Duration) { p.extra = max(p.extra, to) }

// Add makes the patience longer, up to a limit.
func (p *Patience) Add(more, most time.Duration) { p.Raise(min(p.extra+more, most)) }

// Pass lets the patience fade.
func (p *Patience) Pass(elapsed time.Duration) { p.extra = max(p.extra-max(elapsed, 0)/fadeShare, 0) }

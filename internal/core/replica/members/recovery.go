package members

import "example.com/kestrel/internal/wire"

// Disk is what a site has said of itself. Its replica is zero if it has not answered.
type Disk struct {
	Replica  uint64
	HasState bool
	Trust    wire.Trust
	// Late says that it is bound by a pledge that the candidate had not heard of.
	Late bool
}

// Enough reports whether the sites that answered can hold a recovery election, and whether all did.
func (m Set) Enough(of func(site string) Disk) (enough, all bool) {
	all = true
	for _, half := range m.Halves() {
		var answered, withState, timely, current, founders int
		for _, seat := range half {
			d := of(m.Site(seat))
			if d.Replica == 0 {
				continue
			}
			answered++
			if d.HasState {
				withState++
			}
			if d.Late {
				continue
			}
			timely++
			if d.Trust == wire.Trust_VOUCHED || d.Trust == wire.Trust_PROVEN && (d.Replica == seat || d.Replica == m.Twins.other(seat)) {
				current++
			} else if d.Trust == wire.Trust_FOUNDER {
				founders++
			}
		}
		// Half of the voters, rounded up, meet every majority.
		switch n := len(half); {
		case answered == n && 2*withState >= n:
		case timely > n/2 && 2*current >= n:
		case n == 6 && timely >= n-1 && withState >= n-1:
			// An entry is on four of six. One is absent and at most two have gone back, so one that has it takes part.
		case n >= 4 && founders >= n-1:
		default:
			return false, false
		}
		all = all && answered == len(half)
	}
	return true, all
}

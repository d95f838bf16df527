package balance

import (
	"math"

	"example.com/kestrel/internal/wire"
)

// A member within this part of its share, or within one record, counts as even.
const tolerance = 0.01

// Aim is the rule by which a plan moves a lot.
type Aim uint8

const (
	// ToShares moves a lot only if that takes neither member past its share. So nobody both gives and takes.
	ToShares Aim = iota
	// Closer makes any move that lowers the sum of held² / capacity. That settles what rounding, bundles and prefixes have left.
	//
	// Say that a has 900 records and b and c none, and that c may hold none of a's keys. ToShares leaves 600, 300 and 0, and Closer 450, 450 and 0.
	Closer
)

// Plan is one step of a rebalance. It changes its members' counts as it places lots.
type Plan struct {
	Aim Aim
	// Members are those that take part. Each has a capacity.
	Members []*Member
	// last took the previous lot. Giving it a run of them saves a search for each.
	last *Member
}

// NewPlan gives each member its share of what its group holds.
func NewPlan(aim Aim, members []*Member, groupOf func(*Member) string) *Plan {
	groups, held, capacity := map[string][]*Member{}, map[string]int{}, map[string]int{}
	for _, m := range members {
		name := groupOf(m)
		groups[name] = append(groups[name], m)
		held[name] += m.Held
		capacity[name] += m.Capacity
	}
	for _, m := range members {
		name := groupOf(m)
		m.group, m.Share = groups[name], float64(held[name])*float64(m.Capacity)/float64(capacity[name])
	}
	return &Plan{Aim: aim, Members: members}
}

func (m *Member) surplus() float64 { return float64(m.Held) - m.Share }

// load is the part of its capacity that the member would fill with so many more records.
func (m *Member) load(more float64) float64 { return (float64(m.Held) + more) / float64(m.Capacity) }

// Even reports whether every member is near its share.
func (p *Plan) Even() bool {
	for _, m := range p.Members {
		if math.Abs(m.surplus()) >= max(1, tolerance*m.Share) {
			return false
		}
	}
	return true
}

// Excess is how many records the members hold beyond their shares.
func (p *Plan) Excess() (records int) {
	for _, m := range p.Members {
		records += max(int(math.Round(m.surplus())), 0)
	}
	return records
}

// Gives is about how many records a member should give up.
func (p *Plan) Gives(from *Member) (records int) {
	for _, to := range from.group {
		switch {
		case !p.helps(from, to, 1):
		case p.Aim == ToShares:
			return max(int(math.Round(from.surplus())), 1)
		default:
			records = max(records, 1, int((from.load(0)-to.load(0))*float64(min(from.Capacity, to.Capacity))/2))
		}
	}
	return records
}

func (p *Plan) helps(from, to *Member, records int) bool {
	size := float64(records)
	if from.load(-size/2) <= to.load(size/2) {
		return false
	}
	return p.Aim == Closer || from.surplus() >= size-0.5 && -to.surplus() >= size-0.5
}

// Choose finds the next owner for a lot in a cell. Without one, later says that there will be one once earlier moves have ended.
// Members that are attached to the cell come first, since each further attachment costs renewals.
func (p *Plan) Choose(from *Member, cell int, lot *wire.PoolAnswer_Lot) (best *Member, later bool) {
	suits := func(to *Member) bool {
		inRealm := lot.Realm == "" || lot.Realm == to.Realm
		return inRealm && p.helps(from, to, len(lot.Keys)) && (!lot.Inherited || to.Spare() >= len(lot.Keys)) && to.mayHold(lot.Keys)
	}
	ready := func(to *Member) bool { return from.Room > 0 && to.Room > 0 }
	if to := p.last; p.Aim == ToShares && to != nil && to.group[0] == from.group[0] && ready(to) && suits(to) {
		return to, false
	}
	for _, to := range from.group {
		switch {
		case !suits(to):
		case !ready(to):
			later = true
		case best == nil || p.prefers(to, best, cell):
			best = to
		}
	}
	return best, later && best == nil
}

func (p *Plan) prefers(a, b *Member, cell int) bool {
	if attached := a.In[cell] != nil; p.Aim == ToShares && attached != (b.In[cell] != nil) {
		return attached
	}
	return a.load(0) < b.load(0)
}

// Move counts a lot as its next owner's.
func (p *Plan) Move(from, to *Member, lot *wire.PoolAnswer_Lot) {
	size := len(lot.Keys)
	from.Held, to.Held = from.Held-size, to.Held+size
	from.Room, to.Room = from.Room-size, to.Room-size
	if lot.Inherited {
		from.Inherited, to.Inherited = from.Inherited-size, to.Inherited+size
	}
	p.last = to
}

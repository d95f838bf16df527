package lease

import (
	"maps"
	"slices"
)

// A deal gives each lot to the least filled heir, the largest first. Where room is short that can strand one: heirs with room
// for 6 each would get bundles of 3 and 2 each, and a third of 2 would fit neither. So such a deal first looks for a packing
// that holds them all, here 3+3 and 2+2+2.

// packingSteps bounds that search, which may be exponential. If it finds nothing, the deal goes on as usual.
const packingSteps = 1 << 15

// pack chooses the heirs of a deal's bundles beforehand, if their order could strand one. Single records fit whatever room is left.
func (d *dealer) pack(records []*record, lotOf func(*record) (lot []*record, keeper *session)) {
	d.packed = nil
	if !d.has(packedLots) {
		return
	}
	pool, bySize, kept := d.heirs[0].Controller.Pool, map[int][][]*record{}, map[*session]int{}
	var all []*record
	for _, r := range records {
		if r.bundle == "" || r.pool != pool {
			continue
		}
		if lot, keeper := lotOf(r); keeper != nil {
			kept[keeper] += len(lot)
		} else if len(lot) > 1 {
			bySize[len(lot)] = append(bySize[len(lot)], lot)
			all = append(all, lot...)
		}
	}
	if len(bySize) <= 1 {
		return
	}
	p := packing{sizes: slices.Sorted(maps.Keys(bySize)), steps: packingSteps}
	slices.Reverse(p.sizes)
	for _, size := range p.sizes {
		p.left = append(p.left, len(bySize[size]))
	}
	// An heir whose prefixes cover only some of the lots is left out.
	heirs := slices.DeleteFunc(slices.Clone(d.heirs), func(h heir) bool { return !d.mayHold(h.session, all...) })
	for _, h := range heirs {
		p.rooms = append(p.rooms, max(h.room()-kept[h.session], 0))
	}
	if p.roomy() || !p.solve() {
		return
	}
	d.packed = map[*record]*session{}
	for _, taken := range p.shares {
		size := p.sizes[taken.kind]
		for _, lot := range bySize[size][:taken.lots] {
			d.packed[lot[0]] = heirs[taken.heir].session
		}
		bySize[size] = bySize[size][taken.lots:]
	}
}

// packing is a search that fills one heir after another.
type packing struct {
	// sizes has each kind of lot, the largest first, and left how many of it have no heir yet.
	sizes, left []int
	rooms       []int
	steps       int
	// shares is the solution.
	shares []packedShare
}

type packedShare struct{ heir, kind, lots int }

// roomy reports whether every lot finds room, whichever heirs those before it have gone to.
func (p *packing) roomy() bool {
	records := 0
	for kind, size := range p.sizes {
		records += size * p.left[kind]
		// So many records can leave every heir with too little room for this size.
		filling := 0
		for _, room := range p.rooms {
			filling += max(room-size+1, 0)
		}
		if records-size >= filling {
			return false
		}
	}
	return true
}

func (p *packing) solve() bool {
	spare := 0
	for _, room := range p.rooms {
		spare += room
	}
	for kind, size := range p.sizes {
		spare -= size * p.left[kind]
	}
	return p.fillFrom(0, spare)
}

// fillFrom fills an heir and those after it, of whose room only so much may stay unused.
func (p *packing) fillFrom(heir, spare int) bool {
	return spare >= 0 && (heir == len(p.rooms) || p.fill(heir, 0, p.rooms[heir], spare))
}

// fill is fillFrom for an heir that has some room left for the lots of a kind and smaller ones.
func (p *packing) fill(heir, kind, room, spare int) bool {
	if kind == len(p.sizes) {
		return p.fillFrom(heir+1, spare-room)
	}
	for lots := min(p.left[kind], room/p.sizes[kind]); lots >= 0 && p.steps > 0; lots-- {
		p.steps--
		p.left[kind] -= lots
		if p.fill(heir, kind+1, room-lots*p.sizes[kind], spare) {
			p.shares = append(p.shares, packedShare{heir, kind, lots})
			return true
		}
		p.left[kind] += lots
	}
	return false
}

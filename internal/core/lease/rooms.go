package lease

import "slices"

// A plan sets room aside for at most this many orphans of a pool. More than that are waiting for an
// heir that the pool does not have.
const maxOrphansPlanned = 2 * DealRecords

// rooms is the room in one pool, and the lots that are on their way to it.
//
// A deal chooses each lot's heir only once the lot has been released, and in any order. A lot is sure
// of one if the other lots are too few to leave every heir that may hold it with less room than it needs.
type rooms struct {
	heirs []*session
	// left is each heir's room, less what has been bequeathed to it.
	left  []int
	kinds []*lotKind
}

// lotKind is lots of one size that the same heirs may hold.
type lotKind struct {
	size, records int
	heirs         []bool
	// recalled says that some of the lots were taken from an owner.
	recalled bool
}

// kindOf is nil for a lot that fits no heir.
func (p *plan) kindOf(in *rooms, lot []*record) *lotKind {
	heirs := make([]bool, len(in.heirs))
	for i, heir := range in.heirs {
		heirs[i] = in.left[i] >= len(lot) && p.mayHold(heir, lot...)
	}
	if !slices.Contains(heirs, true) {
		return nil
	}
	i := slices.IndexFunc(in.kinds, func(k *lotKind) bool { return k.size == len(lot) && slices.Equal(k.heirs, heirs) })
	if i < 0 {
		i, in.kinds = len(in.kinds), append(in.kinds, &lotKind{size: len(lot), heirs: heirs})
	}
	return in.kinds[i]
}

func (k *lotKind) competes(other *lotKind) bool {
	for i, may := range k.heirs {
		if may && other.heirs[i] {
			return true
		}
	}
	return false
}

// sure reports whether every lot of a kind will find an heir.
func (in *rooms) sure(k *lotKind) bool {
	slack := k.size
	for i, may := range k.heirs {
		if may {
			slack += max(in.left[i]-k.size+1, 0)
		}
	}
	for _, other := range in.kinds {
		if k.competes(other) {
			slack -= other.records
		}
	}
	return slack > 0
}

// reserve sets room aside for a lot in a pool, unless that or another recalled lot might then find no heir.
func (p *plan) reserve(pool string, lot []*record) bool {
	in := p.roomsIn(pool)
	k := p.kindOf(in, lot)
	if k == nil {
		return false
	}
	k.records += k.size
	if !in.sure(k) || slices.ContainsFunc(in.kinds, func(other *lotKind) bool { return other.recalled && k.competes(other) && !in.sure(other) }) {
		k.records -= k.size
		return false
	}
	k.recalled = true
	return true
}

// reserveWith sets room aside for a lot with one heir, unless other lots may need it.
func (p *plan) reserveWith(pool string, heir *session, lot []*record) bool {
	in := p.roomsIn(pool)
	i := slices.Index(in.heirs, heir)
	if i < 0 || in.left[i] < len(lot) {
		return false
	}
	in.left[i] -= len(lot)
	if slices.ContainsFunc(in.kinds, func(k *lotKind) bool { return k.records > 0 && k.heirs[i] && !in.sure(k) }) {
		in.left[i] += len(lot)
		return false
	}
	return true
}

// roomsIn is the room in a pool, with the orphans and open recalls that will fill it.
func (p *plan) roomsIn(pool string) *rooms {
	if in := p.rooms[pool]; in != nil {
		return in
	}
	in := &rooms{}
	p.rooms[pool] = in
	for _, c := range p.attached {
		if c.Controller.Pool == pool && c.room() > 0 && p.ready(c.id) {
			in.heirs, in.left = append(in.heirs, c), append(in.left, c.room())
		}
	}
	if len(in.heirs) == 0 || p.pools[pool] == nil {
		return in
	}
	counted := map[lotName]bool{}
	expect := func(lot []*record, recalled bool) {
		if k := p.kindOf(in, lot); k != nil {
			k.records, k.recalled = k.records+k.size, k.recalled || recalled
		}
	}
	left := maxOrphansPlanned
	p.pools[pool].orphans.Ascend(func(r *record) bool {
		if name := r.lotName(); !counted[name] {
			counted[name] = true
			expect(r.unownedLot(), false)
		}
		left--
		return left > 0
	})
	for _, c := range p.attached {
		left := c.recalled
		// A recall moves a record to the end of its owner's stream.
		c.records.Descend(func(r *record) bool {
			if r.recalled {
				left--
			}
			if name := r.lotName(); r.recalled && r.pool == pool && (r.next.to == 0 || r.next.inherits) && !counted[name] {
				counted[name] = true
				lot, heir := p.leavingLot(r), p.sessions[r.next.to]
				switch i := slices.Index(in.heirs, heir); {
				case p.goesToWaiters(lot) && !p.heirComesFirst(lot):
				case heir == nil:
					expect(lot, true)
				case i >= 0:
					in.left[i] -= len(lot)
				}
			}
			return left > 0
		})
	}
	return in
}

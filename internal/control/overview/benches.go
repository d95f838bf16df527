package overview

import (
	"cmp"
	"math/big"
	"slices"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// lots is records or bundles that are alike, and the regions whose standbys their cell can use.
type lots struct {
	*wire.Stats_Lots
	pool string
	near map[string]bool
	// foreign holds the regions outside the cell's realm.
	foreign map[string]bool
}

// standbys is the controllers of one pool and region whose certificates are alike.
type standbys struct {
	region   string
	prefixes []string
	// rooms is what each can take.
	rooms []int
}

func (s *standbys) mayHold(keys []string) bool {
	return len(s.prefixes) == 0 || !slices.ContainsFunc(keys, func(key string) bool {
		return !slices.ContainsFunc(s.prefixes, func(prefix string) bool { return limits.Covers(prefix, key) })
	})
}

// benches holds the standbys of each pool.
type benches map[string][]*standbys

func (b benches) seat(pool, region string, prefixes []string, room uint32) {
	i := slices.IndexFunc(b[pool], func(s *standbys) bool { return s.region == region && slices.Equal(s.prefixes, prefixes) })
	if i < 0 {
		i, b[pool] = len(b[pool]), append(b[pool], &standbys{region: region, prefixes: prefixes})
	}
	b[pool][i].rooms = append(b[pool][i].rooms, int(room))
}

// try gives lots out on paper, the largest first, as if one region were lost, or with "" none.
func (b benches) try(all []lots, lost string) shortfalls {
	found, left := shortfalls{}, map[*standbys][]int{}
	for _, l := range slices.SortedStableFunc(slices.Values(all), func(a, b lots) int { return cmp.Compare(b.Size, a.Size) }) {
		size, count, why := int(l.Size), int(l.Count), noStandby
		for _, s := range b[l.pool] {
			if left[s] == nil {
				left[s] = slices.Clone(s.rooms)
			}
			switch {
			case count == 0 || s.region == lost:
			case l.foreign[s.region]:
				why = max(why, outsideRealm)
			case !s.mayHold(l.Keys):
				why = max(why, noCertificate)
			case !l.near[s.region] && slices.Max(left[s]) >= size:
				why = max(why, tooFar)
			default:
				for i, room := range left[s] {
					taken := min(count, room/size)
					count, left[s][i] = count-taken, room-taken*size
				}
				if why = max(why, noCapacity); slices.Max(left[s]) > 0 {
					why = max(why, bundleTooLarge)
				}
			}
		}
		if count > 0 {
			found.add(l.pool, why, l.Keys[0], count*size)
		}
		if count < int(l.Count) {
			found.add(l.pool, noObstacle, l.Keys[0], (int(l.Count)-count)*size)
		}
	}
	return found
}

// rivals is lots of one pool and size that the same standbys may hold.
type rivals struct {
	pool          string
	size, records int
	// heirs has a bit for each of the pool's groups of standbys.
	heirs *big.Int
}

// sure reports whether every lot finds an heir in whatever order, and to whichever heirs, the others go. Cells
// do not confer, so a way that exists on paper may not be the one that they take.
func (b benches) sure(all []lots, lost string) bool {
	kinds := b.rivalsAmong(all, lost)
	shared := new(big.Int)
	for _, kind := range kinds {
		others, step := -kind.size, 0
		for _, other := range kinds {
			if other.pool == kind.pool && shared.And(kind.heirs, other.heirs).Sign() != 0 {
				others, step = others+other.records, greatestDivisor(step, other.size)
			}
		}
		// To shut a lot out, the others must leave every heir with less room than it needs. They use room in steps.
		needed := 0
		for i, s := range b[kind.pool] {
			for _, room := range s.rooms {
				if kind.heirs.Bit(i) == 1 && room >= kind.size {
					needed += ((room-kind.size)/step + 1) * step
				}
			}
		}
		if needed == 0 || others >= needed {
			return false
		}
	}
	return true
}

func (b benches) rivalsAmong(all []lots, lost string) map[rivalsName]*rivals {
	kinds := map[rivalsName]*rivals{}
	for _, l := range all {
		heirs := new(big.Int)
		for i, s := range b[l.pool] {
			if s.region != lost && l.near[s.region] && !l.foreign[s.region] && s.mayHold(l.Keys) && slices.Max(s.rooms) >= int(l.Size) {
				heirs.SetBit(heirs, i, 1)
			}
		}
		name := rivalsName{l.pool, string(heirs.Bytes()), l.Size}
		if kinds[name] == nil {
			kinds[name] = &rivals{pool: l.pool, size: int(l.Size), heirs: heirs}
		}
		kinds[name].records += int(l.Size * l.Count)
	}
	return kinds
}

type rivalsName struct {
	pool, heirs string
	size        uint32
}

func greatestDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

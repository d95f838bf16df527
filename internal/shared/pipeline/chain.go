package pipeline

import "slices"

// Chain is one lease's unfinished writes, in order. Its zero value is ready for use.
type Chain[T any] struct {
	sequence uint64
	writes   []*Operation[T]
}

// Len is how many writes are unfinished.
func (c *Chain[T]) Len() int { return len(c.writes) }

// Next is the sequence that the next write will have.
func (c *Chain[T]) Next() uint64 { return c.sequence + 1 }

// FinishedBefore reports whether every write with a lower sequence has finished.
func (c *Chain[T]) FinishedBefore(sequence uint64) bool {
	return len(c.writes) == 0 || c.sequenceOf(c.writes[0]) >= sequence
}

func (c *Chain[T]) sequenceOf(o *Operation[T]) uint64 {
	return o.Places[slices.IndexFunc(o.Places, func(p Place[T]) bool { return p.Chain == c })].Sequence
}

// Place is a write's place in one lease's chain.
type Place[T any] struct {
	Chain    *Chain[T]
	Sequence uint64
}

func (p *Place[T]) join(o *Operation[T]) {
	p.Chain.sequence++
	p.Sequence, p.Chain.writes = p.Chain.sequence, append(p.Chain.writes, o)
}

// index finds a write in the chain, which may be long.
func (p Place[T]) index(o *Operation[T]) int {
	i, _ := slices.BinarySearchFunc(p.Chain.writes, o, byOrder)
	return i
}

// After is the sequence of the unfinished write that must apply before this one, or zero.
func (p Place[T]) After(o *Operation[T]) uint64 {
	i := p.index(o)
	if i == 0 {
		return 0
	}
	return p.Chain.sequenceOf(p.Chain.writes[i-1])
}

// leave takes a write out of the chain, and returns the one after it, if any.
func (p Place[T]) leave(o *Operation[T]) *Operation[T] {
	c, i := p.Chain, p.index(o)
	if i == 0 && len(c.writes) > 1 {
		c.writes[0], c.writes = nil, c.writes[1:]
	} else {
		c.writes = slices.Delete(c.writes, i, i+1)
	}
	if i == len(c.writes) {
		return nil
	}
	return c.writes[i]
}

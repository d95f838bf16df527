package lease

// An heir takes a record up by writing it. It need not, so a node also says when it has delivered grants for which others are
// held back. Any first writes that it had by then are ahead of that word in the log.

// An heir that has its grants lets them lie if it has written fewer than one for so many that it has not.
const lyingShare = 8

// uptake is what a replica has seen of an heir since a burst began.
type uptake struct {
	written int
	// before is how many unwritten records it had then.
	before    int
	delivered bool
}

// unwritten reports whether a record's owner has inherited it in a failover, and has yet to write it.
func (r *record) unwritten() bool { return r.inherited && r.sequence == 0 && !r.balanced }

// noteFirstWrite comes before a record stops being unwritten.
func (s *State) noteFirstWrite(r *record) {
	r.owner.unwritten--
	r.owner.uptake.written++
	s.inheritances++
}

// Unwritten counts the records that attached sessions have inherited and not written.
func (s *State) Unwritten() (records int) {
	for _, c := range s.attached {
		records += c.unwritten
	}
	return records
}

// Outstanding counts the records that are undealt or unwritten.
func (s *State) Outstanding() int {
	unsettled, orphans := s.Backlog()
	return unsettled + orphans + s.Unwritten()
}

// InheritanceBytes implements replica.Bequeathing.
func (s *State) InheritanceBytes() int { return s.Outstanding() * s.MeanValueBytes() }

// holdsBack reports whether a deal may be waiting for heirs to take up what they have got.
func (s *State) holdsBack() bool {
	unsettled, orphans := s.Backlog()
	return s.has(pacedDeals) && unsettled+orphans > 0
}

// Uptake is what heirs have done with a burst.
type Uptake struct {
	// Written counts their first writes, and WrittenAt each site's.
	Written   int
	WrittenAt map[string]int
	// Earlier counts the unwritten records that they had before it, and Lying those of the burst that they are not going to write.
	Earlier, Lying int
	// UnwrittenAt has the unwritten records of the burst by site.
	UnwrittenAt map[string]int
}

// BeginUptake starts the counts anew.
func (s *State) BeginUptake() {
	for _, c := range s.attached {
		c.uptake = uptake{before: c.unwritten}
	}
}

// Uptake sums up the attached sessions.
func (s *State) Uptake() Uptake {
	sum := Uptake{WrittenAt: map[string]int{}, UnwrittenAt: map[string]int{}}
	for _, c := range s.attached {
		u := c.uptake
		if u.written > 0 {
			sum.Written += u.written
			sum.WrittenAt[c.Controller.Site] += u.written
		}
		sum.Earlier += min(u.before, c.unwritten)
		fresh := c.unwritten - u.before
		if fresh > 0 {
			sum.UnwrittenAt[c.Controller.Site] += fresh
		}
		if u.delivered && u.written*lyingShare < fresh {
			sum.Lying += fresh
		}
	}
	return sum
}

package relays

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
)

// rememberedRenewals covers the longest TTL; an answer to an older one cannot be timely.
const rememberedRenewals = uint64(limits.MaximumTTL/period) + 1

// renewed is what a site knows of one of its sessions.
type renewed struct {
	ttl      time.Duration
	sequence uint64
	due      bool
	way      Way
	came     [rememberedRenewals]arrival
	// cells is in the order of their IDs.
	cells []*followed
}

type arrival struct {
	sequence uint64
	at       time.Duration
}

// followed is a cell with which a session is renewed.
type followed struct {
	cell  group.ID
	holds bool
	// spared says that the session's own way does not hold for this cell.
	spared bool
	// answered is the newest renewal that a majority has answered, and answeredAt when it last did so
	// in good time. askedAt is the time of the first renewal since then, or Never.
	answered            uint64
	answeredAt, askedAt time.Duration
	// heardAt is when a majority last answered a newer renewal, however late.
	heardAt time.Duration
	// directAt is when it was last renewed directly.
	directAt time.Duration
	// direct adds up the answers that bypass the relays.
	direct tally
	// told, sequence and goneAt are the latest that has been passed on.
	told             standing
	sequence, goneAt uint64
}

func (f *followed) waited(now time.Duration) time.Duration { return now - min(f.askedAt, now) }

func (s *renewed) newest() arrival { return s.came[s.sequence%rememberedRenewals] }

// spareAllBut limits the session's way to some cells, unless none is named.
func (s *renewed) spareAllBut(cells []group.ID) {
	for _, f := range s.cells {
		f.spared = len(cells) > 0
	}
	for _, cell := range cells {
		if f := s.followed(uint64(cell)); f != nil {
			f.spared = false
		}
	}
}

func (s *renewed) wayTo(f *followed) Way {
	if f.spared {
		return WayWell
	}
	return s.way
}

func (s *renewed) find(cell group.ID) (int, bool) {
	return slices.BinarySearchFunc(s.cells, cell, func(f *followed, cell group.ID) int { return cmp.Compare(f.cell, cell) })
}

// followed is nil if the session is, or does not follow the cell.
func (s *renewed) followed(cell uint64) *followed {
	if s != nil {
		if i, found := s.find(group.ID(cell)); found {
			return s.cells[i]
		}
	}
	return nil
}

// block returns the session's cells in a block, and the hash of its standings there.
func (s *renewed) block(block uint64) ([]*followed, uint64) {
	first, _ := s.find(group.ID(block * blockCells))
	var known standings
	end := first
	for ; end < len(s.cells) && uint64(s.cells[end].cell)/blockCells == block; end++ {
		known.add(s.cells[end].cell, s.cells[end].told)
	}
	return s.cells[first:end], known.hash()
}

// proof says whether a renewal with a cell is unproven, and whether that is for lateness alone. While the
// relay answers that its cells are starved, their silence is.
func (s *renewed) proof(now time.Duration, f *followed, way Way, starved bool) (unproven, slow bool) {
	// What a long TTL already allows for comes off the wait, so the two fit in the bound on a failover.
	patience := max(min(unprovenAfter, mostSilence-s.ttl), directAfter)
	untimely := f.waited(now) > patience || now-f.answeredAt > s.ttl+patience
	if way = max(way.For(s.ttl), s.wayTo(f)); way == WayCut || untimely && now-f.heardAt > unprovenAfter && !starved {
		return true, false
	}
	slow = untimely || way == WaySlow
	return slow, slow
}

// directRenewal is a renewal that should go to a cell's voters directly as well.
type directRenewal struct {
	*followed
	row row
}

// renewals appends what goes to the relays, and what should go to voters directly if they bring no answer.
func (s *renewed) renewals(now time.Duration, id uint64, ways map[group.ID]Way, starved bool, renewals []*wire.Renewal, direct []directRenewal) ([]*wire.Renewal, []directRenewal) {
	for rest := s.cells; len(rest) > 0; {
		block := uint64(rest[0].cell) / blockCells
		cells, known := s.block(block)
		renewal := &wire.Renewal{Session: id, Sequence: s.sequence, Block: block, Known: known}
		for _, f := range cells {
			f.askedAt = min(f.askedAt, now)
			waited := f.waited(now)
			unproven, slow := s.proof(now, f, ways[f.cell], starved)
			if renewal.Cells |= bitOf(f.cell); unproven {
				renewal.Unproven |= bitOf(f.cell)
			}
			if slow {
				renewal.Slow |= bitOf(f.cell)
			}
			// A new cell's first answer may take handshakes, and more ways to it would only take more of them.
			expected := f.answeredAt != longAgo || waited > firstAnswerTime
			// Answers that do come, only late, have met a queue, and more datagrams would lengthen it.
			silent := waited > directAfter && now-f.heardAt > directAfter
			if expected && f.holds && s.due && silent && now-f.directAt >= min(waited-directAfter, mostDirectPause) {
				direct = append(direct, directRenewal{f, row{session: id, sequence: s.sequence, weak: unproven, slow: slow}})
			}
		}
		renewals, rest = append(renewals, renewal), rest[len(cells):]
	}
	return renewals, direct
}

// expand appends those of a brief's confirmations that are news. If the standings have changed
// since the renewal that the brief answers, it counts as lost.
func (s *renewed) expand(confirmations []*wire.Confirmation, brief *wire.Brief) []*wire.Confirmation {
	cells, known := s.block(brief.Block)
	if known != brief.Known || len(brief.Cells) != len(brief.Sequences) {
		return confirmations
	}
	for _, f := range cells {
		for i, sequence := range brief.Sequences {
			if brief.Cells[i]&bitOf(f.cell) != 0 && sequence > f.sequence {
				confirmations = append(confirmations, &wire.Confirmation{
					Session: brief.Session, Cell: uint64(f.cell), Sequence: sequence,
					Attachment: f.told.attachment, Newest: f.told.newest, Barrier: f.told.barrier,
				})
			}
		}
	}
	return confirmations
}

// take notes a confirmation, and reports whether it holds news for the controller.
func (s *renewed) take(now time.Duration, c *wire.Confirmation) bool {
	f := s.followed(c.Cell)
	if f == nil {
		return false
	}
	if answered := max(c.Sequence, c.Echo); answered > f.answered {
		f.answered, f.heardAt = answered, now
		if came := s.came[answered%rememberedRenewals]; came.sequence == answered && now-came.at < max(s.ttl-period, alwaysTimely) {
			f.answeredAt, f.askedAt = now, Never
		}
	}
	if c.Attachment > f.told.attachment {
		f.told, f.sequence, f.goneAt = standing{attachment: c.Attachment}, 0, 0
	}
	isNews := c.GoneAt > f.goneAt
	f.goneAt = max(f.goneAt, c.GoneAt)
	if c.Attachment < f.told.attachment {
		return isNews
	}
	isNews = isNews || c.Sequence > f.sequence || c.Newest > f.told.newest
	f.sequence = max(f.sequence, c.Sequence)
	f.told.merge(standing{c.Attachment, c.Newest, c.Barrier})
	return isNews
}

package host

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// position orders logs as an election does.
type position struct{ term, index uint64 }

func (p position) before(other position) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

func end(disk *wire.Heartbeat) position { return position{disk.LastTerm, disk.LastIndex} }

func pedigree(disk *wire.Heartbeat) *wire.Pedigree { return disk.GetHistory().GetPedigree() }

// borneOut reports whether a peer's files are known to be this cluster's.
func borneOut(disk *wire.Heartbeat) bool { return !disk.Unconfirmed || disk.History.GetBorneOut() }

// settled reports whether a peer has state, and had a stamp or has worked under a leader.
func settled(disk *wire.Heartbeat) bool { return disk.HasState && !disk.Unconfirmed }

// comparison is what the other voters' logs say of one that may be another cluster's. Positions prove nothing, since
// all clusters have the same ones; only contents do. It assumes that at most a minority of the disks is foreign or empty.
type comparison struct {
	voters  int
	own     *wire.Heartbeat
	others  []*wire.Heartbeat
	vouched bool
	// alien reports whether a log cannot be from the same group as this one.
	alien func(*wire.Heartbeat) bool
}

func (c comparison) count(counts func(*wire.Heartbeat) bool) (n int) {
	for _, other := range c.others {
		if other.HasState && counts(other) {
			n++
		}
	}
	return n
}

// whole reports whether every voter has been heard.
func (c comparison) whole() bool { return len(c.others) >= c.voters-1 }

func (c comparison) sharesBirthmark(other *wire.Heartbeat) bool {
	return slices.ContainsFunc(pedigree(c.own).GetBirthmarks(), func(mark uint64) bool { return slices.Contains(pedigree(other).GetBirthmarks(), mark) })
}

func (c comparison) sharesState(other *wire.Heartbeat) bool {
	sum := pedigree(c.own).GetStateSum()
	return sum != 0 && sum == pedigree(other).GetStateSum()
}

// kin reports whether a log is of the same group as this one, or could take its place. An equal state is not enough for that:
// an idle foreign log with a later term would outrank the writes that a laggard has missed.
func (c comparison) kin(other *wire.Heartbeat) bool {
	return !c.alien(other) && (c.sharesBirthmark(other) || c.sharesState(other) && end(other) == end(c.own))
}

// borneOut reports whether the log is this cluster's: an operator says so, it is kin to one that is, it has too many kin
// for all to be foreign, or all the disks have the same state.
func (c comparison) borneOut() bool {
	withState := c.count(func(*wire.Heartbeat) bool { return true })
	faulty := 1 + c.count(c.kin)
	// Once a voter has settled, an empty disk may be a true one that was set aside, which uses up no fault.
	if c.count(settled) == 0 {
		faulty += len(c.others) - withState
	}
	return c.vouched || faulty > (c.voters-1)/2 ||
		c.count(func(other *wire.Heartbeat) bool { return borneOut(other) && c.kin(other) }) > 0 ||
		c.whole() && withState > 0 && c.count(c.sharesState) == withState
}

// admitted reports whether the replica may pledge, stand and follow. Of two alien logs that are both borne out, neither
// can tell which is the true one.
func (c comparison) admitted() bool {
	return c.vouched || c.borneOut() && c.count(func(other *wire.Heartbeat) bool { return borneOut(other) && c.alien(other) }) == 0
}

// ownDisk reports whether the log of an admitted replica speaks for the rest of its disk. Two clusters' idle groups can be alike.
func (c comparison) ownDisk() bool { return c.vouched || c.count(c.sharesBirthmark) > 0 }

func (c comparison) foreign() bool { return c.count(c.alien) > c.voters/2 }

// needless reports whether the group can do without a log that is not admitted. A majority has settled, or has all that the log could add.
// While another log is in doubt, this one waits with it: emptied, it would pass for the faulty minority, and that one for a true disk.
func (c comparison) needless() bool {
	covered := func(disk *wire.Heartbeat) bool {
		content := position{pedigree(disk).GetContentTerm(), pedigree(disk).GetContentIndex()}
		return c.count(func(other *wire.Heartbeat) bool { return borneOut(other) && !end(other).before(content) }) > c.voters/2
	}
	// A settled voter sends its history once it has heard of this replica, which may then turn out to be its kin.
	return c.count(func(other *wire.Heartbeat) bool { return settled(other) && other.NamesYou && other.History != nil }) > c.voters/2 ||
		c.whole() && covered(c.own) && c.count(func(other *wire.Heartbeat) bool { return !borneOut(other) && !covered(other) }) == 0
}

package probation

import (
	"cmp"
	"maps"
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
	voters int
	own    *wire.Heartbeat
	// others are the log's voters, and the sites with state that count it as a member. Strangers are those of the latter that it does not know.
	others, strangers map[string]*wire.Heartbeat
	// whole says that all the log's voters have been heard.
	whole, vouched bool
	// alien reports whether a log cannot be from the same group as this one.
	alien func(*wire.Heartbeat) bool
}

// compare does not rest on the log's own list of voters, which may be another group's.
func compare(own *wire.Heartbeat, voters []string, heard map[string]*wire.Heartbeat, leastVoters int) comparison {
	c := comparison{own: own, others: map[string]*wire.Heartbeat{}, strangers: map[string]*wire.Heartbeat{}}
	for site, other := range heard {
		if slices.Contains(voters, site) {
			c.others[site] = other
		} else if other.HasState && other.NamesYou {
			c.others[site], c.strangers[site] = other, other
		}
	}
	c.voters, c.whole = max(len(voters), leastVoters), len(c.others)-len(c.strangers) >= len(voters)-1
	c.voters = max(c.voters, 1+c.count(func(*wire.Heartbeat) bool { return true }))
	return c
}

func (c comparison) count(counts func(*wire.Heartbeat) bool) (n int) {
	for _, other := range c.others {
		if other.HasState && counts(other) {
			n++
		}
	}
	return n
}

// empty counts the voters without state that all those with state call. Any site starts an empty replica if a foreign log names it.
func (c comparison) empty() (n int) {
	for _, other := range c.others {
		called := !other.HasState
		for site, caller := range c.others {
			called = called && (!caller.HasState || slices.Contains(other.History.GetCallers(), site))
		}
		if called {
			n++
		}
	}
	return n
}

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
	if c.whole && withState > 0 && c.count(settled) == 0 {
		faulty += c.empty()
	}
	minority := (c.voters - 1) / 2
	return c.vouched || faulty > minority ||
		c.count(func(other *wire.Heartbeat) bool { return borneOut(other) && c.kin(other) }) > 0 ||
		c.whole && 1+withState > minority && c.count(c.sharesState) == withState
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
	// A settled voter sends its history once it has heard of this replica, which may then turn out to be its kin. A stranger may never hear.
	strangers := slices.Collect(maps.Values(c.strangers))
	judged := func(other *wire.Heartbeat) bool { return other.History != nil || slices.Contains(strangers, other) }
	return c.count(func(other *wire.Heartbeat) bool { return settled(other) && other.NamesYou && judged(other) }) > c.voters/2 ||
		c.whole && covered(c.own) && c.count(func(other *wire.Heartbeat) bool { return !borneOut(other) && !covered(other) }) == 0
}

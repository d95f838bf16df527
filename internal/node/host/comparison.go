package host

import (
	"cmp"

	"example.com/kestrel/internal/wire"
)

// comparison counts what the other voters' logs say of one that may be another cluster's. It assumes
// that at most a minority of the disks is foreign or empty.
type comparison struct {
	voters int
	// Of the voters heard, some are empty, some provably of another group than this log, some lack
	// what it has committed, and the rest hold that.
	empty, alien, lacking, holding int
	// ahead have committed more than this log has, and surelyAhead are those of them that are borne out.
	ahead, surelyAhead int
	vouched            bool
}

func compareLogs(own *wire.ReplicaStatus, history *wire.History, others []*wire.Heartbeat, voters int, alien func(*wire.Heartbeat) bool) comparison {
	before := func(term, index, laterTerm, laterIndex uint64) bool {
		return cmp.Or(cmp.Compare(term, laterTerm), cmp.Compare(index, laterIndex)) < 0
	}
	c := comparison{voters: voters, vouched: own.Trust == wire.Trust_VOUCHED}
	for _, other := range others {
		switch {
		case !other.HasState:
			c.empty++
			continue
		case alien(other):
			c.alien++
		case before(other.LastTerm, other.LastIndex, history.CommitTerm, history.CommitIndex):
			c.lacking++
		default:
			c.holding++
		}
		if theirs := other.History; before(own.LastTerm, own.LastIndex, theirs.GetCommitTerm(), theirs.GetCommitIndex()) {
			if c.ahead++; theirs.BorneOut {
				c.surelyAhead++
			}
		}
	}
	return c
}

func (c comparison) minority() int { return (c.voters - 1) / 2 }

// borneOut reports whether the disks that hold what the log has committed are too many to be all foreign, or an operator vouches for it.
func (c comparison) borneOut() bool { return c.vouched || 1+c.holding+c.empty > c.minority() }

// disputed reports whether the log must keep out of recovery elections. Of two alien logs, neither can tell which is the true one,
// and one that most are ahead of may be a foreign log that Raft would take for the start of theirs.
func (c comparison) disputed() bool {
	return !c.vouched && (!c.borneOut() || c.alien > 0 || c.ahead > c.voters/2)
}

// accused reports whether the dispute would last even if every voter were heard.
func (c comparison) accused() bool { return c.alien > 0 || c.lacking >= c.voters-c.minority() }

func (c comparison) foreign() bool { return c.alien > c.voters/2 }

// outrun reports whether the group has no need of the log. A voter that is not borne out has no say in
// that: the laggards that it emptied would then pass for the faulty minority, and it for a true disk.
func (c comparison) outrun() bool { return c.surelyAhead > c.voters/2 }

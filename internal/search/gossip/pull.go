package gossip

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/groups"
	"example.com/kestrel/internal/search/handover"
	"example.com/kestrel/internal/search/query"
	"example.com/kestrel/internal/search/searchwire"
	"example.com/kestrel/internal/search/table"
)

const (
	// memberCapacity is the work a second, in rows scanned, past which a group grows: about a
	// tenth of a core. A pull and a returned row cost as much as so many rows scanned.
	memberCapacity = 3_000_000
	pullWork       = 2000
	returnWork     = 10

	// longAnswerBytes is the size from which an answer is announced, so that its asker waits longer.
	longAnswerBytes = 64 << 10
	// maxAnswerBytes bounds an answer's rows. A longer one is truncated.
	maxAnswerBytes = 12 << 20
)

// load estimates the work of a whole group from one member's share of it.
type load struct {
	since          clock.Time
	current, total int
}

// add counts a pull by an asker that spreads its pulls over width members, and returns the
// number of members that the group needs.
func (l *load) add(work, width int, now clock.Time) int {
	if elapsed := now.Sub(l.since); elapsed >= time.Second {
		*l = load{since: now, total: int(float64(l.current) / elapsed.Seconds())}
	}
	l.current += work * min(width, groups.MaxMembers)
	return min(max(l.current, l.total)/memberCapacity+1, groups.MaxMembers)
}

func (n *Node) onRequest(from string, request *searchwire.Request, inRegion bool) {
	q, err := query.Compile(request.Search)
	switch group := n.group(request.Group); {
	case err != nil || request.Search == nil:
		n.refuse(from, request.Id)
	case len(request.Regions) > 0:
		n.serveRegions(from, request, q, inRegion)
	case group == nil || !inRegion:
		n.refuse(from, request.Id)
	default:
		n.servePull(from, request, q, n.join(group, true))
	}
}

func (n *Node) refuse(to string, id uint64) { n.signal(to, id, searchwire.Answer_REFUSED) }

func (n *Node) signal(to string, id uint64, status searchwire.Answer_Status) {
	n.reply(to, &searchwire.Message{Answer: &searchwire.Answer{Id: id, Status: status}})
}

// answer sends an answer with its rows.
func (n *Node) answer(to string, answer *searchwire.Answer, rows []table.Row) {
	for answer.Rows = table.Encode(rows, n.now); len(answer.Rows) > maxAnswerBytes; answer.Rows = table.Encode(rows, n.now) {
		rows, answer.Truncated = rows[:len(rows)/2], true
	}
	if len(answer.Rows) > longAnswerBytes {
		n.signal(to, answer.Id, searchwire.Answer_LONG)
	}
	n.reply(to, &searchwire.Message{Answer: answer})
}

func (n *Node) servePull(from string, request *searchwire.Request, q *query.Query, m *member) {
	found := n.scan(m, q)
	answer := &searchwire.Answer{
		Id: request.Id, Truncated: found.truncated, Known: uint64(n.known(m, q)),
		Roster: n.layout.RosterHash, Cuts: make([]byte, len(m.batches)), Settled: m.settled(n.now), Size: uint32(m.size),
		LatenessMs: uint32(n.strain.lateness.Milliseconds()),
		Width:      uint32(m.load.add(pullWork+found.scanned+returnWork*len(found.rows), int(request.Width), n.now)),
	}
	for position, b := range m.batches {
		answer.Cuts[position] = encodeCut(b.cut(), n.now)
	}
	if found.tooOld {
		answer.Coverage = []*kestrelv1.Coverage{{Region: n.layout.Region, Gap: kestrelv1.Coverage_TOO_OLD}}
	}
	if q.Request.Explain {
		answer.Pulls = []*kestrelv1.GroupPull{{
			Region: n.layout.Region, Group: m.group.Name, Member: n.layout.Self,
			Scanned: uint32(found.scanned), Returned: uint32(len(found.rows)),
		}}
	}
	n.Counters.PullsServed[m.group.Name]++
	n.Counters.RowsScanned += uint64(found.scanned)
	n.answer(from, answer, found.rows)
}

func (n *Node) known(m *member, q *query.Query) query.NameSet {
	custom := q.Custom(n.layout)
	unknown, last := custom, query.Vocabulary("")
	for _, b := range m.batches {
		if unknown == 0 {
			break
		}
		if b != nil && b.names != last {
			unknown, last = unknown&^knownIn(q, unknown, b.names), b.names
		}
	}
	return custom &^ unknown
}

func knownIn(q *query.Query, terms query.NameSet, names query.Vocabulary) query.NameSet {
	if strings.Contains(string(names), anyName) {
		return terms
	}
	return q.Known(terms, names)
}

type matches struct {
	rows              []table.Row
	scanned           int
	truncated, tooOld bool
}

// scan filters a group on exact values. It takes the sites in a random order and each from a random
// row, so that an answer that stops at its limit is a different sample every time.
func (n *Node) scan(m *member, q *query.Query) matches {
	var found matches
	wanted, ordered := q.Wanted(), q.Order() != ""
	best := shortlist{query: q}
	for _, position := range n.random.Perm(len(m.batches)) {
		b := m.batches[position]
		if b == nil || b.count == 0 || !q.MayMatchSite(b.site, n.layout.Region) {
			continue
		}
		rows := b.decoded()
		next := n.random.IntN(len(rows) + 1)
		for range rows {
			if next++; next >= len(rows) {
				next = 0
			}
			row := &rows[next]
			found.scanned++
			if !q.Matches(row, n.layout.Region) {
				continue
			}
			switch age := n.now.TrueAge(row.Born); {
			case age > handover.Oldest:
			case age > q.MaxAge:
				found.tooOld = true
			case ordered:
				best.add(row)
			case len(found.rows) == wanted:
				found.truncated = true
				return found
			case q.Request.Count:
				found.rows = append(found.rows, table.Row{ID: row.ID, Site: row.Site, Born: row.Born})
			default:
				if found.rows == nil {
					found.rows = make([]table.Row, 0, min(wanted, 128))
				}
				found.rows = append(found.rows, *row)
			}
		}
	}
	if ordered {
		found.rows, found.truncated = best.rows(), best.truncated
	}
	return found
}

// shortlist keeps the rows that come first in a query's order.
type shortlist struct {
	query     *query.Query
	entries   []ranked
	truncated bool
}

type ranked struct {
	rank float64
	row  *table.Row
}

func (s *shortlist) add(row *table.Row) {
	wanted, rank := s.query.Wanted(), s.query.Rank(row)
	if s.truncated && rank >= s.entries[wanted-1].rank {
		return
	}
	if s.entries = append(s.entries, ranked{rank, row}); len(s.entries) == 2*wanted {
		s.trim()
	}
}

func (s *shortlist) trim() {
	slices.SortFunc(s.entries, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	if wanted := s.query.Wanted(); len(s.entries) > wanted {
		s.entries, s.truncated = s.entries[:wanted], true
	}
}

func (s *shortlist) rows() []table.Row {
	s.trim()
	rows := make([]table.Row, len(s.entries))
	for i, entry := range s.entries {
		rows[i] = *entry.row
	}
	return rows
}

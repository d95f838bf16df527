package reads

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A page ends once it has taken this long.
	pageTime = 2 * time.Second
	// A round asks for at most widening times as many homes as the last one finished.
	widening = 16
	// A round has at most mostAsks queries, and each names at most mostLaterHomes beyond its first.
	mostAsks, mostLaterHomes = 256, 2048
	// A page tells the next of so many cells' points.
	mostPoints = 64
)

// listPage fills one page of a list in rounds. A round asks each cell once, for all its homes among the next
// few. How many that is follows from how full the homes so far have been, so little is read beyond the page.
//
// Ten records are in the first of 3,200 homes. The rounds ask for 1, 16, 256 and 2,927 homes, each in as many
// queries as there are cells. If every home has 150 records, they ask for 1 and 6, and later pages for 7 at once.
type listPage struct {
	server   *Server
	request  *kestrelv1.ListRequest
	response *kestrelv1.ListResponse
	// homes are those that the page has yet to finish, in key order, and finished counts the others.
	homes    []listedHome
	finished int
	// The page has room for limit records of maxBytes, and has so many bytes.
	limit, maxBytes, bytes int
	// points has the index at which the list has read some cells, and lastCell is that of its last home.
	points   map[group.ID]uint64
	lastCell group.ID
}

// listedHome is how far a page has come in one home.
type listedHome struct {
	// The matches up to the key after, or all of them if done, are on the page or in records.
	prefix, after string
	done          bool
	// alone says that the home is not where the table has it, or that its cell lists one home at a time.
	alone bool

	// These are from the last round.
	ask     *listAsk
	records []*wire.Record
	reached string
}

func (h *listedHome) name() string {
	name, _, _ := strings.Cut(h.prefix, "/")
	return name
}

// listAsk is one query for some homes of a cell. It follows the first if that has moved.
type listAsk struct {
	cell   group.ID
	homes  []*listedHome
	answer found
	err    error
}

// newListPage takes prefixes that are in key order, and each within one home.
func (s *Server) newListPage(request *kestrelv1.ListRequest, prefixes []string, maxBytes int) *listPage {
	p := &listPage{
		server: s, request: request, response: &kestrelv1.ListResponse{}, homes: make([]listedHome, len(prefixes)),
		limit: cmp.Or(int(request.Limit), limits.ListRecords), maxBytes: maxBytes, points: map[group.ID]uint64{},
	}
	for i, prefix := range prefixes {
		p.homes[i].prefix = prefix
	}
	p.homes[0].after = request.After
	if at := request.ReadAt; at != nil {
		for _, point := range append(slices.Clip(at.Others[:min(len(at.Others), mostPoints)]), at) {
			p.points[group.ID(point.GetCell())] = point.GetIndex()
		}
	}
	delete(p.points, 0)
	return p
}

// fill returns the page, or says what its first record needs.
func (p *listPage) fill(ctx context.Context) (_ *kestrelv1.ListResponse, needs int, _ error) {
	started := time.Now()
	for width := max(int(p.request.ReadAt.GetPageHomes()), 1); ; {
		asks, asked := p.plan(width)
		p.askAll(ctx, asks)
		before := p.finished
		blocked := p.gather(asked)
		empty := len(p.response.Records) == 0
		// A query that had the page's room to itself would get no more from another round.
		cut := blocked != nil && len(asks) == 1
		switch {
		case blocked != nil && blocked.err != nil && empty:
			return nil, 0, failure.Of(blocked.err)
		case cut && empty && blocked.answer.NeedsBytes > 0:
			return nil, int(blocked.answer.NeedsBytes), nil
		case blocked != nil && blocked.err != nil, cut, p.full(), len(p.homes) == 0, time.Since(started) > pageTime:
			return p.finish(), 0, nil
		}
		width = p.nextWidth(p.finished - before)
	}
}

func (p *listPage) full() bool {
	return len(p.response.Records) == p.limit || p.maxBytes-p.bytes < leastAnswerBytes
}

// nextWidth is how many homes would fill the page if they are like those so far.
func (p *listPage) nextWidth(justFinished int) int {
	width := widening * justFinished
	filled := max(float64(len(p.response.Records))/float64(p.limit), float64(p.bytes)/float64(p.maxBytes))
	if filled > 0 {
		width = min(width, int((1-filled)/filled*float64(p.finished))+1)
	}
	return max(width, 1)
}

// plan groups the next homes by their cells. It returns how many it has got through.
func (p *listPage) plan(width int) (asks []*listAsk, asked int) {
	most := min(mostAsks, max((p.maxBytes-p.bytes)/leastAnswerBytes, 1))
	open := map[group.ID]*listAsk{}
	for ; asked < min(width, len(p.homes)); asked++ {
		h := &p.homes[asked]
		if h.done {
			continue
		}
		cell, _ := p.server.config.Caller.Table().Home(h.name())
		ask := open[cell]
		// Only a query's first home can start in its middle.
		if ask == nil || h.alone || h.after != "" || len(ask.homes) > mostLaterHomes {
			if len(asks) == most {
				break
			}
			ask = &listAsk{cell: cell}
			asks = append(asks, ask)
			if !h.alone {
				open[cell] = ask
			}
		}
		ask.homes = append(ask.homes, h)
		h.ask = ask
	}
	return asks, asked
}

func (p *listPage) askAll(ctx context.Context, asks []*listAsk) {
	var asking sync.WaitGroup
	for _, ask := range asks {
		asking.Go(func() {
			defer p.server.contain(&ask.err)
			first := ask.homes[0]
			list := &wire.ListQuery{
				Prefix: first.prefix, After: first.after, Limit: uint32(p.limit - len(p.response.Records)),
				Owner: p.request.Owner, Values: p.request.Values, Waiting: p.request.Waiting,
			}
			for _, h := range ask.homes[1:] {
				list.LaterHomes = append(list.LaterHomes, h.name())
			}
			query := listQuery(list)
			// A list of one home gives a revision to watch from, which only a home that exists has.
			query.MaxBytes, query.MayBeUncreated = uint32((p.maxBytes-p.bytes)/len(asks)), first.prefix != p.request.Prefix
			ask.answer, ask.err = p.server.listHome(ctx, first.name(), query, p.points)
		})
	}
	asking.Wait()
	for _, ask := range asks {
		if ask.err != nil {
			continue
		}
		ask.deal()
		if cell := ask.answer.cell; cell != 0 {
			p.points[cell] = ask.answer.Index
		}
	}
}

// deal gives each home of a query its part of the answer.
func (a *listAsk) deal() {
	answer, homes := a.answer, a.homes
	if !answer.ListsLaterHomes {
		homes = homes[:1]
	}
	// One round then finds out about many homes that have moved or are uncreated, as the first was.
	if !answer.ListsLaterHomes || answer.cell != a.cell {
		for _, h := range a.homes[1:min(len(a.homes), mostAsks)] {
			h.alone = true
		}
	}
	records, unserved := answer.Records, answer.Unserved
	for i, h := range homes {
		if len(unserved) > 0 && int(unserved[0])+1 == i {
			h.alone, unserved = h.alone || answer.cell == a.cell, unserved[1:]
			continue
		}
		count := 0
		for count < len(records) && strings.HasPrefix(records[count].Key, h.prefix) {
			count++
		}
		h.records, records = records[:count], records[count:]
		if answer.More && (answer.Next == "" || strings.HasPrefix(answer.Next, h.prefix)) {
			h.reached = cmp.Or(answer.Next, h.after, h.prefix)
			return
		}
		h.done = true
	}
}

// gather puts on the page what follows it without a gap. It returns the query that was cut short or failed there, if any.
func (p *listPage) gather(asked int) (blocked *listAsk) {
	for ; asked > 0; asked-- {
		h := &p.homes[0]
		p.take(h)
		if !h.done {
			if h.reached != "" || h.ask.err != nil {
				blocked = h.ask
			}
			break
		}
		p.homes = p.homes[1:]
		p.finished++
	}
	// Records beyond the gap would take room that the gap may need. They are read again, but an empty stretch is not.
	for i := range asked {
		h := &p.homes[i]
		if len(h.records) > 0 {
			h.done = false
		} else if h.reached > h.prefix {
			h.after = h.reached
		}
		h.records, h.reached = nil, ""
	}
	return blocked
}

// take moves the first home's records to the page. The home is not done if some do not fit.
func (p *listPage) take(h *listedHome) {
	if h.ask != nil && h.ask.err == nil && h.ask.answer.cell != 0 {
		p.response.Revision, p.lastCell = h.ask.answer.Position, h.ask.answer.cell
	}
	for _, record := range h.records {
		if len(p.response.Records) == p.limit {
			h.done = false
			return
		}
		p.response.Records = append(p.response.Records, publicRecord(record))
		p.bytes += record.SizeVT()
		h.after = record.Key
	}
	h.records = nil
}

func (p *listPage) finish() *kestrelv1.ListResponse {
	at := &kestrelv1.ReadPoint{Cell: uint64(p.lastCell), Index: p.points[p.lastCell]}
	p.response.ReadAt = at
	if len(p.homes) == 0 {
		return p.response
	}
	// No key equals its home's prefix, so a page that goes on after the prefix starts with that home.
	p.response.Next = cmp.Or(p.homes[0].after, p.homes[0].prefix)
	if len(p.homes) == 1 {
		return p.response
	}
	at.PageHomes = uint32(p.finished + 1)
	cells := slices.Sorted(maps.Keys(p.points))
	for _, cell := range cells[max(len(cells)-mostPoints, 0):] {
		if cell != p.lastCell {
			at.Others = append(at.Others, &kestrelv1.ReadPoint{Cell: uint64(cell), Index: p.points[cell]})
		}
	}
	return p.response
}

package route

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

const (
	// A canvasser asks cellsAtOnce, and then pauses for canvassPause: 200 cells a second.
	cellsAtOnce  = 20
	canvassPause = 100 * time.Millisecond
	// A query for so many hosts counts as one more.
	hostsPerQuery = 2048
	// One canvass looks for about so many hosts, which a cell's answer has room for.
	hostsPerCanvass = 10_000
	// Beyond so many waiting hosts a question gets no answer, and goes to the next canvasser.
	mostWaitingHosts = 10 * hostsPerCanvass
	// findTimeout outlasts an election.
	findTimeout = 6 * time.Second
	// A cell that has named its homes is asked again after this long, if the trouble lasts.
	seekAgainAfter = time.Minute
)

// canvasser asks all cells on behalf of the nodes that turn to it. It has a goroutine for each kind of question while any waits.
type canvasser struct {
	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup

	// findings wait for the next canvass of hosts, and have so many hosts.
	findings     []finding
	waitingHosts int
	finds        bool

	// troubledAt is when the latest trouble began that no canvass of homes has been started for, or zero.
	troubledAt time.Time
	seeks      bool
	asking     map[group.ID]bool
	answeredAt map[group.ID]time.Time
	// served is what the cells have said.
	served map[string]*wire.Canvass_Place
}

// finding is a site's question about hosts.
type finding struct {
	site   string
	number uint64
	hosts  []uint64
}

// start runs some work unless it is running. The caller holds the lock.
func (v *canvasser) start(runs *bool, work func()) {
	if !*runs && !v.closed {
		*runs = true
		v.running.Go(work)
	}
}

func (v *canvasser) close() {
	v.mu.Lock()
	v.closed = true
	v.mu.Unlock()
	v.running.Wait()
}

// askInTurn calls ask for each cell, at the canvasser's pace. Ask returns for how many queries it counts.
func (c *Caller) askInTurn(ask func(group.ID) int) {
	queries := 0
	for _, cell := range c.config.Table.Cells() {
		for queries += ask(cell); queries >= cellsAtOnce; queries -= cellsAtOnce {
			if !sleep.For(c.ctx, canvassPause) {
				return
			}
		}
	}
}

func (c *Caller) takeHosts(from string, question *wire.Canvass) {
	v := &c.canvasser
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.waitingHosts >= mostWaitingHosts {
		return
	}
	v.findings = append(v.findings, finding{from, question.Number, question.Hosts})
	v.waitingHosts += len(question.Hosts)
	c.sendCanvass(from, &wire.Canvass{Number: question.Number, Answer: true})
	v.start(&v.finds, func() {
		// The pause lets questions that come together share a canvass.
		for sleep.For(c.ctx, canvassPause) {
			findings := v.nextFindings()
			if len(findings) == 0 {
				return
			}
			c.canvassHosts(findings)
		}
	})
}

// nextFindings takes one canvass's worth. If there are none, its caller must end.
func (v *canvasser) nextFindings() (next []finding) {
	v.mu.Lock()
	defer v.mu.Unlock()
	count, hosts := 0, 0
	for count < len(v.findings) && (count == 0 || hosts+len(v.findings[count].hosts) <= hostsPerCanvass) {
		hosts += len(v.findings[count].hosts)
		count++
	}
	next = slices.Clone(v.findings[:count])
	v.findings = slices.Delete(v.findings, 0, count)
	v.waitingHosts -= hosts
	v.finds = count > 0
	return next
}

// canvassHosts returns once it has asked every cell, so that one which is down holds up no later canvass.
func (c *Caller) canvassHosts(findings []finding) {
	askers := map[uint64][]*finding{}
	for i := range findings {
		for _, host := range findings[i].hosts {
			askers[host] = append(askers[host], &findings[i])
		}
	}
	// Any replica will do: a listing that is out of date can no longer be struck.
	find := &hostwire.HostsQuery{Find: slices.Collect(maps.Keys(askers))}
	query := CellQuery{Query: &wire.Query{Kind: &wire.Query_Hosts{Hosts: find}}, Stale: true}
	var unanswered sync.WaitGroup
	c.askInTurn(func(cell group.ID) int {
		unanswered.Add(1)
		c.Start(query.Request(cell), time.Now().Add(findTimeout), func(response Response, err error) {
			defer unanswered.Done()
			if err != nil {
				return
			}
			answer, _ := response.Answer()
			for asker, lists := range shareOut(answer.GetHosts(), askers) {
				c.sendCanvass(asker.site, &wire.Canvass{Number: asker.number, Answer: true, Lists: lists})
			}
		})
		return 1 + len(askers)/hostsPerQuery
	})
	c.canvasser.running.Go(func() {
		unanswered.Wait()
		for _, asker := range findings {
			c.sendCanvass(asker.site, &wire.Canvass{Number: asker.number, Answer: true, Last: true})
		}
	})
}

// shareOut gives each asker the listings of its hosts, but for those on its own list.
func shareOut(lists []*hostwire.HostList, askers map[uint64][]*finding) map[*finding][]*hostwire.HostList {
	shares := map[*finding][]*hostwire.HostList{}
	for _, list := range lists {
		listings := map[*finding][]*hostwire.Listing{}
		for _, listing := range list.Listings {
			for _, asker := range askers[listing.Host] {
				if asker.site != list.Home {
					listings[asker] = append(listings[asker], listing)
				}
			}
		}
		for asker, some := range listings {
			shares[asker] = append(shares[asker], &hostwire.HostList{Home: list.Home, Listings: some})
		}
	}
	return shares
}

// takeHomes answers at once with what is known. The asker comes again for as long as its trouble lasts.
func (c *Caller) takeHomes(from string, question *wire.Canvass) {
	v := &c.canvasser
	v.mu.Lock()
	defer v.mu.Unlock()
	answer := &wire.Canvass{Number: question.Number, Answer: true, Last: true}
	for _, home := range question.Homes {
		if place := v.served[home]; place != nil {
			answer.Places = append(answer.Places, place)
		}
	}
	c.sendCanvass(from, answer)
	if c.config.Strain().Swamped() {
		return
	}
	if since := time.Now().Add(-time.Duration(question.TroubledMs) * time.Millisecond); since.After(v.troubledAt) {
		v.troubledAt = since
	}
	v.start(&v.seeks, func() {
		for since := v.nextTrouble(); !since.IsZero(); since = v.nextTrouble() {
			c.canvassHomes(since)
		}
	})
}

// nextTrouble returns zero if there is none. Its caller must then end.
func (v *canvasser) nextTrouble() (since time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.closed {
		since = v.troubledAt
	}
	v.troubledAt, v.seeks = time.Time{}, !since.IsZero()
	return since
}

// canvassHomes asks each cell that has not answered since some trouble began.
func (c *Caller) canvassHomes(since time.Time) {
	stats := CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}}}
	c.askInTurn(func(cell group.ID) int {
		if !c.canvasser.beginAsking(cell, since) {
			return 0
		}
		c.Start(stats.Request(cell), deadlineOf(c.ctx), func(response Response, err error) {
			var answer *wire.Answer
			if err == nil {
				answer, err = response.Answer()
			}
			c.learnHomes(c.canvasser.endAsking(cell, answer.GetStats().GetHomes(), err == nil))
		})
		return 1
	})
}

// beginAsking reports whether a cell is to be asked now.
func (v *canvasser) beginAsking(cell group.ID, since time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if at := v.answeredAt[cell]; v.asking[cell] || at.After(since) && time.Since(at) < seekAgainAfter {
		return false
	}
	if v.asking == nil {
		v.asking, v.answeredAt, v.served = map[group.ID]bool{}, map[group.ID]time.Time{}, map[string]*wire.Canvass_Place{}
	}
	v.asking[cell] = true
	return true
}

// endAsking notes and returns the homes that a cell serves.
func (v *canvasser) endAsking(cell group.ID, homes []*wire.HomeState, answered bool) (places []*wire.Canvass_Place) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.asking, cell)
	if answered {
		v.answeredAt[cell] = time.Now()
	}
	for _, home := range homes {
		if home.Phase == wire.HomeState_SERVING && home.Epoch >= v.served[home.Name].GetEpoch() {
			place := &wire.Canvass_Place{Home: strings.Clone(home.Name), Cell: uint64(cell), Epoch: home.Epoch}
			v.served[place.Home], places = place, append(places, place)
		}
	}
	return places
}

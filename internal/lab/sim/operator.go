package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// floodOperations is enough to push every older receipt out of a cell.
const floodOperations = 33_500

// operator does what stewards and people do: it moves homes and voters, drains, revokes, and
// writes with fences that it has been told. Several may drive the same move.
type operator struct {
	caller
	driving map[string]bool
}

func (w *world) addOperator(at *site) *operator {
	o := &operator{caller: w.newCaller(at), driving: map[string]bool{}}
	w.operators = append(w.operators, o)
	o.tend()
	return o
}

// work meddles at random. Each run draws its own weights, so that some are all about one thing.
func (o *operator) work() {
	w := o.w
	some := func(weight int) int { return pick(w, 0, weight, 3*weight) }
	choices := []weighted{
		{6, func() { o.read(pick(w, keys...)) }},
		{4, o.borrowFence},
		{some(4), func() { o.freeze(pick(w, homes[cellCount:]...)) }},
		{some(2), func() { o.changeDesiredVoters(w.random.IntN(cellCount)) }},
		{some(4), o.moveUnderWay},
		{some(1), func() {
			key := pick(w, keys...)
			o.submit(&operation{home: homeOf(key), body: &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Key: key, Force: w.chance(0.5)}}}})
		}},
		{some(1), func() {
			drain := &wire.Drain{Site: pick(w, w.sites...).name, Undo: w.chance(0.3)}
			o.submit(&operation{cell: w.random.IntN(cellCount), body: &wire.Operation{Kind: &wire.Operation_Drain{Drain: drain}}})
		}},
		{some(1), func() {
			raise := &wire.RaiseFences{Floor: w.random.Uint64N(1000)}
			o.submit(&operation{cell: w.random.IntN(cellCount), body: &wire.Operation{Kind: &wire.Operation_RaiseFences{RaiseFences: raise}}})
		}},
	}
	if w.directories {
		choices = []weighted{{12, func() {}}, {some(2), func() { o.changeDesiredVoters(w.random.IntN(cellCount)) }}}
	}
	var next func()
	next = func() {
		if !w.quiet {
			w.doOneOf(choices)
			o.after(w.between(0, 1500*time.Millisecond), next)
		}
	}
	next()
}

// borrowFence writes under the current fence, one never granted, or as a stranger.
func (o *operator) borrowFence() {
	w := o.w
	key := pick(w, keys...)
	mutation := &wire.Mutation{Key: key, Fence: w.model.records[key].fence + pick[uint64](w, 0, 0, 0, 1<<50), Delete: w.chance(0.1)}
	if !mutation.Delete {
		mutation.Value = fmt.Appendf(nil, "o%d", w.now)
	}
	o.put(mutation, pick(w, identity, identity, identity, "stranger"))
}

// flood makes a cell forget its receipts.
func (o *operator) flood(cell int) {
	command := &wire.Command{}
	kind := &wire.Operation_RaiseFences{RaiseFences: &wire.RaiseFences{}}
	for range floodOperations {
		command.Operations = append(command.Operations, &wire.Operation{Id: o.w.random.Uint64(), Since: o.cells[cell].applied, Kind: kind})
	}
	o.request(cell, &wire.Request{Command: wire.Encode(command)}, func(*wire.Reply) {})
}

// changeDesiredVoters replaces up to two of a cell's voters, and may change their order or number.
func (o *operator) changeDesiredVoters(cell int) {
	w := o.w
	sites := shuffled(w, w.ledgers[cell].membership.GetDesired().GetSites())
	size := len(sites)
	if size == 0 {
		return
	}
	if w.resizes {
		size = pick(w, 3, 4, 5)
	}
	sites = sites[:min(size, len(sites)-w.random.IntN(3))]
	for _, s := range shuffled(w, w.sites) {
		if len(sites) < size && !slices.Contains(sites, s.name) {
			sites = append(sites, s.name)
		}
	}
	o.desire(cell, shuffled(w, sites))
}

func (o *operator) desire(cell int, sites []string) {
	o.w.tell("an operator desires %v for cell %d", sites, cell)
	o.request(cell, &wire.Request{Desired: &wire.DesiredVoters{Epoch: uint64(o.w.now), Sites: sites}}, func(*wire.Reply) {})
}

func (o *operator) step(cell int, step *wire.MoveStep, done func(*wire.Result)) {
	o.submit(&operation{cell: cell, body: &wire.Operation{Kind: &wire.Operation_Move{Move: step}}, done: func(_ int, result *wire.Result) { done(result) }})
}

// homeStates asks any replica, which may be out of date.
func (o *operator) homeStates(cell int, visit func(*wire.HomeState)) {
	o.request(cell, &wire.Request{Query: wire.Encode(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}}), Stale: true}, func(reply *wire.Reply) {
		for _, home := range answerIn(reply).GetStats().GetHomes() {
			visit(home)
		}
	})
}

// freeze starts to move a home to the other cell.
func (o *operator) freeze(name string) {
	for cell := range cellCount {
		o.homeStates(cell, func(home *wire.HomeState) {
			if home.Name == name && home.Phase == wire.HomeState_SERVING {
				freeze := &wire.MoveStep{Step: wire.MoveStep_FREEZE, Home: name, Epoch: home.Epoch + 1, Target: uint64(cellID(1 - cell))}
				o.step(cell, freeze, func(result *wire.Result) { o.drive(cell, result.GetHome()) })
			}
		})
	}
}

// tend drives the frozen homes, and stands in for the gossip of maps, from which sites learn the voters.
func (o *operator) tend() {
	o.after(o.w.between(time.Second, 2*time.Second), o.tend)
	for cell, l := range o.w.ledgers {
		if !o.w.directories {
			o.homeStates(cell, func(home *wire.HomeState) { o.drive(cell, home) })
		}
		var names []string
		for _, s := range l.voters() {
			names = append(names, s.name)
		}
		for _, s := range o.w.sites {
			s.roster.Learn(cellID(cell), names, l.membership.Index)
			if s.running() && o.w.network.linked(o.site, s) {
				s.fetchMaps(l)
			}
		}
	}
}

func (o *operator) drive(cell int, home *wire.HomeState) {
	if home.GetPhase() != wire.HomeState_FROZEN || o.driving[home.Name] {
		return
	}
	o.driving[home.Name] = true
	step := func(cell int, step wire.MoveStep_Step, done func(*wire.Result)) {
		o.step(cell, &wire.MoveStep{Step: step, Home: home.Name, Epoch: home.Epoch}, done)
	}
	over := func(*wire.Result) { delete(o.driving, home.Name) }
	o.copyHome(cell, home, "", func(served bool) {
		if served {
			o.reportSilence(cell, home, func() { step(cell, wire.MoveStep_FINISH, over) })
			return
		}
		step(1-cell, wire.MoveStep_REFUSE, func(result *wire.Result) {
			switch {
			case result == nil:
				over(nil)
			case result.Code == wire.Code_OK:
				step(cell, wire.MoveStep_THAW, over)
			default:
				step(cell, wire.MoveStep_FINISH, over)
			}
		})
	})
}

// reportSilence repeats what the last page says of silent owners.
func (o *operator) reportSilence(cell int, home *wire.HomeState, done func()) {
	o.query(cell, &wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: home.Name}}}, func(answer *wire.Answer) {
		if len(answer.GetPage().GetSilent()) == 0 || answer.Home.Epoch != home.Epoch {
			done()
			return
		}
		repeat := &wire.MoveStep{Step: wire.MoveStep_INSTALL, Home: home.Name, Epoch: home.Epoch, Page: &wire.ExportPage{Silent: answer.Page.Silent}}
		o.step(1-cell, repeat, func(*wire.Result) { done() })
	})
}

// copyHome reports whether the other cell has come to serve the home. It cuts pages short, since
// these homes would fit in one.
func (o *operator) copyHome(cell int, home *wire.HomeState, after string, done func(served bool)) {
	o.query(cell, &wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: home.Name, After: after}}}, func(answer *wire.Answer) {
		page := answer.GetPage()
		if page == nil || answer.Home.Phase != wire.HomeState_FROZEN || answer.Home.Epoch != home.Epoch || !o.w.quiet && o.w.chance(0.1) {
			done(false)
			return
		}
		if len(page.Records) > 1 && o.w.chance(0.4) {
			page.Records, page.Next = page.Records[:1], page.Records[0].Key
		}
		install := &wire.MoveStep{Step: wire.MoveStep_INSTALL, Home: home.Name, Epoch: home.Epoch, Page: page}
		o.step(1-cell, install, func(result *wire.Result) {
			state := result.GetHome()
			if current := state.GetEpoch() == home.Epoch; current && state.Phase == wire.HomeState_INSTALLING && state.Installed != after {
				o.copyHome(cell, home, state.Installed, done)
			} else {
				done(current && state.Phase == wire.HomeState_SERVING)
			}
		})
	})
}

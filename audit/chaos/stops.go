package chaos

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/audit/record"
)

// These follow the table of silent hosts in docs/search.md, with a margin.
const (
	// A connection shows a stop by carrying others' reports for steadyRun, with no gap of over steadyGap.
	steadyRun, steadyGap = 3 * time.Second, 2 * time.Second
	// It does so too by ending within promptEnd of the host's last report.
	promptEnd = 2 * time.Second
	// callLimit is how long the library goes on with a call.
	callLimit = 15 * time.Second
	// noticeTime is how long a node may take to note a stop and save it.
	noticeTime = 7 * time.Second
)

// story is a run's history, in the order of the calls.
type story []*record.Entry

// unseenStops returns the visitors whose end their node had no way to learn, and how many visitors there were.
// The other hosts never end.
func unseenStops(history story) (unseen []record.Host, visitors int) {
	connections := map[string]story{}
	var events story
	for _, e := range history {
		switch e.Kind {
		case record.Report, record.Announce, record.Retire:
			// An actor's visitors are named after it, and come one after another by one connection.
			if strings.HasPrefix(e.Hosts[0].ID, e.Process+".") {
				connections[e.Process] = append(connections[e.Process], e)
			}
		case record.Fault, record.Down, record.Round, record.Earlier:
			events = append(events, e)
		}
	}
	for _, calls := range connections {
		for len(calls) > 0 {
			host := calls[0].Hosts[0]
			count := slices.IndexFunc(calls, func(e *record.Entry) bool { return e.Hosts[0].ID != host.ID })
			if count < 0 {
				count = len(calls)
			}
			if visitors++; !events.showsStop(host.Site, calls[:count], calls[count:]) {
				unseen = append(unseen, host)
			}
			calls = calls[count:]
		}
	}
	return unseen, visitors
}

// showsStop judges a visitor by its own calls, and by the later ones of its connection.
func (s story) showsStop(site string, own, later story) bool {
	last := own[len(own)-1]
	if last.Outcome != record.OK || s.forgot(site, own[0].Call, last.Return) {
		return false
	}
	overtook := slices.ContainsFunc(own[:len(own)-1], func(e *record.Entry) bool {
		return e.Return == 0 || e.Return > last.Call || e.Outcome != record.OK && e.Return+steadyGap > last.Call
	})
	if last.Kind == record.Retire || last.Hosts[0].Last {
		// An earlier call that is still on its way takes the last word back if an old library made it, or a new node gets it.
		return !overtook || !s.any(record.Earlier, "", 0, last.Call) && !s.any(record.Down, site, last.Call, last.Return+callLimit)
	}
	steadySince, previous := last, last
	for _, e := range later {
		if e.Outcome != record.OK || e.Return-e.Call > steadyGap {
			return false
		}
		if e.Return-previous.Call > steadyGap {
			steadySince = e
		}
		if previous = e; e.Call-steadySince.Return > steadyRun {
			return !overtook && s.calm(site, last.Call, e.Return+noticeTime)
		}
	}
	ended := slices.ContainsFunc(s, func(e *record.Entry) bool {
		return strings.HasPrefix(e.Detail, "controller "+last.Process+" ended") && e.Call-last.Call < promptEnd
	})
	return ended && last.Kind == record.Report && s.calm(site, last.Call, last.Call+noticeTime)
}

func (s story) any(kind record.Kind, detail string, from, to time.Duration) bool {
	return slices.ContainsFunc(s, func(e *record.Entry) bool {
		return e.Kind == kind && e.Detail == detail && e.Call <= to && (e.Return == 0 || e.Return >= from)
	})
}

// calm reports whether a site's node ran, and kept its connections, throughout some time.
func (s story) calm(site string, from, to time.Duration) bool {
	if s.any(record.Down, site, from, to) {
		return false
	}
	return !slices.ContainsFunc(s, func(e *record.Entry) bool {
		if e.Kind != record.Fault || e.Call > to {
			return false
		}
		if strings.HasPrefix(e.Detail, "authority") {
			return e.Call > from-noticeTime
		}
		manner, _, _ := strings.Cut(e.Detail, " ")
		troubles := slices.Contains([]string{"pause", "stutter", "starve"}, manner) || strings.Contains(e.Detail, " floods ")
		return troubles && strings.Contains(e.Detail, site) && !s.any(record.Fault, "undo "+e.Detail, e.Call, from)
	})
}

// forgot reports whether a site lost its disk while the members' copies of its roll may have been behind or gone:
// in a round that the host's life touched, or for an old copy while another node of its region was down.
func (s story) forgot(site string, began, ended time.Duration) bool {
	region, _, _ := strings.Cut(site, "-")
	return slices.ContainsFunc(s, func(round *record.Entry) bool {
		if round.Kind != record.Round || round.Return < began {
			return false
		}
		during := func(matches func(*record.Entry) bool) bool {
			return slices.ContainsFunc(s, func(e *record.Entry) bool { return round.Call <= e.Call && e.Call <= round.Return && matches(e) })
		}
		lostDisk := func(how string) bool {
			return during(func(e *record.Entry) bool { return strings.HasPrefix(e.Detail, "lose the disk of "+site+" ("+how) })
		}
		neighbourDown := during(func(e *record.Entry) bool {
			return e.Kind == record.Down && e.Detail != site && strings.HasPrefix(e.Detail, region+"-")
		})
		return lostDisk("") && ended+noticeTime > round.Call || lostDisk("old copy true") && neighbourDown
	})
}

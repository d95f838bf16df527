package chaos

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/audit/record"
)

const (
	// lingering is how long after its failure a call may still arrive.
	lingering = 2 * time.Second
	// callLimit is how long the library goes on with a call.
	callLimit = 15 * time.Second
	// noticeTime is how long a node may take to save a retirement and pass it on.
	noticeTime = 7 * time.Second
)

// story is a run's history, in the order of the calls.
type story []*record.Entry

// unseenStops returns the visitors whose last word their node may not have, and how many visitors there were.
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
			if visitors++; !events.showsStop(host.Site, calls[:count]) {
				unseen = append(unseen, host)
			}
			calls = calls[count:]
		}
	}
	return unseen, visitors
}

// showsStop judges a visitor by its own calls.
func (s story) showsStop(site string, own story) bool {
	last := own[len(own)-1]
	if last.Kind != record.Retire && !last.Hosts[0].Last || last.Outcome != record.OK || s.forgot(site, own[0].Call, last.Return) {
		return false
	}
	overtook := slices.ContainsFunc(own[:len(own)-1], func(e *record.Entry) bool {
		return e.Return == 0 || e.Return > last.Call || e.Outcome != record.OK && e.Return+lingering > last.Call
	})
	// An earlier call that is still on its way takes the last word back if an old library made it, or a new node gets it.
	return !overtook || !s.any(record.Earlier, "", 0, last.Call) && !s.any(record.Down, site, last.Call, last.Return+callLimit)
}

func (s story) any(kind record.Kind, detail string, from, to time.Duration) bool {
	return slices.ContainsFunc(s, func(e *record.Entry) bool {
		return e.Kind == kind && e.Detail == detail && e.Call <= to && (e.Return == 0 || e.Return >= from)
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

package chaos

import (
	"slices"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

const (
	// flagLimit is how long answers may be flagged once all hosts behave.
	flagLimit = 20 * time.Second
	// longestLeave is more than a lasting host stays away, and lastVisit than a visitor goes on after the traffic.
	longestLeave, lastVisit = 10 * time.Second, 3 * time.Second
	// retirementLimit allows for the next batch, and for the one before to expire.
	retirementLimit = 5 * time.Second
)

// stopInSight has a host of each site end without a word on a healthy fleet. No query matches them.
func (r *run) stopInSight() (stopped []record.Host) {
	if r.Small || r.awaitHealth() == nil {
		return nil
	}
	r.forgetSilent(r.wentBack)
	defer r.sleep(noticeTime)
	for _, name := range r.names {
		local, err := client.Dial([]string{r.cluster.Site(name).Addr}, client.WithDialer(r.dial))
		if r.check(err); err == nil {
			stopped = append(stopped, record.Host{ID: "killed-" + name, Site: name})
			r.check(local.Report(r.ctx, client.HostReport{ID: "killed-" + name}))
			local.Close()
		}
	}
	return stopped
}

// awaitWholeSearch requires an answer with no flag. A host that stopped without a word may be cut off for all
// that its node can tell, so it must flag its site until then, and just those are retired first.
func (r *run) awaitWholeSearch(quiet time.Time, stopped []record.Host) {
	r.sleep(time.Until(quiet.Add(longestLeave + lastVisit)))
	history, err := record.Load(History(r.Dir))
	r.check(err)
	unseen, visitors := unseenStops(history)
	r.say("%d of %d visitors stopped unseen", len(unseen), visitors)
	r.retireHosts(unseen)
	// Awaiting the stopped hosts' flags gives no other flag more time.
	retired := time.Now()
	overdue := func() bool { return time.Since(quiet) > flagLimit && time.Since(retired) > retirementLimit }
	if len(stopped) > 0 {
		for _, host := range stopped {
			r.awaitFlagOf(host, overdue)
		}
		r.awaitNoFlagBut(stopped, overdue)
		r.retireHosts(stopped)
		retired = time.Now()
	}
	for r.ctx.Err() == nil {
		late := overdue()
		if q := (&record.Query{MaxCPU: 100, MinRAM: -1}); r.reader.Search(r.ctx, q) {
			break
		} else if late {
			r.fail("search-settles", "a healthy fleet still flags %v", q.Missing)
			break
		}
		r.sleep(200 * time.Millisecond)
	}
}

// awaitFlagOf requires that a host's site is flagged throughout, and in the end by that host's name.
func (r *run) awaitFlagOf(host record.Host, overdue func() bool) {
	for ; r.ctx.Err() == nil; r.sleep(200 * time.Millisecond) {
		late := overdue()
		answer, err := r.reader.Client.Search(r.ctx, client.Query{Sites: []string{host.Site}, Count: true})
		if r.check(err); err != nil || slices.ContainsFunc(answer.Missing, func(gap client.Gap) bool { return gap.SilentHost == host.ID }) {
			return
		}
		if !answer.Incomplete || late {
			r.fail("search-silence", "%s stopped without a word, and no longer flags its site: %v", host.ID, answer.Missing)
			return
		}
	}
}

// awaitNoFlagBut requires an answer of the whole fleet that only these hosts flag.
func (r *run) awaitNoFlagBut(hosts []record.Host, overdue func() bool) {
	other := func(gap client.Gap) bool {
		return gap.SilentHosts != 1 || !slices.ContainsFunc(hosts, func(host record.Host) bool { return host.ID == gap.SilentHost })
	}
	for ; r.ctx.Err() == nil; r.sleep(200 * time.Millisecond) {
		late := overdue()
		answer, err := r.reader.Client.Search(r.ctx, client.Query{Count: true})
		if r.check(err); err != nil || !slices.ContainsFunc(answer.Missing, other) {
			return
		}
		if late {
			r.fail("search-settles", "more than its stopped hosts flag a healthy fleet: %v", answer.Missing)
			return
		}
	}
}

func (r *run) retireHosts(hosts []record.Host) {
	for _, host := range hosts {
		local, err := client.Dial([]string{r.cluster.Site(host.Site).Addr}, client.WithDialer(r.dial))
		if r.check(err); err == nil {
			e := r.log.Begin(record.Entry{Kind: record.Retire, Hosts: []record.Host{host}})
			r.log.End(e, local.Retire(r.ctx, host.ID))
			local.Close()
		}
	}
}

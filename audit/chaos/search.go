package chaos

import (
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
	for _, host := range stopped {
		answer, err := r.reader.Client.Search(r.ctx, client.Query{Sites: []string{host.Site}, Count: true})
		if r.check(err); err == nil && !answer.Incomplete {
			r.fail("search-silence", "%s stopped without a word, and no longer flags its site", host.ID)
		}
	}
	r.retireUnseen(stopped)
	retired := time.Now()
	for r.ctx.Err() == nil {
		overdue := time.Since(quiet) > flagLimit && time.Since(retired) > retirementLimit
		if q := (&record.Query{MaxCPU: 100, MinRAM: -1}); r.reader.Search(r.ctx, q) {
			break
		} else if overdue {
			r.fail("search-settles", "a healthy fleet still flags %v", q.Missing)
			break
		}
		r.sleep(200 * time.Millisecond)
	}
}

func (r *run) retireUnseen(stopped []record.Host) {
	history, err := record.Load(History(r.Dir))
	r.check(err)
	unseen, visitors := unseenStops(history)
	r.say("%d of %d visitors stopped unseen", len(unseen), visitors)
	for _, host := range append(unseen, stopped...) {
		local, err := client.Dial([]string{r.cluster.Site(host.Site).Addr}, client.WithDialer(r.dial))
		if r.check(err); err == nil {
			e := r.log.Begin(record.Entry{Kind: record.Retire, Hosts: []record.Host{host}})
			r.log.End(e, local.Retire(r.ctx, host.ID))
			local.Close()
		}
	}
}

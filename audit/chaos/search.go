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

// awaitWholeSearch requires an answer with no flag. A host that ended without a word may be cut off for all that
// its node can tell, so just those are retired first.
func (r *run) awaitWholeSearch(quiet time.Time) {
	r.sleep(time.Until(quiet.Add(longestLeave + lastVisit)))
	r.retireWordless()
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

func (r *run) retireWordless() {
	ended := record.Now() - longestLeave
	history, err := record.Load(History(r.Dir))
	r.check(err)
	wordless := map[string]record.Host{}
	// A call that is still on its way may reach the node after the last word, and take that back.
	previous := map[string]*record.Entry{}
	for _, e := range history {
		if e.Kind != record.Report && e.Kind != record.Announce && e.Kind != record.Retire {
			continue
		}
		for _, host := range e.Hosts {
			before := previous[host.ID]
			settled := e.Outcome == record.OK && (before == nil || before.Outcome == record.OK && before.Return < e.Call)
			if wordless[host.ID], previous[host.ID] = host, e; e.Call > ended || settled && (host.Last || e.Kind == record.Retire) {
				delete(wordless, host.ID)
			}
		}
	}
	for _, host := range wordless {
		local, err := client.Dial([]string{r.cluster.Site(host.Site).Addr}, client.WithDialer(r.dial))
		if r.check(err); err == nil {
			e := r.log.Begin(record.Entry{Kind: record.Retire, Hosts: []record.Host{host}})
			r.log.End(e, local.Retire(r.ctx, host.ID))
			local.Close()
		}
	}
}

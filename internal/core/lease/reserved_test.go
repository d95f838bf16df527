package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/wire"
)

func TestACrowdedHomesReservationsAreSummedInFewPages(t *testing.T) {
	c, want := newCell(t), map[string]int64{}
	for i := range uint64(10_000) {
		host, session, cores := fmt.Sprint("web/", i%7), 2+2*(i%2), int64(1+i%5)
		reserve := acquire(session, reservation.Key("h", host, i, reservation.Amounts{"a/cores": cores}))
		reserve.GetAcquire().Controller.Pool = ""
		if c.ok(reserve); session == 2 {
			want[reservation.HostPrefix("h", host)] += cores
		}
	}
	c.command(&wire.Command{Expire: c.expiry(4)})
	got, pages := map[string]int64{}, 0
	for page := (&wire.Answer{More: true}); page.More; pages++ {
		list := &wire.ListQuery{Prefix: reservation.HomePrefix("h"), After: page.Next, SumReservations: true}
		page, _ = c.ask(&wire.Query{Kind: &wire.Query_List{List: list}})
		for _, record := range page.Records {
			if host, amounts := reservation.Parse(record.Key); reservation.Held(record.Owner, record.Pool) {
				got[host] += amounts["a/cores"]
			}
		}
	}
	require.Equal(t, want, got)
	require.Equal(t, 2, pages)
}

func TestAReservationCountsWhileItPassesOnFromAnEndedSession(t *testing.T) {
	key := reservation.Key("h", "web", 1, reservation.Amounts{"cores": 2})
	poolless := func(operation *wire.Operation) *wire.Operation {
		operation.GetAcquire().Controller.Pool = ""
		return operation
	}
	waitAs := func(name string) func(*testCell) {
		return func(c *testCell) {
			wait := poolless(acquire(2, key))
			wait.GetAcquire().Queue, wait.GetAcquire().Controller.Name = true, name
			c.expect(wire.Code_QUEUED, wait)
		}
	}
	drain := func(c *testCell) {
		c.ok(poolless(acquire(2, "h/other")))
		c.ok(drainTo(1, 2, true))
		c.planAndRecall(1)
	}
	for name, test := range map[string]struct {
		prepare func(*testCell)
		counts  bool
	}{
		"to a successor": {drain, true},
		"to a waiter":    {waitAs("standby"), true},
		"to a sweeper":   {waitAs(reservation.Sweeper), false},
		"to nobody":      {func(*testCell) {}, false},
	} {
		for ending, end := range map[string]func(*testCell){
			"close":  func(c *testCell) { c.closeFor(1, 0) },
			"expiry": func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(1)}) },
		} {
			t.Run(name+" after "+ending, func(t *testing.T) {
				c := newCell(t)
				c.ok(poolless(acquire(1, key)))
				test.prepare(c)
				for _, step := range []func(*testCell){end, (*testCell).restart, func(c *testCell) { c.command(&wire.Command{Deal: deal()}) }} {
					step(c)
					for _, summed := range []bool{false, true} {
						list := &wire.ListQuery{Prefix: reservation.HomePrefix("h"), SumReservations: summed}
						page, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: list}})
						counts := len(page.Records) == 1 && reservation.Held(page.Records[0].Owner, page.Records[0].Pool)
						require.Equal(t, test.counts, counts)
					}
				}
			})
		}
	}
}

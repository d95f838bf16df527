package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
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

// reserveCores asks for some of the 4 cores of the host "web", in the session's pool.
func reserveCores(session, nonce uint64, cores int64) *wire.Operation {
	key := reservation.Key("h", "web", nonce, reservation.Amounts{"cores": cores})
	operation := acquire(session, key)
	made := operation.GetAcquire()
	made.Queue, made.Create, made.Capacities = false, []*wire.Mutation{{Key: key, Value: []byte("job")}}, map[string]float64{"cores": 4}
	return operation
}

func cellThatChecksReservations(t *testing.T) *testCell {
	c := newCell(t)
	c.SetFormat(replica.Format080)
	return c
}

func TestAPoolsReservationStaysBookedUntilItsHeirGivesItUp(t *testing.T) {
	c, made := cellThatChecksReservations(t), reserveCores(1, 1, 3)
	key := made.GetAcquire().Key
	c.ok(made)
	moved := emptyCell(t)
	for i, step := range []func(){
		func() {},
		func() { c.command(&wire.Command{Expire: c.expiry(1)}) },
		func() { c.command(&wire.Command{Deal: deal()}) },
		c.restart,
		func() { c.moveTo(moved, 1); c = moved },
		func() { c.ok(standBy(2, 1)); c.command(&wire.Command{Deal: deal(2)}) },
	} {
		step()
		c.SetFormat(replica.Format080)
		c.expect(wire.Code_HELD, reserveCores(4, uint64(10+i), 2))
		require.Len(t, c.allRecords(), 1, "a refused reservation has left a record")
	}
	inherited := c.read(key)
	require.Equal(t, "c@site job", inherited.Owner+" "+string(inherited.Value))
	c.ok(reserveCores(4, 20, 1))
	c.ok(release(2, &wire.Release{Key: key, Fence: inherited.Fence}))
	c.ok(reserveCores(4, 21, 3))
	require.NotContains(t, c.allRecords(), key, "the ended reservation was not swept")
	c.expect(wire.Code_HELD, reserveCores(4, 22, 1))
}

func TestACancelledReservationFreesItsHost(t *testing.T) {
	expire := func(c *testCell) { c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()}) }
	inherit := func(c *testCell) {
		expire(c)
		c.ok(standBy(2, 1))
		c.command(&wire.Command{Deal: deal(2)})
	}
	for name, meanwhile := range map[string]func(*testCell){"held": func(*testCell) {}, "orphaned": expire, "inherited": inherit} {
		t.Run(name, func(t *testing.T) {
			c, made := cellThatChecksReservations(t), reserveCores(1, 1, 4)
			key := made.GetAcquire().Key
			c.ok(made)
			meanwhile(c)
			c.restart()
			c.SetFormat(replica.Format080)
			c.ok(cancel(1, key, made.Id))
			if heirs := c.read(key); heirs.Owner != "" {
				require.True(t, c.records.find(key).recalled)
				c.expect(wire.Code_HELD, reserveCores(4, 2, 1))
				c.ok(release(2, &wire.Release{Key: key, Fence: heirs.Fence, ToPool: true}))
			}
			c.ok(reserveCores(4, 3, 4))
		})
	}
}

func TestAReservationSweepsNothingOutsideItsMakersPrefixes(t *testing.T) {
	c, first, second := cellThatChecksReservations(t), reserveCores(1, 0xa, 1), reserveCores(2, 0xb, 1)
	key := first.GetAcquire().Key
	c.ok(release(1, &wire.Release{Key: key, Fence: c.ok(first).Grant.Fence}))
	second.GetAcquire().Controller.Prefixes = []string{"h/reserved/web/b"}
	c.ok(second)
	require.Contains(t, c.allRecords(), key)
}

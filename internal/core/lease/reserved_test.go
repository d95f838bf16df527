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

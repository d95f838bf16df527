package lease

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// fill gives session 1 some records, in bundles of a size if that is not zero.
func (c *testCell) fill(records, bundleSize int) {
	for i := range records {
		operation := acquire(1, fmt.Sprintf("h/%05d", i))
		if bundleSize > 0 {
			operation.GetAcquire().Bundle = fmt.Sprint(i / bundleSize)
		}
		c.ok(operation)
	}
}

func (c *testCell) held(session uint64) int {
	found, _ := c.Session(SessionID(session))
	return found.Held
}

func TestDealFillsNearHeirsFirstAndEvenly(t *testing.T) {
	c := newCell(t)
	c.fill(100, 0)
	c.all(standBy(2, 20), standBy(3, 100), standBy(4, 300), standBy(5, 1000), acquire(6, "h/00000"))
	heirs := deal(2, 3, 4, 5)
	heirs.Heirs[1].Tier, heirs.Heirs[2].Tier, heirs.Heirs[3].Tier = 1, 1, 2
	c.command(&wire.Command{Expire: c.expiry(1), Deal: heirs})
	require.Equal(t, []int{20, 20, 59, 0}, []int{c.held(2), c.held(3), c.held(4), c.held(5)})
	require.Equal(t, "g@site", c.read("h/00000").Owner, "the queue comes before the pool")
}

func TestDealKeepsBundlesTogether(t *testing.T) {
	c := newCell(t)
	c.fill(30, 10)
	c.all(standBy(2, 15), standBy(3, 15), standBy(4, 9))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2, 3, 4)})
	require.Equal(t, []int{10, 10, 0}, []int{c.held(2), c.held(3), c.held(4)})
	require.Equal(t, c.read("h/00000").Owner, c.read("h/00009").Owner)
	require.Equal(t, 10, c.Orphans("pool"))

	c.restart()
	c.ok(standBy(4, 10))
	c.command(&wire.Command{Deal: deal(2, 3, 4)})
	require.Equal(t, 10, c.held(4))
}

func TestDealIsBounded(t *testing.T) {
	c := newCell(t)
	c.fill(2*DealRecords+1, 0)
	c.ok(standBy(2, 1<<20))
	c.command(&wire.Command{Expire: c.expiry(1)})
	for _, held := range []int{DealRecords, 2 * DealRecords, 2*DealRecords + 1} {
		c.restart()
		c.command(&wire.Command{Deal: deal(2)})
		require.Equal(t, held, c.held(2))
	}
}

func TestDealRespectsPrefixes(t *testing.T) {
	c := newCell(t)
	c.fill(DealRecords+5, 0)
	c.take(1, "h/last")
	narrow := standBy(2, 100)
	narrow.GetAttach().Controller.Prefixes = []string{"h/l"}
	c.ok(narrow)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.command(&wire.Command{Deal: deal(2)})
	require.Equal(t, 1, c.held(2))
	require.Equal(t, "c@site", c.read("h/last").Owner)
}

// obey releases what the leader recalls, until it recalls no more, and counts the rounds.
func (c *testCell) obey(owner uint64, limit int) (rounds int) {
	for ; ; rounds++ {
		recalls := c.PlanRecalls(limit, anyone, anyone)
		if len(recalls) == 0 {
			return rounds
		}
		c.command(&wire.Command{Recalls: recalls})
		require.Empty(c.t, c.PlanRecalls(limit, anyone, anyone), "too many recalls are open")
		for _, recall := range recalls {
			c.ok(release(owner, &wire.Release{Key: recall.Key, Fence: recall.Fence}))
		}
		c.command(&wire.Command{Deal: deal(2)})
	}
}

func TestDrainGoesOnlyAsFarAsThereIsRoom(t *testing.T) {
	c := newCell(t)
	c.fill(10, 0)
	c.all(standBy(2, 6), &wire.Operation{Session: 1, Kind: &wire.Operation_Drain{Drain: &wire.Drain{}}})
	require.Equal(t, 2, c.obey(1, 4))
	require.Equal(t, []int{4, 6}, []int{c.held(1), c.held(2)})
}

func TestRecordsFailBackGradually(t *testing.T) {
	c := newCell(t)
	c.fill(10, 0)
	c.ok(standBy(2, 10))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.restart()
	// Session 27 has session 1's name.
	c.ok(standBy(27, 0))
	require.Equal(t, 3, c.obey(2, 4))
	require.Equal(t, []int{0, 10}, []int{c.held(2), c.held(27)})
}

func TestPreloadedValuesAreGrantedWithoutTheTable(t *testing.T) {
	c := newCell(t)
	for _, key := range []string{"h/a", "h/b", "h/c"} {
		c.ok(write(&wire.Mutation{Key: key, Fence: c.take(1, key), Value: []byte(key)}))
	}
	heir := c.ok(standBy(2, 3))
	c.restart()
	require.Equal(t, []int{2, 1, 0}, []int{c.Preload(1, 2), c.Preload(1, 2), c.Preload(1, 2)})
	clear(c.memory)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	answer, _ := c.streamed(2, heir.Attachment, 0)
	require.Len(t, answer.Grants, 3)
	for _, grant := range answer.Grants {
		require.Equal(t, grant.Key, string(grant.Value))
	}
}

func TestALargeDealGivesEvenSharesInRunsOfKeys(t *testing.T) {
	const records = 2 * DealRecords
	c := newCell(t)
	c.fill(records, 0)
	c.all(standBy(2, records), standBy(3, records), standBy(4, records))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2, 3, 4)})
	c.command(&wire.Command{Deal: deal(2, 3, 4)})
	runs := 1
	for i := 1; i < records; i++ {
		if c.read(fmt.Sprintf("h/%05d", i)).Owner != c.read(fmt.Sprintf("h/%05d", i-1)).Owner {
			runs++
		}
	}
	require.Less(t, runs, records/10)
	for heir := uint64(2); heir <= 4; heir++ {
		require.InEpsilon(t, records/3, c.held(heir), 0.05)
	}
}

func TestAHomeKnowsItsBytes(t *testing.T) {
	c := newCell(t)
	for key, bytes := range map[string]int{"h/a": 100, "h/b": 20} {
		fence := c.take(1, key)
		c.ok(write(&wire.Mutation{Key: key, Fence: fence, Value: make([]byte, 1000)}))
		c.ok(write(&wire.Mutation{Key: key, Fence: fence, Value: make([]byte, bytes)}))
	}
	require.EqualValues(t, 120, c.homes["h"].Bytes)
	c.restart()
	require.EqualValues(t, 120, c.homes["h"].Bytes)
}

func TestALargeBurstIsReadInRunsAlthoughItsOwnersAlternate(t *testing.T) {
	const owners, records, heirs = 8, 4 * LargeBurst, 2
	c := newCell(t)
	for i := 0; i < records; i += owners {
		var acquires, writes []*wire.Operation
		for j := range owners {
			acquires = append(acquires, acquire(uint64(1+j), fmt.Sprintf("h/%06d", i+j)))
		}
		for _, result := range c.all(acquires...) {
			writes = append(writes, write(&wire.Mutation{Key: result.Grant.Key, Fence: result.Grant.Fence, Value: []byte(result.Grant.Key)}))
		}
		c.all(writes...)
	}
	c.all(standBy(owners+1, records), standBy(owners+2, records))
	for owner := range owners {
		c.command(&wire.Command{Expire: c.expiry(uint64(1 + owner))})
	}
	c.Save()
	table := &countingTable{memoryTable: c.memory}
	c.table = table
	for unsettled, orphans := c.Backlog(); unsettled+orphans > 0; unsettled, orphans = c.Backlog() {
		c.command(&wire.Command{Deal: deal(owners+1, owners+2)})
	}
	granted := 0
	for heir := range heirs {
		for page := (&wire.Answer{More: true}); page.More; granted += len(page.Grants) {
			page, _ = c.stream(&wire.StreamQuery{Session: uint64(owners + 1 + heir), After: page.Position})
			for _, grant := range page.Grants {
				require.Equal(t, grant.Key, string(grant.Value))
			}
		}
	}
	require.Equal(t, records, granted)
	require.Less(t, table.reads, records/4)
}

func TestADealMatchesWholeHomesAndSpacesFrom060(t *testing.T) {
	keys := []string{"h/a", "h2/a", "s.07/a", "s.eu.07/a"}
	for format, want := range map[replica.Format][]string{
		replica.Format050: {"c@site", "c@site", "c@site", "c@site"},
		replica.Format060: {"c@site", "", "c@site", ""},
	} {
		c := newCell(t)
		c.SetFormat(format)
		for _, key := range keys {
			home, _, _ := strings.Cut(key, "/")
			c.do(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: home}}})
			c.take(1, key)
		}
		narrow := standBy(2, 100)
		narrow.GetAttach().Controller.Prefixes = []string{"h", "s."}
		c.ok(narrow)
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
		require.Equal(t, want, c.owners(keys...))

		// Those who plan the standbys must tell apart what the deal does.
		cuts := c.stretchesOf([]string{"h", "s."})
		require.NotEqual(t, cuts.of("h/a"), cuts.of("h2/a"))
		require.NotEqual(t, cuts.of("s.07/a"), cuts.of("s.eu.07/a"))
		require.Equal(t, cuts.of("s.07/a"), cuts.of("s.63/a"))
	}
}

func TestARecordWaitsOnlyOnceADealHasPassedItOver(t *testing.T) {
	c := newCell(t)
	c.fill(DealRecords+5, 0)
	c.command(&wire.Command{Expire: c.expiry(1)})
	require.Zero(t, c.stats().Orphans)
	c.command(&wire.Command{Deal: deal()})
	require.EqualValues(t, DealRecords+5, c.stats().Orphans)
}

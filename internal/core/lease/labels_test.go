package lease

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// wholeRecord is all that a backup keeps of a record, but for its value.
type wholeRecord struct {
	version, fence, lot  uint64
	bundle, pool, origin string
}

// fedCopy is what a feed has made of home "h".
type fedCopy struct {
	records           map[string]wholeRecord
	after, relabelled uint64
}

func followed(c *testCell) *fedCopy {
	return &fedCopy{records: map[string]wholeRecord{}, after: c.ok(&wire.Operation{Kind: &wire.Operation_Follow{Follow: "h"}}).Count}
}

func (f *fedCopy) query() *wire.WatchQuery {
	return &wire.WatchQuery{Prefix: "h/", After: f.after, Whole: true, Relabelled: &f.relabelled}
}

func (f *fedCopy) take(t require.TestingT, answer *wire.Answer) {
	require.Equal(t, wire.Code_OK, answer.Code)
	for _, e := range answer.Events {
		r, was := e.Record, f.records[e.Record.Key]
		now := wholeRecord{r.Version, r.Fence, was.lot, r.Bundle, r.Pool, was.origin}
		if e.Kind == wire.Event_OWNER {
			now.lot, now.origin = r.Heritage.GetLot(), r.Heritage.GetOrigin()
		}
		if e.Relabelling != nil {
			require.Greater(t, e.Relabelling.Number, f.relabelled)
			require.True(t, e.Relabelling.Visible || now.bundle == was.bundle && now.pool == was.pool)
			f.relabelled = e.Relabelling.Number
		}
		if f.records[r.Key] = now; e.Kind == wire.Event_DELETE {
			delete(f.records, r.Key)
		}
	}
	f.after = answer.Position
}

func (f *fedCopy) catchUp(c *testCell) {
	for answer := (&wire.Answer{More: true}); answer.More; {
		answer, _ = c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: f.query()}, MaxBytes: max(answer.NeedsBytes, 300)})
		f.take(c.t, answer)
	}
}

// backedUp reads the saved state, as a backup does.
func backedUp(c *testCell) map[string]wholeRecord {
	c.Save()
	records := map[string]wholeRecord{}
	require.NoError(c.t, c.memory.scan(recordPrefix, func(key string, encoded []byte) error {
		r := &wire.SavedRecord{}
		err := r.UnmarshalVT(encoded)
		whole := wholeRecord{r.Version, r.Fence, 0, r.Bundle, r.Pool, r.Origin}
		if r.Bundle != "" {
			whole.lot = Lot(SessionID(cmp.Or(r.Owner.GetSession(), r.LastOwner)))
		}
		records[key[len(recordPrefix):]] = whole
		return err
	}))
	return records
}

func TestAFeedKnowsAllThatABackupWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCell(t)
		c.Cell = 1
		fed, epoch := followed(c), uint64(0)
		var acquires []*wire.Operation
		flip := func(what string) bool { return rapid.Bool().Draw(t, what) }
		anyKey := func() string { return rapid.SampledFrom([]string{"h/1", "h/2", "h/3"}).Draw(t, "key") }
		anySession := func() uint64 { return rapid.Uint64Range(1, 4).Draw(t, "session") }
		terms := func(session uint64) *wire.Controller {
			terms := controller(session)
			terms.Pool = []string{"pool", "pool", "other", ""}[session-1]
			return terms
		}
		byOwner := func(operation func(r *record) *wire.Operation) func(*rapid.T) {
			return func(*rapid.T) {
				if r := c.records.find(anyKey()); r != nil && r.held() {
					made := operation(r)
					made.Session = uint64(r.owner.id)
					c.do(made)
				}
			}
		}
		ask := func(*rapid.T) {
			operation := acquire(anySession(), anyKey())
			asked := operation.GetAcquire()
			asked.Controller, asked.Recall = terms(operation.Session), flip("recall")
			asked.Bundle = rapid.SampledFrom([]string{"x", "", "y"}).Draw(t, "bundle")
			c.do(operation)
			acquires = append([]*wire.Operation{operation}, acquires...)
		}
		t.Repeat(map[string]func(*rapid.T){
			"acquire": ask, "acquire more": ask,
			"cancel": func(*rapid.T) {
				if len(acquires) > 0 {
					asked := acquires[rapid.IntRange(0, len(acquires)-1).Draw(t, "acquire")]
					c.do(cancel(asked.Session, asked.GetAcquire().Key, asked.Id))
				}
			},
			"keep": byOwner(func(r *record) *wire.Operation {
				keep := &wire.Acquire{Key: r.key, KeepFence: uint64(r.fence), Controller: terms(uint64(r.owner.id))}
				return &wire.Operation{Kind: &wire.Operation_Acquire{Acquire: keep}}
			}),
			"release": byOwner(func(r *record) *wire.Operation {
				how := &wire.Release{Key: r.key, Fence: uint64(r.fence), ToPool: flip("to pool"), NoReturn: flip("no return"), Declined: flip("declined")}
				if flip("handoff") {
					how.To = controller(anySession()).Name
				}
				return release(0, how)
			}),
			"write": byOwner(func(r *record) *wire.Operation {
				return write(&wire.Mutation{Key: r.key, Fence: uint64(r.fence), Delete: flip("delete")})
			}),
			"revoke": func(*rapid.T) { c.do(revoke(anyKey(), flip("force"))) },
			"expire": func(*rapid.T) { c.command(&wire.Command{Expire: c.expiry(anySession())}) },
			"deal": func(*rapid.T) {
				heir := anySession()
				attach := standBy(heir, 10)
				attach.GetAttach().Controller = terms(heir)
				c.do(attach)
				c.command(&wire.Command{Deal: deal(heir)})
			},
			"restart": func(*rapid.T) { c.restart() },
			"move": func(*rapid.T) {
				target := emptyCell(t)
				epoch++
				target.ids = c.ids + 1000
				c.moveTo(target, epoch)
				for fed.after < c.homes["h"].Revision {
					fed.take(t, c.Past(fed.query(), 0))
				}
				c = target
			},
			"": func(*rapid.T) {
				if blocks, saved := c.TakeChanges(); blocks != nil {
					for block := range blocks {
						if block.After == fed.after && flip("from the disk") {
							answer, err := ReadBlock(block, fed.query(), 0)
							require.NoError(t, err)
							fed.take(t, answer)
						}
					}
					saved()
				}
				fed.catchUp(c)
				require.Equal(t, backedUp(c), fed.records)
			},
		})
	})
}

func TestAChangeOfLabelsAloneReachesFeedsThroughMovesAndTakesNoRevision(t *testing.T) {
	c := newCell(t)
	c.Cell = 1
	fed, asked := followed(c), acquire(1, "h/1")
	asked.GetAcquire().Bundle = "chain"
	c.ok(asked)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
	fed.catchUp(c)
	require.Equal(t, "chain", fed.records["h/1"].bundle)

	c.ok(cancel(1, "h/1", asked.Id))
	target := emptyCell(t)
	c.moveTo(target, 1)
	require.Equal(t, fed.after, target.homes["h"].Revision)
	fed.catchUp(target)
	require.Equal(t, wholeRecord{fence: 1}, fed.records["h/1"])
}

func TestEveryEventNamesItsRecordsBundleAndPoolInTheFormerFormatToo(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format060)
	fed, asked := followed(c), acquire(1, "h/1")
	asked.GetAcquire().Bundle = "chain"
	fence := c.ok(asked).Grant.Fence
	c.ok(write(&wire.Mutation{Key: "h/1", Fence: fence}))
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: fence}))

	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: "h/", After: fed.after}}})
	var shown []string
	for i, e := range answer.Events {
		shown = append(shown, e.Record.Bundle+e.Record.Pool)
		require.Nil(t, c.homes["h"].events.at(i).heritage, "0.6.0 could not read its block")
	}
	require.Equal(t, []string{"chainpool", "chainpool", ""}, shown)
}

func TestAFeedLearnsTheLabelsOfARecordThatAFreezePassesOn(t *testing.T) {
	c, queued := newCell(t), acquire(3, "h/1")
	c.Cell = 1
	fed := followed(c)
	c.all(createBundle(1, "x", "h/1"), queued, createBundle(3, "x", "h/2"))
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.ok(revoke("h/2", false))
	fed.catchUp(c)
	target := emptyCell(t)
	c.moveTo(target, 1)
	fed.take(t, c.Past(fed.query(), 0))
	require.Equal(t, backedUp(target), fed.records)
}

func TestAFeedFromTheFormerFormatIsToldAllLabelsOnce(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format060)
	fed, asked := followed(c), acquire(1, "h/9")
	asked.GetAcquire().Bundle = "chain"
	c.all(createBundle(2, "x", "h/1", "h/2", "h/3", "h/4", "h/5", "h/6"), asked)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
	c.ok(cancel(1, "h/9", asked.Id))
	fed.catchUp(c)
	require.NotEqual(t, backedUp(c), fed.records)

	query := fed.query()
	query.LabelsAfter = new("")
	next := func() *wire.Answer {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: query}, MaxBytes: 300})
		for _, e := range answer.Events {
			require.True(t, e.Relabelling.Visible)
			require.Zero(t, e.Relabelling.Number)
			e.Relabelling = nil
		}
		fed.take(t, answer)
		return answer
	}
	require.False(t, next().AllLabels, "the next change would go unmarked")
	c.SetFormat(replica.Format070)
	for answer := next(); !answer.AllLabels; answer = next() {
		require.True(t, answer.More)
		query.LabelsAfter = &answer.Events[len(answer.Events)-1].Record.Key
	}
	require.NotEmpty(t, *query.LabelsAfter, "there was only one page")
	require.Equal(t, backedUp(c), fed.records)
}

func TestASnapshotNamesAnEndedOwnerAfterARestart(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/1")
	c.take(2, "h/2")
	for _, session := range []uint64{2, 1} {
		c.command(&wire.Command{Expire: c.expiry(session)})
		c.restart()
	}
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "h/", ForFeed: true}}})
	require.Len(t, answer.Records, 2)
	require.Equal(t, "b@site", answer.Records[0].Owner)
	require.Equal(t, "c@site", answer.Records[1].Owner)

	c.command(&wire.Command{Deal: deal()})
	c.restart()
	require.Empty(t, c.saved.EndedOwners)
}

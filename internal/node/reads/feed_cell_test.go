package reads

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/wire"
)

func TestALargeBatchIsFedBesideAHomeThatAlwaysHasNews(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const batchBytes = 2 << 20
		f, writtenAt := newFedFleet(t, 0), time.Now().Add(time.Second)
		f.config.Caller.Table().SetHome("large", nearCell, 0)
		write := func(home *wire.WatchQuery) *wire.Answer {
			return &wire.Answer{Position: home.After + 1, Events: []*wire.Event{{Revision: home.After + 1, Record: &wire.Record{Key: home.Prefix + "k"}}}}
		}
		// As a cell does, this asks for a larger page only if it has nothing to put in this one.
		f.amend = func(query *wire.Query, answer *wire.Answer) {
			if query.GetList().GetPrefix() == "large/" {
				// The home that joins last is asked for last.
				time.Sleep(10 * time.Millisecond)
			}
			news := false
			for i, home := range query.GetFeed().GetHomes() {
				switch {
				case time.Now().Before(writtenAt):
				case home.Prefix == "near/":
					answer.Parts[i], news = write(home), true
				case home.Prefix != "large/" || home.After > 7:
					answer.Parts[i].Position = home.After
				case query.MaxBytes >= batchBytes:
					answer.Parts[i], news = write(home), true
				case news:
					answer.Parts[i].NeedsBytes, answer.Parts[i].More = batchBytes, true
					answer.Parts, answer.More = answer.Parts[:i+1], true
					time.Sleep(100 * time.Millisecond)
					return
				default:
					answer.Parts, answer.NeedsBytes = nil, batchBytes
					return
				}
			}
		}
		all, _ := f.feed(&kestrelv1.FeedRequest{})
		i := slices.IndexFunc(all, func(batch told) bool { return batch.Home == "large" && len(batch.Changes) > 0 })
		require.GreaterOrEqual(t, i, 0, "the batch never came")
		require.Less(t, all[i].after, 2*time.Second)
		require.True(t, slices.ContainsFunc(all[i:], func(batch told) bool { return batch.Home == "near" }))
	})
}

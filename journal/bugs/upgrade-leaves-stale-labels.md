# A feed from 0.6.0 kept stale labels after the upgrade

- **Found by** an independent model-run test. The developers wrote `cases/feeds/upgrade-leaves-stale-labels`.
- **Showed:** a record had left its bundle under 0.6.0. After `finish-upgrade`, a resumed feed said `behind=0` with the record still in it, and a followed backup restored it there.
- **Cause:** only format 7 [marks changes of labels](feed-keeps-released-record-in-bundle.md). Nothing made up for the earlier ones.
- **Fix:** a position says whether it began under that format. If not, the feed is told every record's labels once, as relabellings, and its position keeps the place. The pages come with the home's last event, so none is older than a change that the consumer has.
  An idle cell is first given an entry, since only that makes it take up the format.
- **An idea that lost:** to mark every record as the format changes. That is one log entry of unbounded work, and a write for each record.
- **Cost:** each older feed gets one `progress` for each record, without its value, and is behind meanwhile. A followed backup grows by as much.
- **Tests:** `TestAFeedFromTheFormerFormatIsToldAllLabelsOnce`, and the case.

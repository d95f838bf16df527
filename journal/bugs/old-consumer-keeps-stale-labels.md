# A consumer that was upgraded last kept stale labels

- **Found by** an independent model-run test (`cases/feeds/old-consumer-keeps-stale-labels`).
- **Showed:** a feed and a follower of 0.6.0 ran through `finish-upgrade`, and were then upgraded. Both said `behind=0` with a released record still in its bundle, and a restore put it there.
- **Cause:** [the labels are told once](upgrade-leaves-stale-labels.md), and the position said so, though the old library had ignored them.
- **Fix:** the Go library says in a header that it reads them, and the position keeps that. A consumer that says so for the first time is told all labels.
- **Cost:** such a consumer gets them twice. A program that ignores them above a new library or sidecar, or reads the feed over HTTP, needs a new snapshot once it begins to apply them.
- **Tests:** `TestAConsumerIsToldAllLabelsOnceItBeginsToReadThem`, and the case.

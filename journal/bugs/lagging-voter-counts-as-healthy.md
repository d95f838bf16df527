# A voter that took no entries counted as healthy

- **Found by** an independent model-run test (`cases/disks/lagging-voter-counts-as-healthy`).
- **Showed:** with one follower's disk full, status said that the cell survived any two sites. After two more died, no write was saved.
- **Cause:** being heard passed for working. Heartbeats are datagrams, and pass where entries do not.
- **Fix:** one test, in `replica/lag.go`. A replica is *behind* while it lacks what a peer had applied 3 s ago, and from its start until it has shown otherwise. It is
  *full* while it needs room that only an overdue checkpoint could make. One that is behind answers no request and ends its subscriptions. Either kind is not ready, is absent in
  status, which names it and any disk that is used up, and is not handed the lead. A full leader hands over. Votes are untouched, since overload would take them from all voters at once.
- **Cost:** a follower that is over 3 s behind sends its readers to the other replicas, and its node is not ready meanwhile. Repair waits 10 minutes for one that is merely behind.
- **Tests:** `lag_test.go` in the simulator, and `TestAVoterThatIsOnlyHeardDoesNotCount` in `internal/control/overview`.

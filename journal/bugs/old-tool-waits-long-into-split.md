# The first caller with no date waited 5 s, however old the split

- **Found by** an independent model-run test (`search/old-tool-waits-long-into-split`).
- **Showed:** 20 s into a split, a search by a tool of 0.3.0 or 0.4.0 waited 5 s, and failed under `--timeout 3s`.
- **Cause:** a node counted the silence from its first question for the time, and asked only for a caller.
- **Fix:** a member that has missed the other regions' heartbeats for 2.5 s asks by itself. If nobody replies, it tells the sites whose batches it gets, and they ask too.
- **Cost:** in a split, each node sends a question every 2 s, and is sent a notice by each member every second. Between 6 and 13 s into a split, a first caller can still wait.
- **Test:** `TestTheFirstCallerWithNoDateDoesNotWaitLongIntoASplit`. An older test required the wait 10 s into a split, and now requires it after 1 s.

Having every node ask all the time would be simpler, but would keep a connection to another region open at each.

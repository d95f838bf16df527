# A read during a node's restart moved later sessions, and a watch never asked its third address

- **Found by** an independent model-run test (`cases/moves/read-during-restart-renames-controller`, `cases/moves/watch-never-asks-third-node`).
- **Showed:** after one `Get` while the first node was down, a controller opened at the neighbour's site, and so lost its failback. With a first address that was cut off
  and a second that was down, a watch ended although the third served.
- **Cause:** a read that could not connect fell back to the way in which sessions find a node. That changes the current node, and starts from it again.
- **Fix:** reads go round the addresses by themselves, from the one that they prefer.
- **Cost:** none.
- **Tests:** `TestAReadPastANodeThatIsDownMovesNoSession` and `TestAWatchGoesPastANodeThatIsDown` in `client`.

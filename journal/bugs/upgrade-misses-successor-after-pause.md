# An upgrade just after its node's pause sent the records to another region

- **Found by** an independent model-run test: `cases/history/upgrade-misses-successor-after-pause`.
- **Shows:** a node hangs for 4 s, and a controller there is upgraded 0.5 s after it wakes. The new one got none of 20 records, and another region's standby all.
- **Cause:** the node that serves a leaving session looked for the successor only among its own sessions. The old session was still at a neighbour, and the new one at their own node.
- **Fix:** a node that serves another site's session, and has no successor for it, asks that site's node. That chooses by the same rule, and attaches its choice to the cells. This holds for `Close`, `Drain` and `DrainTo`, in every client.
  The cell does not choose, since it cannot see a successor that has only `Failback`, nor tell a live one from one that has just died.
- **Not covered** at first: [a successor that is at a neighbour](upgrade-misses-away-successor.md).
- **Cost:** a round trip in a close or drain at a neighbour, and 1.2 s if the session's own node is silent. Invitations between nodes have a new field.
- **Test:** `TestASessionThatIsAtANeighbourFindsItsSuccessorAtItsOwnSite`.

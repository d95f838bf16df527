# Faults that were seen once, with no command to show them

Independent model-run tests of 0.4.0 reported these. The developers looked for each again.

| Seen | What became of it |
|---|---|
| `Released`, then `Recalled` or `Lost` | Fixed: the Go client tells nothing but `Resumed` after `Released` (`TestOnlyResumedFollowsReleased`). The history checkers no longer excuse it |
| An upgrade missed its successor during a move | The successor now [moves with the home](successor-lost-in-move.md). `cases/moves/successor-lost-in-move` makes 15 such upgrades |
| `Request` was told `HELD` within its pool | Probably [the session's own grant](request-held-by-itself.md), which is fixed |
| Puts ended unknown, and a bundle's mates were fenced, under pauses and resets during moves | No cause was found. [A pause](paused-during-move.md) and [an early release](moved-bundle-released-early.md) during a move could do each, and are fixed |

The cases for the successor, the pause and the early release pass. So did `cases/history/checked-history` with `STRICT=1 FAULTS=move,clients,pause-clients` at seeds 1 to 3, which excuses nothing
and checks each lease's events, requests and bundles. It allows unknown puts and fenced writes, so it does not show that the last row is gone.

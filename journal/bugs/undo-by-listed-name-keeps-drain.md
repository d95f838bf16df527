# An undoing that succeeded left a standby drained

- **Found by** an independent model-run test (`cases/upkeep/undo-by-listed-name-keeps-drain`).
- **Showed:** `door@r1-s0` was drained, and opened its next session at a neighbour, as `door@r1-s1`. An `--undo` by that name said "undrained". The standby went on draining, and had no grant 25 s after an owner's death.
- **Breaks:** a drain lasts until `--undo`, and [`name@site` takes either site](neighbours-retirement-benches-standby.md).
- **Cause:** `keepDrain` in `core/lease/drains.go` drops the undoing, since it meets no saved drain. `keptDrained` still finds the drain by the own site, and the command does not say so.
- **Fix:** a cell keeps an undoing by name while it has a drain of that name at any site. It needs format 7.
- **Cost:** an undoing for a neighbour's namesake also reaches a session that is listed under the same name.
- **Test:** `TestASessionIsUndrainedByTheNameUnderWhichItIsListed`.

# Commands that are interrupted

Three commands of 0.6.0 could not be finished after a kill or a full disk: [`backup --follow`](bugs/follow-killed-early-cannot-resume.md), [`restore`](bugs/restore-beside-follower-cannot-resume.md)
and [`cert authority switch`](bugs/full-disk-breaks-authority-switch.md). Nor could [`init`](bugs/killed-init-cannot-finish.md). `cases/backups/interrupted-commands-finish` tries others in the same way.

| Commands | Interrupted by |
|---|---|
| `init`, also with `--update` and `--for-restore`; `cert issue` and `revoke`; the three steps of `cert authority` | 0 to 23 free blocks, and a kill at a thread's first to nineteenth sync |
| `admin add-home`, `move-home`, `add-space` and `quota` | A kill after 10 to 300 ms |
| `backup` | Those kills, and 0 to 6 free blocks |

In three runs, 235 to 244 of 429 commands were interrupted, and each was done after one repeat. Syncs are counted for each thread, so a run may miss some.

Once, outside the case, we also killed and repeated `admin grow`, `drain` and `retire-site`, which finished. `format`, `forget`, `vouch`, `open-home`, `retire-pool`, `retire-region`,
and an `apply` or `finish-upgrade` with something to change, were not tried.

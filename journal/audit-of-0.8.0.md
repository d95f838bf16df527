# An audit of 0.8.0

This check is model-made, by a tester that wrote none of the product. It ran real processes on four cores of a busy machine, mostly two fleets at a time.
It saw no lost write, repeated fence or second believer. It broke the rule on failed acquires in three ways, and 0.7.0's nodes show all three.

## What it found

| Breach | Shown by | State |
|---|---|---|
| **An heir writes the record before the late cancel.** It [stays in the caller's pool](bugs/written-before-its-cancel.md), and the failed caller inherits it | `SCENE=heir`, in Go, Python and Java. With heirs that write, 12 of 1,123 groups of records ended in the wrong place under random faults, and a failed caller held 3 | Open |
| **A caller closes its session while it is cut off.** Its [cancel is never sent](bugs/close-drops-its-cancels.md), and its next session gets the record by failback | `SCENE=close`, in all three | At `63fa3eb6`, fixed for Go and open for Python and Java. Those were [fixed after this test](bugs/close-drops-its-cancels.md). Their receipts end with the closed session, and the sidecar does not go on with the cancel |
| Nine late cancels of one record leave it in the callers' pool. Eight do not | `SCENE=stack` | Open |

Once, a paused Java caller's `request` succeeded with a lease that was never held, and the bundle did not fail back to it (seed 8007). That looks like the rule for grants that were not heard of.
It was not traced, nor tried on 0.7.0.

## The promises

They are those of [promises.md](../docs/promises.md), the client's and the sidecar's pages, and the changelog.

| Promise | Checked by | Result |
|---|---|---|
| Fences rise, and old ones are rejected. Saved writes reach the next owner | The audit, the checked cases, `dense-life` | Held |
| One believer. Reads, watches, feeds and followed backups are true. What is refused never applies | The audit, the checked cases | Held |
| Failover in 15 s, or a refusal | The same, and `dense-life` | Held. The slowest that a run printed took 10.9 s |
| A failed acquire leaves no trace, and costs no other acquire its record | `failed-acquires`, `late-cancels` | Broken as above |
| A list across homes is whole, ordered and current | `lists-and-counts`, `dense-life` | Held, in 2,650 lists with 625 moves |
| Searches and counts are fresh, and whole unless flagged | `lists-and-counts`, the audit | Held, in 14,309 counts. Of those 8,865 were flagged, and 3,566 had only one right answer |
| A fleet of 0.7.0 rolls forward under load, and sound replicas are found alike | The audit, `dense-life`, `lists-and-counts` | Held |

## The runs

The new checkers are in `experiments/audit080`, but for `late-cancels`, whose scenes are now `cases/cancels`. Each takes `bin/kestrel` as its argument, or the program of 0.7.0 where a row says so. They always use today's libraries.

### `failed-acquires`

A group is one record or a bundle. It is judged if every call for it failed. *Granted* counts those whose fence rose meanwhile, for a caller or an heir.

| Environment | Build | Failed calls | Judged | Granted | Result |
|---|---|---|---|---|---|
| `ROUNDS=1` | Before `2bafaa8f` | | | | No verdict: the checker awaited health while records had no heir |
| `ROUNDS=1` | The same | 703 | 221 | 171 | Held |
| `SEED=8001 ROUNDS=5` | The same | 3,946 | 1,231 | 845 | Held |
| `SEED=8002 ROUNDS=3 GROUPS=800 MOST=2 FAULTS=side-kill/deafen,side-pause/cut-region,kill-leader,cut-node/move` | The same | 4,065 | 1,929 | 880 | 27 flags by the checker's fault, see below |
| The same | 0.7.0 | 4,063 | 1,928 | 964 | 34 flags of that kind, 6 other misplaced groups, and 4 that a failed Python caller held |
| The same, with the checker corrected | `2bafaa8f` | 4,066 | 1,934 | 886 | Held |
| `SEED=8003 ROUNDS=4 GROUPS=600 FAULTS=side-kill/deafen,cut-caller,side-pause/split,kill-all/move` | `bd225704` | 6,147 | 2,274 | 57 | Held, but the cells were mostly down |
| `SEED=8004 ROUNDS=4 GROUPS=600` | `bd225704` | 5,393 | 1,807 | 1,126 | Held |
| `SEED=8005 ROUNDS=4 GROUPS=600 FAULTS=side-kill/deafen,cut-caller,pause-caller/split,kill-leader,pause-node,cut-node/move` | `bd225704` | 5,747 | 1,990 | 435 | Held |
| `SEED=8006 ROUNDS=3 GROUPS=600 HEIRS=2` | `63fa3eb6` | 3,684 | 1,123 | 785 | **Failed:** 12 misplaced. Only in this run did heirs write all that they inherited |
| `SEED=8007 ROUNDS=3 GROUPS=600` | `63fa3eb6` | 3,598 | 1,136 | 785 | **Failed:** the one failback above |
| `SEED=8008 ROUNDS=4 GROUPS=600` | `556a6913` | 5,035 | 1,688 | 973 | Held |

The checker had demanded that a released record be free even if its owner was cut off and its release failed. It now also allows the owner's pool in that case. Nobody else has reviewed that change.
It judges the records that callers have won, and the rest of a waiting bundle, from seed 8003 on.

### `late-cancels`

| Environment | 0.7.0 | `bd225704` | Its control | `63fa3eb6` |
|---|---|---|---|---|
| `SCENE=heir` | Failed | Failed | Held | |
| `SCENE=heir CALLER=py`, and `java` | | Both failed | | |
| `SCENE=close` | Failed | Failed | Held | Held, also with `REOPEN_AFTER=0`, and with that and `OTHERS=30` |
| `SCENE=close CALLER=py`, and `java` | | Both failed | | **Both failed** |
| `SCENE=stack` | Failed | Failed | | |
| `SCENE=stack CALLERS=8` | | Held | | |

### The rest

All of these held. They ran at `bd225704`, unless a row names another build. `OLD` is the program of 0.7.0, and `SMALL` stands for `-fleet 2,2,2 -pace 100ms`.

| Command | What it did |
|---|---|
| `SEED=8201 dense-life` | 120,000 records in one cell. Heirs had written all after 3.4 s, and after 3.8 s once three voters had been emptied and copied |
| `SEED=8202 OLD=OLD dense-life` | The same after a roll: 5.1 s in the mixed fleet, then 3.6 and 3.8 s |
| `ONLY_MOVE=1 dense-life`, and on 0.7.0 | Moving 60,000 records on crowded cores held writes for 8.1 and 8.7 s, and put their leases in doubt, as the manual allows |
| `SEED=8101 SECONDS_OF_LOAD=100 lists-and-counts` (`2bafaa8f`) | 736 lists, 3,402 counts |
| `SEED=8102 SECONDS_OF_LOAD=160 OLD=OLD lists-and-counts` | 859 lists, 5,505 counts |
| `SEED=8103 SECONDS_OF_LOAD=160 lists-and-counts` | 1,055 lists, 5,402 counts. Nodes that restarted late in it ran `63fa3eb6` |
| 0.7.0's `audit -binary OLD -next bin/kestrel -seed 8301 -rounds 8 SMALL -whole -large 20 -overlap 2 -faults kill,pause,empty-disk,old-disk,controller,isolate-site,move-home -beside roll` | 69,218 saved writes |
| `audit -seed 8302 -rounds 7 SMALL -whole -python python -java CLASSES -overlap 3 -faults controller,pause,kill,dark-region,move-home,empty-disk,one-way-region -beside member,sidecar` | 69,371 saved writes |
| `audit -seed 8303 -rounds 7 -fleet 3,3,3 -pace 100ms -whole -guests -feeds -backup -large 20 -overlap 3` | 80,245 saved writes |
| `audit -seed 8304 -rounds 7 SMALL -whole -holds -python python -guests -overlap 3 -beside move-home` (`63fa3eb6`) | |
| `cases/promises/checked-promises bin/kestrel 8401 120 pools=pq large=1` | 19,800 saved writes, 48 faults |
| `cases/promises/checked-promises bin/kestrel 8403 100 fast=1` (`63fa3eb6`) | 45,236 saved writes, 30 faults |
| `SEED=8701 SECONDS_OF_LOAD=120 cases/history/checked-history` | 29,659 saved writes |
| `SEED=8702 SECONDS_OF_LOAD=100 cases/history/checked-history` (`556a6913`) | 25,880 saved writes |
| `SEED=8601 cases/permits/checked-believers` | 3,993 saved writes and 17 moves, but only 12 grants |
| `checked-more bin/kestrel 8402 90` | `checked-promises` with sidecars and backups: 19,642 saved writes, 50 faults |
| `SEED=8501 checked-fleet-life` | Twelve sites: 10,027 saved writes, 2 faults |
| `SEED=8502 STEPS=region_cut,new_disk,node_pause,all_power,rolling_restart checked-fleet-life` (`63fa3eb6`) | 15,341 saved writes, 5 faults |

The last three use checkers of earlier audits, which are not in this repository.

## What it did not test

- Fleets of over twelve sites. So sponsors, canvassers, standbys' room and leaders' placement only ran at a size where they matter little.
- Overload on purpose, nodes that ask their neighbours about it, caps on memory, and narrow links.
- A replica that really differs. The comparison was only seen to raise no false alarm.
- Power cuts that drop unsynced data, skewed or frozen clocks, and recoveries of cells.
- Provisional grants that are pending across `finish-upgrade` or a restore, and failed acquires through `hold`, reservations or Python's HTTP client.
- `lists-and-counts` and `dense-life` were never seen to catch a planted fault.

# A test of permits from outside

A model-run test of 68ec9064, by a tester that wrote none of the code. Nine nodes and their controllers ran as processes, with round trips of 80 and 120 ms between three regions.
Up to eight fleets shared four cores with other work. Most faults ran once, so a pass says little about races.

## The promises

Fences rise. An heir finds every saved write. Beliefs never overlap. An owner that is stopped or cut off is replaced in 15 s.
An outage of up to 1 s brings neither a failover nor a doubt. No healthy owner is evicted.

## What held

With `KESTREL_PRESENCE=on`, on e523ea68, `history/checked-history` and `wide/checked-{failovers,history-wide,machines}` found no breach in 87,409 saved writes, with one seed each.

The new `wide/checked-weekly-faults` records grants, saved writes, and beliefs every 20 ms. Its load is light: about 8 writes a second for each owner. Seconds until the heir works:

| Fault | Default TTL | 2 s | 10 s |
|---|---|---|---|
| The controller is killed | 0.2 | 0.2 | 0.2 |
| It is paused | 1.7 | 2.0 | 10.0 |
| Its site reboots | 1.6 | 1.9 | 9.9 |
| Its site is cut off as the record arrives | 1.7 | 2.0 | 10.0 |
| Or just after its home has moved | 2.2 | 2.2 | 10.1 |
| Its region is cut off | 1.7 | 2.0 | 10.0 |
| Its site hears nothing | 5.7 | 6.0 | 11.5 |
| Its site loses TCP | 9.4 | 9.4 | 11.4 |

Nobody was evicted or in doubt after: 0.95 s without the owner's site, its region or the leader, also six times in a row and just after a grant or a move; a pause of 0.9 s;
a sponsor's restart; a restart, crash or 10 s pause of the owner's node; a reboot or 10 s pause of the leader; 10% loss; no UDP; 600 ms more on the round trip.

Clients of 0.5.0 passed seven of these faults. A `hold` that is killed, alone or with its guard, ends its program before the heir's starts.

## What did not

**A paused guard outlives `hold`** (`failover/paused-guard-outlives-hold`). If `lease-guard` alone is stopped and `hold` is then killed, nobody is left to signal the program, and it runs on beside the heir's.
It showed in two of two runs, and in one of 0.5.0. It did not in one run with `hold` in a session of its own, probably because the kernel then wakes the orphaned guard.

## Seen once, and not explained

Both came at a load average of about 230 on 32 cores. The machine was quieter for the repeats.

- A paused owner with a TTL of 10 s was replaced after 4.86 s. Its session had opened just after its site's cut of 11 s had healed. Its deadline was not recorded, so it may have been in doubt by then.
  The case now compares each grant with the old owner's deadline. In 46 more such pauses the heir came after 9.8 s or more, and never before the deadline.
  **It was very likely safe.** A TTL counts from the acquire or the last confirmed renewal, and not from the pause. A node just back from an outage may earn only trials of 4 s, which add nothing to the acquire's 10.
  `TestAStarvedOwnerIsReplacedEarlyOnlyOnceItsBeliefHasEnded` stages that outage on starved processors, with pauses and clogged streams. In 6 seeds of 13 the heir came 0.7 to 7.6 s after the pause, always over 10 s after the acquire, and never during a belief.
  500 seeds pass, and it catches a planted bug. We also read for a clock that is read too early, and found none: a replica reads it after it takes its inbox, and a sponsor and a holder under their locks.
- A healthy owner with a TTL of 0.5 s was often in doubt, and once evicted. On a quiet machine neither this commit nor 0.5.0 did either in three rounds.

## A false alarm

The checker once said that two writes had one version. It had counted versions and writes in two readings of a record that was still growing, and now takes one.
In 15 more reboots of a leader under 24 writers, each of 15,771 versions was one more than the last.

## Not tested

Handoffs by name and rescheduled containers, beyond what the older checkers draw; crash loops; the sidecar; search.

# A wrong vouch let a replaced owner write again

- **Found by** the developers, as what was left of [an earlier bug](vouch-accepts-recent-image.md) (`cases/media/wrong-vouch-revives-lease`).
- **Status:** open. The fix below, commit f4ccc817, [was undone](#why-it-was-undone).
- **Showed:** fence 2 was granted, and a wrong vouch lost that entry. A write under fence 1 was then saved, and its owner kept the record.
- **Cause:** an era raised only new fences. The lost entries may have ended any lease.
- **Fix:** before an era's first command, every held record gets a fence that nobody has been given, also in a frozen or arriving home. It stays with its session, which may still believe. The session is told that its lease is revoked,
  and gets the new grant as a *repeated* one, which the protocol already has clients give back. So no library changes, and no timer is needed: a live owner's records move as soon as it has heard, and a dead one's when it expires.
  Positions in sessions' streams leap too, or a session that had read the lost entries would miss the news.
- **Not chosen:**
  - Sparing an owner that still believes. After a stall nearly all are in doubt, and one whose lease was revoked by force may believe.
  - Ending the sessions. A quick vouch would then make two believers.
  - Withdrawing each record, which we had tried before. That keeps it from others for a whole permit.
  - A plain new grant to the owner. An acquire that failed in the stall would make its caller the owner.
- **Cost:** a true vouch ends the leases too. In one run of `cases/media/vouch-strands-records` a standby had the records 1.0 s after it. In two runs with 6,000 records under writes, the last was granted after 2.8 and 2.9 s. The entry took 0.55 s for 130,000 leases.
  A vouch during the upgrade from 0.6.0 takes this effect only at `finish-upgrade`, and ends the leases of that moment.
- **Left,** by reasoning, and all after a false word:
  - If the lost entries held a home's whole departure, two cells serve it. If they held its whole arrival and the source is still frozen, it can arrive again with its old fences (`TestAHomeThatArrivesAgainAfterAVouchStillHasItsOldFences`).
  - An owner whose grant was lost can believe for the rest of its permit, if the vouch comes within 11.4 s. Its writes are fenced.
- **Tests:** the two cases, `TestAnEraEndsEveryEarlierLeaseAndWaitsForItsOwner`, `TestAnEraEndsTheLeasesOfAFrozenHome`, `TestACancelUndoesAnAcquireFromAnEarlierEra`.

## A new bug

An independent model-run test found that the fix strands the record of a client that renews and reads no events (`cases/media/vouch-strands-http-owners-record`).
Only its events have the new fence, and nothing sets a deadline for giving that back.

The cell should save which records an era has given a new fence, and withdraw those that are not given back, as `reclaim` does after a narrowed certificate.
The node must then learn of that from a touch, since such a client may never attach again.

## Tests that changed

These changes are model-made. A second model read them, and found that two tests which wrote under the old fence no longer noticed a cell that served too soon. They now count any answer.

| Test | Change |
|---|---|
| `TestAnOperatorsWordRevivesABareMajority` | It demanded a write under the old fence, which is the bug. In the same 5 s the owner must now get a new lease and write, and the old fence must fail |
| The simulator's model | A write under a fence from an earlier era breaks a rule. Its owner may believe until it hears, but only while the record is still its own. `TestNobodyCanVouchForADiskThatPeersKnowToBeOld` needs that, since it vouches within a permit |
| `TestEachEraRaisesTheFencesOnce` | It releases its first record, which would now take one of the fences that it counts |

## Why it was undone

The drill `burst-reboot` failed with 5,335 false failovers, in its first run on a calm machine after the fix. Since before 0.6.0 it demands that a true vouch evict no healthy owner, as the manual says.
The fix also stranded the records of plain HTTP owners, and could make `finish-upgrade` end leases. All three follow a true word, while the old bug needs a false one and a restored disk.
We did not change the drill. The fix's own tests and `vouch-strands-records` went with it, and the simulator's model is as it was.

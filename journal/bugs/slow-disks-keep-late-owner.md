# Connections broke at round trips of over a second

- **Found by** `cases/failover/slow-disks-keep-late-owner`, in 2 runs of 13: with syncs of 1.5 s and round trips of 2 s, nobody could act on a record for 18 and 20 s.
- **Showed:** the cell saved the owner's touches, but their answers never came. The node sent them again, and each repeat voided an expiry.
- **Wrong guess:** that the node threw the answers away with a stream that it had left. We had it take them (`experiments/left-touches.patch`), and 1 run of 18 still took 17.8 s.
  The simulator never showed the fault, which should have told us sooner.
- **Cause:** the connection to the leader broke some 5 s after the delay began, in 7 runs of 8, and a new one takes 6 s. We cap the kernel's wait for a retransmission at 1 s, and end a connection after 4 s of them.
  With longer round trips, we infer, every packet is sent twice, so the retransmissions never end although everything arrives.
- **Fix:** both limits grow by the whole seconds of the kernel's own estimate of a round trip. A busy connection already reads that every 400 ms.

| | Runs | Broke | The longest |
|---|---|---|---|
| With the patch | 8 | 7 | 12.6 s |
| With the patch, and a longer cap | 10 | 4 | 9.4 s |
| Without the patch, and both limits longer | 16 | 2 | 9.3 s |

- **Cost:** a dead connection on such a path is noticed later by as much.

## What is left

With 6 to 14 cases on four cores, 4 runs of 39 still took 15.5 to 19.4 s. With the cases' former delay line, 3 of 52 failed, one after 28.8 s.
In 48 runs whose logs were compared, the owner's node said that no leader answered over TCP in 20. All 7 failures were among those.

**Wrong guess:** that the connection's time-out still grows too little. With four times the growth, 6 runs of 24 failed, beside 1 of 24 without.

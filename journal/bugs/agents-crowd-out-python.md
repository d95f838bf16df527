# Python's writes ended as unknown at a node's limit of connections

- **Found by** the developers, by reading; `cases/clients/agents-crowd-out-python` then showed it.
- **Showed:** beside 140 agents, 5 of 6,414 writes were unknown. No lease was lost.
- **Cause:** a node [holds two connections](own-connections-leave-no-spare.md) of each session and closes others for room. Python writes on further ones, and sent no write twice.
- **Fix:** `Lease.put` gives its write an ID and sends it again, up to five times, if its connection is closed. After that only the cell's own verdict is a refusal.
- **Rejected:** holding those connections too. A controller with many threads could then take the seats that are kept for a failed neighbour's sessions.
- **Cost:** none measured. Other calls are still sent once, and may end as unknown there.
- **Test:** `test_a_write_whose_connection_is_closed_applies_once`, which failed without the fix, and the case, which then saved all 9,353 writes.

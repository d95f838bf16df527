# Python's `Identity` starved renewals

With 16 computing threads, a lease under `kestrel.Identity` was in doubt at 25% of looks, against 2 to 3% under an `SSLContext` (`platform/python-identity-starves-renewals`).
Each request looked at four files three times. Every `stat` gives up the interpreter's lock, and then waits for it behind the computing threads.

A connection that is open now uses a look of up to half a second ago. A new connection still looks afresh, so it never trusts a node that the folder has revoked.
The case then showed doubt at 0.0% of looks (one run). A thread of its own for all looks would not survive a fork.

## On a host that withholds time

The case later failed in CI, at 13.8% of looks where 10% are allowed. The code of renewals was still that of 0.7.0, and in our traces each answer confirmed the renewal before it, as it should. We ran no node of 0.7.0.

| Calls that give up the lock, in a late renewal over TLS | Before, by reading | Now |
|---|---|---|
| Looks at the identity's files | 0 to 8 | 0, since a thread of the session makes them |
| Sending | 4: a poll and a write for the head, and again for the body | 1 |
| Receiving | 1, or 3 if the answer has yet to come | The same, or 2 if it came while the thread waited for the lock |
| A sleep of no time | 1 | 0 |

`test_renewals.py` counts them. We expected that to be enough, and the first run then lost its lease. Waiting threads get the lock in no order: in a trace, a wait took about 0.3 s, and one took 2.7 s.
No count of calls helps against that, but more waiters do. So a session whose wakes are late while its process computes starts three spare threads, each with a connection. The first to wake makes the next renewal.

These runs had two cores for the six nodes and the owner. A program took 40% of each core away, in spells of 10 or 40 ms on average. The hypervisor withheld more: 26 to 49% of the rest, in the five runs where we read it.

| Looks in doubt, for each run | Spells of 10 ms | Spells of 40 ms |
|---|---|---|
| Before | 39.6% | 40.7%, and a lost lease |
| Fewer calls alone | A lost lease, twice | 14.1% |
| With spare threads too | 1.7%, 0.0%, 0.0% | 5.7%, 1.3%, 0.0%, 5.9% |

With 50% taken away in spells of 40 ms it was 9.2%, and with none 0.0%, in one run each. We did not try spare threads alone. Until they have connected, which took 2 to 3 s in a trace, the session has only its one thread.

| Not built | Why |
|---|---|
| The node holds its answer until that renewal is confirmed | It saves a cycle of three, but needs a new field, and one long wait still ends the lease |
| Spare threads from the start | Every session would take more of its node's connections |
| A shorter switch interval | It is the program's setting |

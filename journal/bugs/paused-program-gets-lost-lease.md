# A paused program's acquire succeeded with a lost lease

[The third audit](../third-audit-of-0.8.0.md) paused a Java program for 4 s, and saw `request` succeed with a lease that it never held. Python had the same fault.

The sidecar answers as soon as its own library holds the lease. The answer waited in the socket while the session expired, and the program then returned it to its caller.
By reading, no renewal had followed the grant, so the cell [rejected it as unheard](../provisional-grants.md#the-rule), and the record did not fail back. The caller had been told the opposite.

| Option, each judged on paper | Why it lost |
|---|---|
| The sidecar answers once a sign of life shows that the grant was read | It adds up to 50 ms to every acquire, and the pause can still fall after that sign |
| The library fails any acquire whose lease is not held as the answer is read | A doubt that passes would cost a waiter its turn |
| The cell counts the grant as heard | The caller still gets a lease that is over |

The libraries now do what Go's does. An acquired lease is hidden until it is first held or recalled, and only then does its call succeed. If it ends first, the call is withdrawn, and made again if it has no time limit.
A lease that is held as it arrives waits for nothing.

A withdrawal did nothing once its lease was lost, which would have left the record in the caller's pool. So the sidecar now remembers lost leases for 200 signs of life, and `Lease.Withdraw` cancels their acquires too.

Three scripted tests in each language and `TestProtocol/withdraw-lost` failed before. `failed-acquires` with seed 10302 now holds, in one run with three such pauses. Our first design only delayed the answer. It would have shown `granted` to a caller whose acquire then failed, which the audit forbids.
Java's second try also renumbered a request that its link had yet to forget, and one of the new tests hung on that.

A pause just after the lease was first held can still cost it before the cell has heard, as in Go. So can one with a library of 0.7.0.

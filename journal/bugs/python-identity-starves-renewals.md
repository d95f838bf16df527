# Python's `Identity` starved renewals

With 16 computing threads, a lease under `kestrel.Identity` was in doubt at 25% of looks, against 2 to 3% under an `SSLContext` (`platform/python-identity-starves-renewals`).
Each request looked at four files three times. Every `stat` gives up the interpreter's lock, and then waits for it behind the computing threads.

A connection that is open now uses a look of up to half a second ago. A new connection still looks afresh, so it never trusts a node that the folder has revoked.
The case then showed doubt at 0.0% of looks (one run). A thread of its own for the looks would not survive a fork.

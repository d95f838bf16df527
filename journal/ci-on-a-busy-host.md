# CI on a host that withholds time

## The problem

CI failed four cases and a test, and took 87 of its 90 minutes. A development machine of the same kind showed why. Its host withholds either nothing or 35 to 55% of the processor time, in spells of minutes, whatever the machine's own load.

We ran the 188 cases of CI that must pass and share cores, in such a spell, with a further 25% taken by real-time threads. 181 passed.

| Failed | Cause |
|---|---|
| `python-identity-starves-renewals`, `cut-waiters-fail-one-by-one`, `one-slow-disk-delays-failover` | The product's. Each was fixed |
| `short-jobs-delay-bench`, `six-voters-outlive-reboot`, `notice-strands-session` | Not traced. A build and tests under the race detector shared their cores too |
| `python-keeps-lost-lease` | Its move of 120 MB failed once, which is not traced. In six more runs it succeeded, in 2.3 to 13.8 s |

The cases of slow disks, which CI had failed, were mostly [slowed by their own injector](review-of-slow-disks.md).

## The cases that need whole cores

In a spell, `overload/burst-collapses-busy-heirs` had no verdict in four runs of four. Its fleet could not even be set up in 100 s, and 0.7.0's collapsed in trying.

| Option | Verdict |
|---|---|
| Skip them on such a host | Rejected. A test of real overload must stay in CI |
| Have the kernel poll in place of halting idle cores | Not tried. It changes the machine, and takes time from the host's other guests |
| Run a failed case again | Rejected. That hides faults |
| Run three at once, to save ten minutes | Rejected. They are the least able to bear it |
| **Run each once, in the first lull between steps, or else last** | Chosen. The probe looks only at the host, before the case begins |

A host that has no lull in 80 minutes still fails CI.

We gave `density/repair-kills-small-nodes` 240 s for its set-up in place of 90, and took that back after [a review](last-review-of-0.8.0.md). A set-up that is too slow now counts as one, where a restart before it had passed for the fault.

## Time

Four audits run at once, not three, which makes three waves of four. The planner's longest model has one thread, and no longer runs a second time under the race detector. A run that is late puts two cases on each four cores, as a quiet one does.

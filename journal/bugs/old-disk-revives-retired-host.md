# An old disk revived a host that had retired

In [the third audit](../third-audit-of-0.8.0.md), a host retired just before its cut-off region rebooted. Its site later got an old disk, and was flagged to the end of the run. Four scripted tries had not repeated that.

That run's history is gone, but the simulator shows the same flag, and needs no reboot for it. The disk must be copied while the host's enrolment waits in the outbox: for up to a second in the calm, and throughout a cut.
The host is then listed, retires and is removed, which leaves nothing in the list. A node that starts on the copy enrols it again. Four of CI's ten audits can draw an old disk.

| Option, each judged on paper | Why it lost |
|---|---|
| The checker excuses it | The flag is real, and stays until an operator ends it |
| A removal leaves a struck listing | Lists grow to 21,000 entries as hosts come and go, and a restore brings back strikes of hosts that have returned |
| The node trusts a list whose revision is higher than its disk's | Other sites' strikes raise that too, so a new host could be hidden |

Each amendment now leaves a receipt in the list: one struck host for each run of the node, whose serial is the version of the outbox that was sent in full. A node that finds the receipt for its disk leaves those enrolments to the list.
Cells of earlier releases store it like any strike, so it needs no format. It costs one more row in each amendment.

`TestAnOldDiskRevivesNoHostThatHasRetired` shows the fault, and `TestAnOldDiskHidesNoHostThatIsSilent` the other side. Two tests that counted a list's rows now count those that are not struck.

## The audit's false `failover`

Seed 10004 killed a sidecar during its member's first acquire, and then demanded an heir for a record that had never had an owner. The first round began 6 s after the members had started, however far they had come, so CI's `audit-languages` could meet that too.
The first round now waits until each member has written its record, and the run fails if that takes 90 s. No rule of the checker has changed.

# A leader gave way, and took that back a tick later

**Symptom.** `failover/narrow-leader-stops-cell` failed in four runs of six on crowded cores, on builds from before and after the witness. The leader gave way every 5.6 s, and no election followed.

**Cause.** Followers that rest count each other as heard only while they have a leader. So when it gave way, each said for a round trip that it had no majority.
The leader then struck them all from its successors, and led on.

**Fix.** It strikes none out in the first 1.1 s.

**A wrong guess.** We first took the appends that were still leaving its link to keep the voters ahead of each candidate. With those dropped, one run of seven still failed.

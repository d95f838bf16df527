# A key space's prefix opened another space

**Problem.** The manual's `--prefix subscribers.` was matched as plain text, so it also opened `subscribers.eu`, whose homes are `subscribers.eu.00` to `.63`.
`fleet/space-prefix-opens-other-space` read and held such a record in 3 of 3 runs. `nyc` opened `nyc2/` in the same way, and the manual only warned of that.
Five places had their own copy of the match: the cell's deal, the survey's stretches, the planner's reach, the key that a client probes with, and `limits.Covers`.

| Option | Verdict |
|---|---|
| Refuse a space whose name begins with another's | Leaves clusters that have both, and `nyc2` |
| Have the node expand a space into 64 prefixes | No new log format, but every attach and standby report grows 64-fold, and saved sessions keep the old text |
| Refuse a prefix without `/` when it is issued | Certificates that exist stay open, and spaces need 64 flags |
| **A prefix names whole homes** | Chosen. `limits.Opens` says which names a prefix allows in one home, and every other check is written with it |

The cell reads prefixes so from `Format060`. Older entries replay as they did, or replicas would disagree on who inherited.

A list across homes was the one call that could not just be allowed or denied: `subscribers.` must still list its space. It now leaves out the homes that the caller may not read.
For the same reason a list of a space's prefix gives that space alone, also to an operator: `Space.Prefix` is documented for lists.

The survey cuts keys into stretches that each certificate covers wholly or not at all. Cutting round each of a space's homes would give the planner up to 64 kinds of lot in place of one,
so it cuts round the strangers instead.

**Cost.** A prefix such as `nyc-`, meant for several homes, now opens none. No page offered that use. The changelog has the step.
A bare `subscribers` does not open the space either: a home and a space may share a name, and belong to different teams.

# What still serves releases before 0.7.0

**Problem.** 0.8.0 has to run beside nodes and libraries of 0.7.0, and to open the disks and backups of every release. Code that serves only *running* nodes or libraries from before 0.7.0 could go.

**None of it was deleted for 0.8.0.** The manual still promises a rolling upgrade from 0.6.0, and over 60 files in `cases/` name a release before 0.7.0. Most removals would break such a case, and the rest are a few lines each.
The list below comes from a search for the releases' numbers and formats, so it lacks whatever no comment dates. Its cases were matched by name, and no removal was tried.

## What could go

| Serves | Where | Cases |
|---|---|---|
| Nodes of 0.6.0, whose feeds date no status | `client/feed_reach.go` and `python/kestrel/reach.py`, 113 lines in all, and a branch of `python/kestrel/feed.py` | `feeds/old-node-says-current-while-cut-off` |
| Nodes of 0.6.0 that refuse `sent_at_us` | `takes_sent_at` in the API, and `python/kestrel/session.py` | |
| Sponsors and cells of 0.6.0, which give no clock or round | `core/permit/clocks.go` and `lives.go` | `releases/from-060` |
| Voters of 0.6.0 | Tests of `Format070` in `core/replica/runs.go`, `vouch.go` and `forks.go`, `control/admin/evacuate.go`, `control/steward/duty.go`, `control/backup/read.go` and `node/reads/feed_home.go` | The same, and `make audit-0.6.0` |
| Consumers of 0.6.0, which ignore relabellings | `readsRelabelled` in `node/reads/feed.go` | `feeds/old-consumer-keeps-stale-labels` |
| A guard of 0.6.0 inside a newer one | `cli/supervise/program.go` | `runtimes/old-inner-hold-stays-paused` |
| Libraries before 0.6.0, which carry no address | `recoverAddress` in `node/gateway/prefixes.go` | |
| Go libraries before 0.5.0, whose `after` means something else | `negotiable` in `node/gateway/write.go` | `history/after-on-operate-follows-refused-write` |
| Libraries up to 0.4.0, which flag unknown gaps | `rewordLostHosts` in `node/search/api.go` | `search/old-tool-flagged-by-dead-host` |
| Nodes of 0.3.0 | The default credit in `shared/pipeline/pipeline.go`, and `releasedPacketVersion` in `net/transport` | |

The first step is to require 0.7.0 with its format on, as an upgrade step. The first four rows can then go together.
The tests of `Format070` need more care, since a stopped fleet of 0.5.0 or 0.6.0 still starts in format 6, and groups are founded in it.

## What looks old, and must stay

| What | Why |
|---|---|
| A client with no clock, in `core/permit/clocks.go` | `sent_at_us` is optional for any client of the bare API |
| `core/lease/formats.go` and `upgrade.go`, and about 150 uses of `s.has` | An old disk's log may have entries that another voter has already applied. [They cannot be converted as it opens](old-formats.md) |
| `core/probation`, `node/host/alone.go` and `size.go`, `node/search/roll.go`, and the old cases in `disk`, `net/mapcache` and `control/backupfile` | They read old disks and backups. They are not in one place, since several need a quorum or a peer's answer |

# A small voter that restarts under large writes takes minutes to catch up

- **Found by** the developers, with the drill `memory-cap`. Three causes are fixed, and it is **open** on a machine whose disk is swamped.
- **Showed:** in about half of the runs, a voter of 256 MB that restarted under 5 MB/s of 1 MiB writes was still catching up after 3 minutes. In others its cell saved nothing for over 20 s.

A build that logged each follower's progress, and each checkpoint's steps, showed these. None is new since 0.6.0. The first four stuck runs were not traced.

| Cause | Fix | Test |
|---|---|---|
| The leader [sent entries that had been replaced](replaced-entries-read-back.md), so the voter was set aside and copied the state again | See there | `TestEntriesThatWereReplacedAreNotReadBack` |
| A small node rewrote its whole state for every three checkpoints of 5 MB: 5.8 GB of compactions for 300 MB of writes. Followers whose checkpoints were late dropped all appends | Below about 1.3 GB of memory, the level that checkpoints are merged into is smaller: 36 MB at 256 MB. Levels of 25 and 51 MB took 1.4 and 1.8 GB | `TestASmallNodeDoesNotRewriteItsStateForEveryFewCheckpoints` |
| A checkpoint ended only once its log files were removed, with a sync or two for each. On a busy disk that was 3 s of its 5 | They are removed beside it, unless the disk is short of room | `TestACheckpointDoesNotWaitForItsLogToBeRemoved` |

**Cost:** with those levels, the tables of a state of 300 MB took up to 360 and 420 MB between compactions, not 310.

## Runs

All shared one disk with other tests.

| Build | Passed | Failures |
|---|---|---|
| The first two fixes | 12 of 13 | The cell saved nothing for 22 s, while other cells' writes took 250 ms longer than usual. Not traced: a delay of 250 ms on each sync stalled it for at most 5.7 s, and 2.8 s with the third fix |
| All three, and the pauses below | 4 of 6 | The machine's load was up to 300, and its host withheld up to a third of the time. In one a copy took 170 s. In the other the first 300 MB took over a minute. Bystanders' writes failed in both |
| All three | 1 of 1 | |

## Failed attempts

- Twice the window of bytes in flight changed nothing.
- Pauses between checkpoints, from half of the limit at which they wait for compactions, were to turn one long stall into short ones. We could not show a gain, nor rule out that they slowed the run above, and took them out.

## What is left

A leader takes large writes while it has room itself, though its followers have none. They then drop the small writes too. It could refuse large ones on their word.
A copy also waits for several syncs for each chunk, so slow syncs set its pace.

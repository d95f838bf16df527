# Keeping fences rising across restores and recoveries

## The problem

A device outside Kestrel remembers the highest fence it has seen. After a restore, every new fence must
be above that, and the backup does not know it. Three kinds of fence are invisible to a backup:

1. those that the old cluster granted after it was taken;
2. those of an earlier restore of the same backup, or of another;
3. those after a cell recovery that came later than the backup.

Adding a large constant to the backup's counter covers the first. Nothing computed from the backup and an
empty cluster can cover the second: two restores have the same input, so they produce the same fences.
Some state must outlive the clusters. These options were reasoned through, and only the last was built.

| Source of the generation | Why not |
|---|---|
| The backup's, plus one | The second restore of a backup repeats the first one's fences |
| The wall clock | One wrong clock breaks the promise, or spends the range. And 9 bits of days last 17 months |
| Random | Unique, but not higher |
| Asking the old cluster | It is gone; that is why there is a restore |
| A counter inside the backup file | Other backups of the same fleet do not see it, and backups should be read-only |
| The operator, checked against the backup, the cluster and a ledger | Chosen |

The flag has no default although the ledger could supply one. A missing ledger looks exactly like a first
restore, so a default would be silently wrong in just the case that matters. The ledger is written before
the cluster is changed: a crash can waste a generation but not hide one.

The ledger first let "the same cluster" claim its generation again, to resume. It knew a cluster by its ID, and sites that are
wiped and formatted from the kept files have the same ID: a second restore granted the same fences. Now a cluster resumes
only if its own root is already in that generation. That alone would waste a generation whenever the command dies between the ledger
and the root, so the ledger also keeps the cluster's [incarnation](cluster-identity.md) until it has seen the cluster enter.

## Homes that wait for a backup

A recovery opened a home with no survivor empty. A controller under a supervisor took a blank record within seconds, and the
restore was then refused, because it overwrites nothing. Letting a restore overwrite would not have undone the controller's work on a
blank value. So such a home stays closed. It needed no new state: it is a home in mid-restore from a backup that never sends a page.

Keeping the authority across a restore made the same fault general. New certificates had been what kept controllers away from the
empty cluster. Such a cluster is therefore founded with its homes closed. A restore used to let the regions create the homes that the
cluster lacked, open and empty for a moment. It now places them itself, under an epoch that no region acts on.

## Recoveries must not spend generations

The first plan was for a cell recovery to raise the generation too. That creates the third kind above: the
operator would have to count recoveries that no backup and no ledger saw. So a recovery stays inside the
generation and leaps 2^35, from the highest of the root's floor and every counter that can be read, and
records the result as the root's floor in the commit that retires the cell.

The floor matters because counters travel. A home that left a recovered cell for the lost one, unseen by the
survivor, took an earlier leap along. With every leap in the root, the lost cell can be ahead only by
ordinary grants, and 2^35 of them take four days at 100,000 a second. That is a bound on work, not a
clock. 2^44 / 2^35 leaves 512 leaps, and one that would cross into the next generation is refused.

The same number serves as the homes' new epoch and least revision, which have the same problem: the lost
cell may have used values that nobody saw.

## Cells that do not exist yet

Raising every cell is not enough. A home that was added after the backup can be added again later, in a cell
founded later, whose counter starts at zero. Giving the floor to a cell's founders fails, because all
of them must found it from identical bytes while their maps may differ. Instead the floor travels with the
*home*: from the root to the region in the change that assigns it, and to the cell in the command that creates
it. A home that arrives by a move already brings its counter.

## Wrong turns in the recovery

**Staging in the target first.** Copying the survivor into the target cell and only then retiring the old
one needs no file. But if the old majority returns in between, the target is left with a half-installed home
under a huge epoch. A later, ordinary move there would be answered "too late, the move happened", and the
old cell would drop the only copy. So the salvage goes to the operator's disk, the root decides, and only
then is any cell touched. That also made recovery the same code as backup and restore.

**Reading what the survivor has applied.** Applied entries are certainly committed, so this looked like the
safe choice. But a replica saves its commit index only along with its next write. After a restart it has the
last acknowledged writes in its log and never applies them. A salvage now replays the whole log into a
scratch state machine. The price is that an entry which was never committed may take effect.

**Taking a silent replica for an empty one.** A test that crashes every node in mid-move was shown a plan that
said "loses ALL its records" while a survivor had them all: that replica was still replaying its log, and until
then reported no state. The token, which covers the plan, refused the recovery a moment later. A replica now
says that it is opening, and the survey waits for it.

**Retiring the cell in its region's map.** A region quorum has the same spread over regions as its cells, so
it tends to die with them. The root decides, and the region follows if it can.

What no design could do is stop an old majority that runs in isolation. A cell must work and restart without
its parents, so it cannot be made to ask for leave. Its fences are lower than the new ones, which protects
whatever checks them, and the command says plainly what the operator must make sure of.

## Found by damaging files

Flipping a bit in each file of a small store made Pebble panic with a slice out of range instead of reporting
corruption: before table format 6, a table's footer has no checksum. The store now asks for that format. A
table or manifest that was missing or cut short was not reported as corruption either, so the node would have
exited at every start rather than set the replica aside.

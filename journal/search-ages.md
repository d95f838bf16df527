# Ages and completeness without wall clocks

## The problem

A returned report must be at most 5 s old in true time, after up to six hops, any of which can be
paused for 10 s with the report in its socket buffer. An unflagged answer must hold every host that
kept matching. Neither may depend on wall clocks.

## Ages

| Option | Outcome |
|---|---|
| Stamp on arrival | Wrong. Kept as a planted bug in `searchsim`, where storms show stale answers |
| Count from when the request was sent | Right, but nested requests count a wait twice: a relay that waits 1 s for a dark region would add 1 s to the other regions' reports at each level. Rejected on paper |
| The receiver issues a reading and the sender counts from it | Chosen |

Every message carries the sender's clock, and a lower bound on the receiver's. All ages in it count back
from that bound. A node keeps the *tightest* reading of each peer, not the latest, so one retransmitted
packet ages nothing. The slack is one one-way trip for each hop, and 1% of each interval for drift.

Go's monotonic clock stops while Linux is suspended, so search reads `CLOCK_BOOTTIME`. Through
`unix.ClockGettime` that took a sixth of the search goroutine's CPU, nearly all of it in waking the
runtime's monitor thread. A raw system call avoids that.

## Completeness is a sum that has to fit

A batch covers its site for 3 s and reports are cut at 4.9 s. So a live host's report must be at most
1.7 s old in the batch, or it expires inside an unflagged answer. A node that is paused for 1.3 s
between two timers never notices, and breaks that.

| Option | Cost |
|---|---|
| Tick every 250 ms to notice shorter pauses | Four more wake-ups a second on every node |
| Flag the site whenever a host is 1.7 s late | One retransmission at any host flags its region. In a large fleet that is always |
| Backdate the batch to when its latest live host was 1.7 s old | Chosen. No timer, and a dead host costs up to 0.8 s of the 3 s, once |

A longer pause is noticed by a late timer. It marked the site partial, and [now does so only from 1.5 s](search-flags.md).

Two more cases came from working through the sum, not from tests:

- The library may cut a host from an answer that had just met its limit. That answer is then below its limit
  and not whole. Members send a few spare rows, and if those run out the answer is flagged.
- `--max-age` looks like one more condition, but the promise is about 5 s. A match that it excludes flags the answer.

The first Python client fetched its clock reading after the values were measured, which a paused node
turns into stamping on arrival. It now subtracts the wait.

## Reports that are made but do not arrive

A drill squeezed onto 15 cores gave 1,591 cases of a host missing from an unflagged answer. The examples were of one
site, seconds after its hosts began to report. The node took any host that was silent for 2.5 s to be off, unless a crowd of at least eight
hosts with three reports each fell silent together. The simulator could pause a node or a sender, but had no way to hold
reports *between* two running processes, so it never saw the gap. `HoldReports` does that. On the old code it hides hosts
in three of four cases: a new crowd, a new lone host and an old lone host.

Silence cannot tell a dead host from a slow path, so some rule has to say which is assumed.

| Option | Outcome |
|---|---|
| A report counts once it is acknowledged | Sound and free, but it excuses exactly the starved node. Rejected |
| Better guesses: crowds, late timers, unread bytes in the sockets | What we had. Each misses the queue before the one that it watches |
| A closed connection proves that the host is gone | No: a client redials after a lost keepalive, and HTTP clients after every call |
| Every known host is expected until it retires or 15 s pass | Chosen. One rule replaced three thresholds |

The protocol already had the other half. A report echoes a reading that the node issued, so a sender has spoken to the
node before it has anything to send. That first call now names the hosts, and the agent and the drill's load make no
report until it is answered. The checker did not change.

The price is that a host that dies without a word flags its site for 15 s. At one such
death per host and year, 150,000 hosts would flag 7% of the answers that need the whole fleet, each naming one site.
Orderly stops cost nothing, because the agent retires. We took honest flags over rare ones.

A restart forgets whom to expect. Once storms held reports too, 2 seeds of 400 hid hosts behind a node that had just
restarted. Each batch now carries a hash of the hosts that its site expects, and members keep it. A restarted node
stays partial until its own hash matches theirs. Our first version took "no member remembers" for "no hosts", which
those two seeds refuted; now only a new cluster is spared the wait. We did not write the hash to disk, since an
emptied disk needs the members anyway. One gap is left: a host that joined in the second before the crash is in no
hash, and has only the 3 s that every starting node gives.

At first a node took a freshly formatted disk to mean a new cluster. The audit (seed 403) restarted a node on an image
of such a disk, and found ten unflagged answers that lacked a host. It is the lesson of [coming-back.md](coming-back.md)
again: a disk cannot say how old it is. Now only the launcher that has just created a cluster says so, for one start, and an
installed node's first start may be flagged for 15 s.

Two drills of 40 real nodes, starved with 300,000 hosts and 8,000 queries a second on 8 and on 4 shared cores, then gave no
violation. They flagged 70% and 99.9% of their answers, and 1,570 others were checked for completeness. 600 seeds of storms pass.
We did not repeat the run on 15 cores, and never learnt the kind of the 34 violations of another run.

## Clocks that stand still

A paused virtual machine's clock may stop with it. After a region froze for 26 s, its reports looked a second old, and were returned unflagged. Then its peers'
tightest readings were 26 s ahead of its clocks, and 1% of drift would have taken 40 minutes to wear that off, so their messages could not be dated.

| Option | Outcome |
|---|---|
| Watch the wall clock | It stops too, and a step in it would cost answers |
| A peer's bound on our clock is ahead of it: start a new epoch | Needs a peer that knew us before, and does not tell the frozen neighbours. Rejected on paper |
| Advance the clock to such a bound | A node that has caught up then overestimates those that never froze, and two nodes push each other on for ever. Rejected on paper |
| Keep ages on a time that leaps to the latest reading in any message | Chosen |

Only a node's own reading is adopted, never an estimate, so the fleet's time runs no faster than its fastest clock. A leap looks like a pause, which was already handled,
and it brings the clock to where the peers expect it, which is the whole recovery. It works on a stranger's first message, and spreads through the region by itself. A node starts
at zero, so a restart disturbs nobody. The cost is that one broken, fast clock now ages everyone's reports.

A region that nobody asks would hear nothing, so the regions form a ring, and each member is sent a heartbeat a second from the one before. What remains cannot be seen from inside:
the moment between the thaw and the first message from outside. The simulator's test excuses the frozen sites' own queries for those 3 ms, and no others. All its cases
fail with the leap taken out. We have not frozen a real machine.

The library had two siblings of the fault. A refused report was dated again by a newer reading, which hid a freeze of its host; and a bound on a node that had lost time was kept for ever.

## Counting

Members could count for themselves, but a host that has moved is at two sites for a while, and reports expire
on the way to the caller. A count therefore moves IDs, and the library counts them.

## Misspelt names

"No host in the pulled groups has this name" is no evidence: `cpu > 99 and gpu = a100` may pull a group
without a GPU. So each batch lists all the names that its site has seen in ten minutes. And
`not exists draining` is a fair query when nothing drains, so an unknown name is an error only when the
answer is empty and complete.

## How it is checked

Every report of the load follows from a seed, so the log holds one entry per site and second, and the
checker recomputes the values. It expects a host whenever its reports were *sent* regularly, acknowledged
or not. Excusing unacknowledged reports would have excused exactly the paused and restarted nodes.
Seven bugs planted in the simulated protocol and eleven in histories are each noticed.

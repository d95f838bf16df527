# Changing voters without losing the majority

## The problem

The old voters alone commit the entry that starts a change, and cannot take it back. In 313 of 58,000 simulated runs, a
change or a ballot left the sites that had been a majority at the split without one. In one more the leader
began the change 2 s *after* the split. A paused site had woken deaf, read the pulses that waited for it, and
said that it heard the leader.

## What cannot be avoided

Let A, B and C be a majority of the old voters, and D, E and F of the new. Both must never act, so the first three must at
some point send a message that gives up their right. If the split swallows it, they cannot tell that from a split just
after it arrived, and must stay still. The others never got it, and must too. Every protocol has such a message. Letting
the old voters abort a joint membership would only make it the next entry.

## What can

| Rule | Why |
|---|---|
| Before it moves a vote, the leader appends an empty entry, and waits for a majority of the new voters to have it | A change can then follow a split only if that entry left before the split. Pulses that echo a nonce would do too, but need a new message. It costs a round trip and a tick |
| No step passes through voters that one region could outvote, unless the start or the end does | Three voters used to become five by way of four, two of them in one region. Newcomers now wait for each other, and a surplus leaves at once |
| A site that only takes a new identity does so alone, and at once | Its old identity is dead, so every working majority stays one. Joined with a move, it stranded four sites of five after a ballot |

The simulator now excuses a run only if the change had been sent before the split: 1,330 of 400,000 (0.33%), where it excused
0.54% before. Its faults are drawn to changes, and it heals a bare majority of its own choice. `TestRegionLostAtAnyMomentOfAChange`
has no excuse.

One excused kind was not covered by the proof: a ballot gave a site back its old identity while the entry that
replaced it was in the log. [The site now takes the new one](bugs/region-lost-during-reseat.md).

## Four voters, one of them rebooted

While a site's seat passes from its old identity to its new one, each half of the joint membership has one seat that nobody
answers for. Among five voters that leaves one to spare. Among four it leaves none, so the death of any other voter stalled three
healthy sites until it returned.

| Option | Result |
|---|---|
| The site leaves and joins again (`1ce5e16`) | Taken out: on the way, two sites of four acknowledged writes |
| Call the old voters before the change | Kept. It shrank the window to the change itself (seed 9200154), and we shipped the rest as a known miss |
| Skip the joint membership | Safe, for the reason below. But it changes what an entry means, and a released node would apply it differently |
| **Whichever identity runs answers for both seats** (`5c9627d`) | No stall, and no change to the log or to any message |

We had put the last one off as dangerous, since the new identity has forgotten the old one's votes. But nothing rests on that
site's memory. Any three of four hold two of the *other* three, so two majorities meet without it. That is true of every even
number and of no odd one, and we thought that odd groups did not need it. [They do, and may](bugs/region-lost-during-reseat.md). The leader or candidate simply counts each assent twice.

`TestFourVotersLoseOneAtAnyMomentOfAReseat` kills a voter at 60 moments; 31 of them stalled before. The simulator no longer
excuses the case.

## Timers

Every change used to restart every timer, at both its ends. Waiting up to 8 s for a near expiry hid most of that, but a
change at the end of the wait still took grants to 14.7 s. Waiting 10 s was tried, and broke the bound on how long a change may wait.
With the rule below it does not, and [it is needed](bugs/new-voter-restarts-longest-ttl.md).

An expiry needs a majority of reports, and must meet a voter of each majority that acknowledged the session. A newcomer
acknowledged nothing, so it waits a TTL. Among the others, a new majority meets every old one unless the quorum has shrunk.
So only a newcomer restarts its timers, or everyone when the quorum shrinks. Judging each step by whether the two majorities
overlap would be wrong: five to four and four to three each pass, and five to three does not.
`models/voters.pml` checks the rule.

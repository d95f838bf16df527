# The burst on narrow links

## The problem

On 64 machines the write gap was 3.73 s, of which 1.9 s came after the expiry. The successor's machines sent 300 to 700 Mbit/s and
their tunnels dropped 30,000 packets, with cores idle. A full cell holds 13,400 records and 17 MB. [Cold links](cold-links.md) had
tuned TCP on a test network with no bottleneck, so we suspected its warm windows and restarted BBR.

## What the tunnels do

Measured on four-core virtual machines, with an MTU of 1,500 and 1.2 to 4 ms between neighbours:

| 17 MB, unless stated | Mbit/s | Drops |
|---|---|---|
| One connection | 389 to 418 | 0 |
| 60 connections to three machines | 648 to 806 | 0 to 116 |
| 100 MB, one connection to each of three | 1,119 | 0 |

A machine's queue holds 2,000 packets. We then lost one full cell whose three surviving voters had a machine each, with 60 heirs on four
machines. With no change to the product, the gap was 2.73 s dark and 2.44 s cut off alive, and **the tunnels dropped nothing**. Values
and first writes used connections that were already open. The far follower's stream was held to about 430 Mbit/s, by the tunnel and by
its 5 MB window alike.

The large run had dealt sites to machines in turn, which puts twenty voters on twelve machines at random. We take their sharing
of links for the cause of its drops, but did not run that layout again. `drill plan` now deals sites by role and weight.

## A real bottleneck

`--site-bandwidth` gives each node an uplink with a drop-tail queue of 10 ms. There the transport did have a fault. The voter that
serves the values opens 60 windows at once, and the queue overflows. Some of those connections stall, at 100 Mbit/s for up to
8 s. Replication to the far follower shares the queue, loses packets, and resumes at a lower rate.

    sudo go test ./internal/net/transport -run '^$' -bench Burst -benchtime 1x -count 6

The benchmark sends a cell's values from a follower to 60 heirs, back to the leader, and on to both followers. Cells are the median and
worst of six bursts in ms, until the far follower, 90 ms away, has it all. Each column ran on its own idle four-core machine, with the rows
alternating. At 400 Mbit/s the bytes and the distance allow about 575 ms. "2 ms" is the round trip to the heirs, which is otherwise zero.

| | 100 Mbit | 400 Mbit | 400, 2 ms | 400, 1% loss | 1 Gbit | 10 Gbit | 10, 2 ms |
|---|---|---|---|---|---|---|---|
| All at once | 3795/8288 | 795/877 | 928/1322 | 1085/1591 | 438/466 | 261/476 | 269/343 |
| The same, least retransmission timeout 50 ms | 3421/6120 | 1017/1226 | 1036/1519 | 1315/1465 | 445/461 | 238/283 | 266/288 |
| **Turns: 2, and one for each 0.5 ms** | 2802/5443 | 591/597 | 606/660 | 684/1063 | 268/298 | 226/255 | 256/296 |
| One for each 1 ms | 2927/3043 | 593/695 | 617/682 | 687/710 | 276/286 | 227/232 | 347/363 |
| Turns of 30 ms, not 100 | 2871/6325 | 591/596 | 635/773 | 694/1073 | 277/296 | 209/233 | 261/290 |
| Turns, and a timeout of 50 ms | 2765/3798 | 600/664 | 605/655 | 687/773 | 271/363 | 234/247 | 289/304 |

At 400 Mbit/s the drops fell from 346 to none. With the far follower 250 ms away, two fixed turns took 669 ms against 1,085.

## What we chose

A batch of 16 KiB or more on the request lane, to a peer within 10 ms, waits for a turn. The price is that on a wide link the last heir
gets its values later (128 against 84 ms, and 204 against 102 at 2 ms), though its first writes are replicated no later. A peer that
stops reading holds a turn for 100 ms. Those times add up: 28 such peers kept a live one's batch waiting for 1.4 s, in one run on
loopback. So a batch waits for 3 s at most.

On the tunnels, with the one full cell and the region only frozen, three alternating runs each gave these write gaps at p99:

| | Seconds |
|---|---|
| All at once | 2.67, 2.52, 2.41 |
| Turns | 2.49, 2.37, 2.36 |
| Turns, and each heir's values in four pages | 2.47, 2.46, 2.43 |
| Turns, with the leader serving the values | 2.53, 2.50, 2.49 |

The first two rows overlap, so this shows only that turns cost nothing there. On 16 machines with 441 sites, at a mean of 61% busy, the gap was 2.85 s.

## What lost

- **Turns that grow until round trips show a queue** (`40e1ab4`). They matched the floor at 400 Mbit/s, but took 441 ms against 278 at 10 Gbit/s
  and 2 ms, and gave gaps of 2.99 and 2.60 s on the tunnels, against 2.65 and 2.55. Delayed acknowledgements and busy machines inflate
  the smoothed round trip, so the turns did not grow.
- **A shorter retransmission timeout**, our first guess. Without turns, drops rose by a fifth to a half.
- **No restart of BBR, a warm window of 1 MB, and pacing capped at 380 Mbit/s.** On an overloaded machine they took 810, 777 and 757 ms
  against 813, which is within its noise. At 10 Gbit/s the last two took 401 and 455 ms against 233.
- **Cubic for requests.** It ended the stalls at 100 Mbit/s, but replication at 400 took 1,428 ms against 1,111 on the same overloaded machine.

## Not solved

At 100 Mbit/s one burst in three still took over 4 s, against a floor of 2.2 s. The test network limits only what a site sends, so
60 heirs writing to one leader's narrow downlink have been tried only on the tunnels. Heirs more than 10 ms away take no turns.

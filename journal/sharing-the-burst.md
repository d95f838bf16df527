# Sharing the burst between a leader and its neighbour

## The problem

On one machine the burst is processor time. On a site's own uplink it is bytes, and nearly all were the new leader's. For a
full cell of the fleet it sent half of the 18 MB of values, and then the heirs' first writes to both followers: 45 MB, or 0.9 s at
400 Mbit/s. Its neighbour sent 9 MB and then had an idle link.

    kestrel drill region-dark --regions 3 --sites 20 --records 40000 --writes 2000 \
        --value-bytes 200 --max-value-bytes 4096 --site-bandwidth 400Mbit

## Options

Three runs of each, side by side on eight cores apiece. The figure is the write gap at p99 less the expiry's commit, which leaves out
the 0.2 s by which a fault's phase moves everything.

| Who sends the far voter its appends | 400 Mbit/s, s | No limit, s |
|---|---|---|
| The leader | 1.45, 1.59, 1.39 | 0.54, 0.58, 0.51 |
| Its neighbour (`5631fa2`) | 0.89, 0.94, 1.07 | 0.54, 0.54, 0.49 |
| **Each of them half** (`8226134`) | 0.99, 1.01, 1.05 | 0.42, 0.42, 0.38 |

Halves are as good on the narrow link, and better on the wide one, where two warm congestion windows carry the burst in fewer round trips.

| Not built | Why |
|---|---|
| Heirs send values to all three voters, and the leader orders only their hashes | Sixty cold connections to the far voter, and a log whose entries may be missing their data |
| Send the values to the likely heirs during the TTL's last half second | It would take 0.2 to 0.4 s off on a narrow link. But every blip of a second would fill that link just when the renewals have least to spare |
| Smaller cells | They halve the burst, for a third more processor time at all times ([cell-size.md](cell-size.md)) |

## How it stays Raft

The leader gives its neighbour the append without the entries, and the position at which they end. A log that has that position has
the same entries up to it, so the neighbour fills them in from its own. The far voter answers the leader as ever.

Two paths overtake each other, and Raft takes a gap for a loss. So the far voter holds an early append for up to a second, but only if the leader
has marked it: a new leader's probes must be rejected at once. Without that wait, the simulator's test gave up carrying within a few appends.
After any rejection the leader sends everything itself for 30 s, or a broken link between the two followers would stall each append in turn.

The cost shows when a cell that already lacks one voter loses its carrier under large writes. The far voter is then needed, and waits
its second for the appends that were lost. In the simulator the slowest commit took 1.5 to 1.7 s, against 0.2 to 0.3 s without carrying.
With all five voters it took at most 0.4 s.

## Who sends the values

Heirs used to wait for grants at either of the two near voters. On separate machines we then saw a leader send no append for 0.4 s
while first writes waited, because it was serving values 8 MB at a turn. Now heirs wait at the voter that would not lead (`97de7fd`), and a turn is
1 MB. Only one replica then reads the values ahead.

On the narrow link that made no measurable difference (0.98, 1.02 and 1.29 s, against 1.04, 1.10 and 1.01). Together with the neighbour carrying
*everything* it was plainly worse (1.35 to 1.61 s), since one link then has two thirds of the bytes.

## Wrong guesses

- By the bytes, halves should have taken 0.75 s. We blamed the size of a page of grants, since an heir writes nothing until its page is whole, and
  tried 32 KiB, 64 KiB and quarters. None was faster. Sampling each uplink showed why: sixty flows of values overflow the neighbour's queue, and its
  connection to the far voter then stalls for half a second. [narrow-links.md](narrow-links.md) goes on from there.

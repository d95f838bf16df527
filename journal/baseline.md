# The baseline

The tag `baseline` is commit `ec0f8b2`: the first that we saw pass the main job at 600 sites. It is not the
first that ran. `f9256c4` passed at 9 sites and fell apart at 600, and the work between the two is in
[cpu-per-write.md](cpu-per-write.md) and [overload.md](overload.md).

    go build -o bin/kestrel ./cmd/kestrel
    bin/kestrel drill region-dark --regions 3 --sites 200 --records 390000 --writes 5000

On a 32-core AMD EPYC virtual machine that ran nothing else, alternating with `444f767`. Every run moved
all 130,000 records with no violation and no false failover. Times are in seconds.

| Commit | Run | Grant gap p50 / p99 / max | Write gap p50 / p99 / max | Writes per core-second |
|---|---|---|---|---|
| `baseline` | 1 | 2.87 / 3.44 / 3.48 | 3.32 / 3.74 / 3.74 | 419 |
| | 2 | 2.14 / 2.43 / 2.44 | 2.41 / 2.64 / 2.64 | 512 |
| | 3 | 2.28 / 2.54 / 2.55 | 2.53 / 2.76 / 2.78 | 490 |
| `444f767` | 1 | 2.19 / 2.54 / 2.60 | 2.45 / 2.72 / 2.74 | 477 |
| | 2 | 2.19 / 2.43 / 2.46 | 2.47 / 2.72 / 2.82 | 470 |
| | 3 | 2.17 / 2.51 / 2.54 | 2.43 / 2.70 / 2.71 | 452 |

The later commit is **no faster** here: its median lies inside the baseline's range. What came between
them was about staying up on a saturated machine, and this load does not saturate it. We expected to
gain about 0.1 s from letting followers apply a deal while the leader does; it does not show. The
baseline's first run was the first on a fresh virtual machine, whose memory is slow when first touched;
we take that for the cause but did not test it.

After [failover-burst.md](failover-burst.md), alternating again, on a machine of the processor generation before:

| Commit | Grant gap p99 | Write gap p99 | Writes per core-second |
|---|---|---|---|
| `baseline` | 3.40, 2.55, 2.47 | 5.02, 2.67, 2.69 | 427, 467, 458 |
| `289291f` | 2.20, 2.27, 2.29 | 2.54, 2.53, 2.56 | 560, 585, 588 |

From the expiry's commit to the last first write is now 0.64 to 0.73 s, and was 0.91 s in the baseline's two good runs.

## Where the time went at `444f767`

| Step | Ends at (p99) | Floor |
|---|---|---|
| Election | 1.3 s | Hidden behind detection |
| Detection | 1.62 to 1.80 s | The TTL, less the age of the last renewal |
| Expiry committed | 0.10 s later | One round trip, 0.09 s |
| Values delivered | 0.6 to 0.8 s later | None |
| First write | 0.2 to 0.3 s later | One round trip |

With 100 records a site (18,000 on 180 sites, one run on a busy machine) the whole
gap is 1.88 s. So the protocol is at its floor, and the remaining 0.8 s is the processor time of moving
13,000 records through each cell's three surviving voters, on one thread each. Its profile is flat:
dealing, reading values from Pebble, copying, TLS and the collector each take under a tenth.

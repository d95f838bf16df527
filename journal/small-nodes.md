# What a node with no replica costs

Most sites hold no replica, and the aim for them is 40 MB resident and 2% of a core. In the lab
the same costs decide whether 1,000 nodes fit on one machine.

## Method

`kestrel drill region-dark --sites 15 --records 29000 --writes 1500 --calm 6s`, with the three
variants running at the same moment, three times. The machine was overloaded by other work (a load of
160 to 210 on 32 cores), so only the differences within a round mean anything.

| Nodes' environment | Cores for all 45 nodes | A node with no replica | Its largest resident size |
|---|---|---|---|
| `GOMAXPROCS=2 GOGC=200` | 3.36, 3.78, 3.30 | 3.7 to 3.9% | 41 to 42 MB |
| `GOMAXPROCS=2 GOGC=100` | 3.39, 3.85, 3.36 | 3.7 to 3.9% | 37 to 38 MB |
| `GOMAXPROCS=1 GOGC=200` | 2.80, 3.08, 2.73 | 3.1 to 3.2% | 41 to 42 MB |

## What we chose

- **One thread for each quiet node** ([threads.md](threads.md)). It saves 17 to 19%. With two, every hand-over between
  goroutines wakes a second thread that finds nothing to do: `futex` alone was 14% of a profile.
- **Go's default collector setting.** We had guessed that `GOGC=200` would be worth its memory. It saves 1 to 2% of
  the CPU and costs 4 MB a node. Without it, lab nodes also behave as installed ones do.
- **Socket calls that bypass the scheduler** (`internal/net/socket`). For the peer sockets alone, four paired runs
  of 60 nodes used 2, 5, 6 and 10% less CPU. An ordinary call wakes the runtime's monitor thread.

## Where the memory is

We expected buffers and tables built at start-up. But package initialisation allocates 1.3 MB, and most of the
resident size is the program file, four fifths of which this kernel maps. Those pages are shared by all nodes on a
machine and can be reclaimed. Unmapping them after start-up would lower the figure and free nothing, so we did not.

The file was larger than its code needs. A template calls methods by name, so one reachable template makes the linker keep
every exported method of every type. `-ldflags=-dumpdep` showed three: the status page, the drill's report and gRPC's debug pages.

| Build | Loaded part of the file, MB |
|---|---|
| `34b8e35` | 35.1 |
| Without our two templates | 35.1 |
| And without gRPC's, by the tag `grpcnotrace` | 29.5 |
| The pages in `gomponents`, and one decoder fewer for most messages (`e0d08db`) | 29.3 |

The file's resident part fell from 28.4 to about 24 MB. The price is a build tag: a plain `go build` works, and is as large as before.

The rest is 8 MB, of which 2.4 MB is live heap. Dropping the other commands' flags at start-up and
[allocating less](cpu-per-write.md#the-edge) took 0.7 MB off it. Search's members have 12 MB in a region of 110 sites, with
twice the goroutines and twice the live heap. The largest node without a replica there had 36.8 MB, in one run.

Parsing a topology of 3,000 sites takes about 60 ms and 9 MB of garbage (`BenchmarkParse3000Sites`), which
the node returns to the system once it has started.

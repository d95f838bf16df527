# The test network

## The problem

Failover time is mostly round trips, slow start and loss recovery. A proxy that delays a byte stream
hides the last two, and `netem` is missing from many kernels, the one we measure on included. So
`internal/lab/testnet` delays IP packets in user space. It shares 32 cores with 1,000 nodes, so it
must be cheap, and must say when it was not accurate.

## Decisions

- **A process of its own, at real-time priority.** The drill's process generates load and collects
  garbage. A router inside it would be late exactly when the failover's burst begins.
- **Runs of segments pass whole.** The TUN device offers segmentation offload, so up to 64 KiB costs
  one read and one write. Loss is still drawn for each 1500-byte packet, and a run is split only
  round the losses. The receiver sees what it would behind a card with receive offload.
- **Cuts inside a region are routing rules** that send the traffic to the router to be dropped. A
  blackhole route makes the send fail at once, which no real fault does, and nftables would be
  one more dependency.
- **Jitter keeps each TCP connection in order.** Independent jitter per packet reorders nearly every
  packet of a burst, which TCP takes for loss.
- **Nothing has a name.** Descriptors hold the namespaces, so there is nothing to clean up.

## Cost

`go test ./internal/lab/testnet -run '^$' -bench ReferenceLoad -benchtime 6x` offers 185 MB/s of TCP
in 3 KB writes over 2,000 connections, a burst of 130 MB included, and 59,000 datagrams a second.
One run each on a shared 32-core virtual machine; no run dropped a packet.

| Tick | Workers | Router's cores | Packets over 5 ms late | Latest |
|---|---|---|---|---|
| 0.25 ms | 10 | 5.2 | 0 | 4.7 ms |
| **1 ms** | **10** | 4.0 | 0.002% | 5.4 ms |
| 1 ms | 5 | 3.5 | 4.9% | 16 ms |

We guessed two cores and were wrong. A timer's wake-up is dear in a virtual machine, which is why
the tick is 1 ms. What remains is flat: 85% of the profile is in the kernel, and 39% is the receiving
half of the IP stack, which runs inside the router's `write` and which any network would have to pay
for. The cost follows the number of sends, not of bytes, so a program that batches makes the router
cheaper too.

In a small drill two thirds of the router's time went to Go's monitor thread, which woke 8,000 times a second at real-time priority
and so took its time from the nodes. The workers now make raw system calls, which it does not watch. In `region-dark` on two cores the
whole drill's system time fell from 10.3 and 11.2 s to 5.3 and 7.2 s. Those were two runs each, of builds that differed in other ways too.

# Lateness adds heartbeats and hedged searches

Open. `TestVirtualLatenessStillMakesSomeNodesSendMore` shows it.

The drill `late-answers` compares the whole fleet's messages with the calm's, and allows a fifth more. On [virtual time](../virtual-time.md)
each node's can be counted by kind. With that drill's 15 nodes, 10 s of lateness took this many times the messages of 10 s of calm.
Each pair is the whole fleet, and the node where the rise was largest. They are from one run.

| Added to each round trip | All | Among voters | Search | Renewals |
|---|---|---|---|---|
| 0.4 s | 1.11, 1.51 | 1.12, 1.52 | 1.43, 2.85 | 1.00, 1.06 |
| 0.8 s | 1.24, 1.87 | 1.35, 1.89 | 1.65, 3.05 | 0.83, 1.54 |
| 1.6 s | 1.50, 2.12 | 1.71, 2.33 | 1.76, 3.51 | 0.86, 1.61 |

No write failed, and a frozen controller's records were written by their heirs after 2.9, 5.1 and 12.1 s. At 1.6 s, six more runs took 10.7 to 13.8 s.

These causes were read in the code, and not confirmed by taking them out:

- Followers exchange fewer heartbeats only while their leader does not seem slow (`replica/peers.go`, `Detector.LeaderSlow`).
- A search that has no answer after the topology's round trip asks another node (`search/gossip/call.go`).

Why some nodes send more of the renewals' messages from 0.8 s on, while the fleet sends fewer, was not traced.

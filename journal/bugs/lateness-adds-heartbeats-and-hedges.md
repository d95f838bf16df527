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

Two causes are cured. Followers of a slow leader sent each other heartbeats at the full rate, and now do so for 0.6 s and then rest, unless packets are lost.
A search asked a second node whenever the first was late, and now does not while a region's last answers have come late from two nodes. Both together gave, in one run:

| Added to each round trip | All messages | Work |
|---|---|---|
| 0.4 s | 1.06, 1.24 | 1.02, 1.22 |
| 0.8 s | 1.09, 1.48 | 1.00, 1.25 |
| 1.6 s | 1.34, 1.93 | 1.12, 1.53 |

At 0.8 s what is left is at three nodes, two of them far voters. It is search's messages, those to voters, and at one node the answers of a sponsor. These were counted by kind, and not traced further.

# A new pod behind a Service never rejoined

[Under a real kubelet](../containers.md#a-service-cut-off-the-new-pod), a node's successor was still not ready after 72 s. A translator chooses where a flow ends when it first sees it,
and keeps to that while packets come. Peers sent from one port and never paused, so their datagrams went on to the deleted pod. TCP healed, since each dial has a new port.

The case does the same with six network namespaces, and nftables' DNAT and masquerade. It gave the same words, "TCP passes but UDP does not".

## The options

| Option | Verdict |
|---|---|
| Send to where the peer's last datagram came from | Not built. A source address is not sealed, so whoever races a copy of a datagram would redirect the traffic. And of two machines that run one site, the one at the site's address must win |
| Pause until the translator forgets | Not built. That takes 30 s or more, in which a healed partition would stay cut |
| A new port whenever a peer restarts | Not built. It would cut off sites whose firewall admits only source port 7401. And a new pod that has nothing to say is never known to have restarted |
| A new port whenever a peer is silent | Not built. The new pod is not silent: its own flows are new, and pass |
| Probe from the peer port and from a new one, and send from the one that is echoed | **Chosen** |

## The rule

Datagrams leave from a port that an echo has shown to reach the peer. The sweep, every 5 s, probes each peer that is sent datagrams, if its key is new or it has been silent for a sweep.
The peer port wins whenever it is echoed. Without an echo nothing changes, so a partition still heals at once.

- No datagram changes where datagrams go. Probes and echoes are sealed as all others are, a replay is refused, and an echo names the key that it answers.
- An echo leaves from the new port too. Otherwise two sites whose flows were stale both ways would never hear one.
- An echo does not count as word from the peer. A replaced machine echoes too, and would have put off the look-up of its site's name.
- A pod that sends nothing cannot open the first probe. It asks for a key, as after any restart, and the next probe is echoed. That takes up to three sweeps, and was not run.

## Results

Each figure is one run, on two busy cores. The time is from the new pod's start until `status --check` passes.

| | One pod | Then two at once |
|---|---|---|
| Before | Not in 30 s | |
| Before, with the stale flows deleted by hand | 2.5 s | 2.5 s |
| After | 5.6 s, 2.4 s | 5.0 s, 4.2 s |

`make audit-identity`, which renumbers nodes, passes, and so do the three cases of an old machine.

It costs two small datagrams every 5 s for a silent peer, and at most one socket for each peer that has left the peer port. A lost probe can make a peer leave it needlessly, for a port that works.

The fix was not run under a real kubelet, so the manifests still use the host's network.

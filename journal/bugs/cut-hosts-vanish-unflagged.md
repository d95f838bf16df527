# Hosts that were cut off from their node vanished with no flag

- **Found by** an independent model-run test (`cases/search/cut-hosts-vanish-unflagged`).
- **Showed:** 57 of 232 answers lacked five hosts, from 15 s into a cut until it had healed.
- **Cause:** every host was forgotten after 15 s of silence.
- **Fix:** hosts that fall silent together are awaited until they return, retire, or an operator runs `kestrel report --forget-silent`. One that is silent alone, or whose connection ended at once or carries others' reports, is forgotten as before. Members remember [which hosts](guests-pass-for-cut-hosts.md) a site had, so the flag outlasts a restart if half are missing.
- **Cost:** a rack that loses power for good flags its site until the operator says so.
- **Test:** the case, and `TestALongCutOfHostsIsFlaggedThroughoutAndAcrossARestart` and `TestHostsThatFallSilentAreAwaitedUnlessTheirConnectionShowsNoCut`.

A first version knew a collector only by which hosts shared a call, and ignored connections. Two agents that were killed within 10 s would have flagged their site for ever.

**What cannot be known.** A machine that has lost power and one whose cable is pulled send the node the same: nothing. So flagging every cut of a single host means flagging every
dead machine, and among 150,000 no answer would be complete. A proxy that closes its connections likewise looks like the end of the agents. Answers are now [flagged for those too](lone-cut-host-vanishes.md).

This is the likely cause of the answers that lacked whole sites' hosts on starved machines ([patience](../patience.md)). That drill was run again at an eighth of its size, on three cores of a busy machine:

| `kestrel drill region-dark --regions 5 --records 65000 --writes 3300` | Violations | Answers checked for completeness | Flagged after the fault |
|---|---|---|---|
| `--sites 20 --hosts 5000 --queries 170` | 0 | 1,591 | 25% |
| `--sites 26 --hosts 6500 --queries 220 --seed 2` | 0 | 1,151 | 71% |

0.4.0 collapsed under the first, and was stopped after 330 s with no verdict. So the old failure was not repeated at this size, and its cause is still inferred. The full size has not been run again.

# A vouch for a moved disk left its old machine a vote

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/machine-left-by-vouched-site-votes`).
- **Showed:** a disk moved to another machine and was vouched for. The site later went back to the first machine's copy, which had its mark, and a write was lost.
- **Cause:** a vouch seats a run with too few voters knowing its name. The operator was asked only whether the disk was current, which it was.
- **Fix:** a replica saves a hash of `/etc/machine-id` and the host name. On another machine it is [suspect](damaged-last-write-passes-vouch.md) until it has a vote again, so the vouch needs `--force`, and the refusal names the danger.
- **Cost:** so does a vouch after a change of host name, as in a new container that is not on the host's network.
- **Limit:** clones with the same ID and name pass for one machine. After `--force` nothing reaches the first machine or the absent voter, so no protocol can stop them.
- **Test:** `TestADiskIsSuspectInAnotherMachineUntilItHasVoted`.

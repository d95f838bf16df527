# Under heavy loss, a write that was saved in doubt gave its owner the whole time again

- **Found by** the developers, in `cases/failover/heavy-loss-keeps-leases`, which had passed since [its first fix](long-ttl-hardly-hears.md).
- **Showed:** on three busy cores the case failed in 3 of 6 runs. An owner kept its record for 15.2 to 16.2 s and saw no write saved.
- **Cause**, alike in three traces: the owner fell into doubt after about 7.4 s and gave its write up. That was dealt with under a second later, before the cell had ended the session.
  The node called its way well, the lease resumed, and the next write had 7 s anew. A node has a rule against this, but for a way that all its sessions share. We did not trace why it missed these.
- **Fix:** if a Go session's write in a blocked cell is dealt with while its leases are in doubt, a write that follows within 3 s is called slow from its start, until one is dealt with in time.
  The case then passed five runs of five, with longest gaps of 8.7 to 11.2 s.
- **Cost:** such a second write has about 3.5 s, not 7 s, before it costs the leases. Python has only the node's rule.
- **Left:** [under a stuttering leader](lossy-owner-passes-for-slow.md) an owner still kept its record for 20 s.
- **Test:** `TestAWriteThatIsSavedInDoubtEarnsTheNextNoFreshStart` in `client`, which failed without the fix, and the case.

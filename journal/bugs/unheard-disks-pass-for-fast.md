# Slow disks were judged by the wrong majority

- **Found by** independent model-run tests (`cases/failover/one-slow-disk-delays-failover`, `two-slow-disks-excuse-slow-owner` and `slow-disks-keep-cut-owner`).
- **Showed:** with one slow disk, a region's loss took 14 to 40 s. With two slow disks of five, an owner that could not act kept its record for good.
- **Cause:** voters that were not heard counted as fast, so a slow one withdrew although there was no majority without it. And a voter left its own disk out
  when it asked whether a majority is slow, so all three fast ones thought so, and excused slow owners.
- **Fix:** only disks that are heard count, and a cell is slow only if its fastest majority is. The first case then took 9.1 to 14.4 s, and the second 7.4 s.
- **Cost:** a stalled voter that cannot be spared withdraws after 12 s, not 2 s.
- **Tests:** `TestASlowVoterWithdrawsOnlyForAMajorityThatIsHeard` and `TestDisksAreSlowOnlyIfEveryMajorityIs` in `internal/core/replica`.

## What was left

Where every sync took 3 s, an owner that lost TCP was replaced after 16 to 19 s. We stopped taking each slow commit for a lost leader, and measured 16.0 s twice, so we took that out again.
A healthy owner's site also called its way cut while a write waited for those syncs, so voters had to excuse both. A slow owner stayed for as long as a majority's disks were slow, even if its links were the cause.
Both ended once [the site knew that the disks are slow](slow-disks-evict-long-ttls.md).

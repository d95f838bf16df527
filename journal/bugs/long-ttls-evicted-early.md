# Owners with long TTLs were evicted by faults that a TTL is meant to ride out

- **Found by** an independent model-run test.

| Case in `cases/failover` | Showed |
|---|---|
| `pause-within-ttl-evicts` | 4 of 9 owners were evicted by a pause that ended at least 1 s before their TTL |
| `outage-within-ttl-evicts` | An outage of 4 s evicted all three with a TTL of 7 s |
| `blips-evict-long-ttls` | Blips of 0.9 s evicted 4 of 15 that went on saving writes |
| `healed-split-evicts-long-ttls` | 7 of 81 leases were lost as a split healed |

- **Cause:** a TTL of over 5 s leaves little of the 15 s, so its renewals are unproven at the first doubt, and for 1.2 s after a silence. The TTL was also all the time that such an owner had to prove itself again.
  One of 5.5 s therefore had less than one of 5 s, and one that returned near its end had none.
- **Fix:** the TTL limits silence and belief. When an owner that is *heard* is reported follows from the bound on a failover instead, in `untilProofIsDue`.
  Every long TTL has the 10 s of the longest. Any owner that returns from a silence has 3 s, up to 12 s after the longest TTL's last proof. No more is acknowledged than before, so belief ends as early as ever.
- **That cured the first two.** Traces of the others showed two more causes:
  - A site doubted its way for 2.3 s after the late write had been saved, so under blips it hardly ever stopped. That was [a first attempt](long-ttl-hardly-hears.md) at heavy loss, which later fixes had made needless. It is deleted.
  - A voter's warning runs out in real time unless it is repeated. One that lost touch set its clock back to before the warning was due, and stopped repeating it. The leader found a majority of them run out as soon as it could commit.
    A warning is now repeated for as long as it stands.
- **Not done:** lowering the longest TTL, or excusing long TTLs for others' lateness, which we had suspected. No case has other late sessions.
- **Left:** under such blips a site can switch between a proxy and the direct way, and save nothing for seconds. Before the last two fixes we once saw 14 s, which evicted an owner with the default TTL.
  Neither fix bears on that. The next ten runs evicted nobody. Then, in one of six runs with [later fixes](excuses-for-cut-owners.md), one site saved nothing for 12 s and lost all five owners.
  Four runs without those fixes evicted nobody, but one saved nothing for 10.3 s. We have not traced these stalls. This is open, and `blips-evict-long-ttls` may fail.
- **Cost:** an owner with a TTL of 5 to 10 s that is heard and gets no write through is replaced after about 12 s, not after its TTL and 2 s.
  After 3 s of silence, every long TTL waits 1.2 s to be confirmed again, which can be a moment of doubt.
- **Tests:** `TestASessionThatReturnsWithinItsTTLHasTimeToProveItself`, `TestEveryLongTTLHasAsLongToProveItselfAsTheLongest`, `TestNoReturnTakesACutOwnerPastTheBound` and
  `TestAWarningIsKeptUpWhileTheVoterIsOutOfTouch` in `internal/core/liveness`, and `TestAWayIsJudgedByWhatWaitsNow` in `internal/node/gateway`.

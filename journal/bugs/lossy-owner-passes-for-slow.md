# Under heavy loss and a stuttering leader, an owner keeps its record for over 15 s with no write (open)

- **Found by** an independent model-run test (`cases/failover/stuttering-leader-excuses-lossy-owner`). It is a race, and for long TTLs probably a regression from `cb96ccf`.
- **Showed:** with 85% of a region's inbound packets lost, an owner saw no saved write for 15.3 to 24 s.
- **Cause**, from one trace with the default TTL: the site's way caught up for a moment after 4 s, and its neighbours saved writes. The owner was in doubt just then, so it had given its write up and made no other.
  Its renewals were proven all the same, since a site judges the way for all its sessions. That restarted its 11 s, as an owner that is only slow. We think that long TTLs regain their 12 s in the same way.
- **Tried:** the trace alone. The [fixes of that day](excuses-for-cut-owners.md) do not cure it: one run of three still failed.
- **Left to try:** count a way's recovery as a proof only for sessions that then save a write, or have none to make. A lasting doubt is no cure, for it [evicted owners under blips](long-ttls-evicted-early.md).
- **Test:** the case, which is expected to fail.

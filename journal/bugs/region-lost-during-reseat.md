# Three sound voters of five had no majority while one was reseated

- **Found by** an independent model-run test (`cases/history/region-lost-during-reseat` and `vouch-fails-during-reseat`).
- **Showed:** a rebooted voter was getting its seat back when a region with two voters was lost. The group stayed down until the region returned. `admin vouch` did nothing, or was accepted in vain.
- **Cause:** in the joint membership the site filled only one of its two seats, so one half had two of five. [Twins](../changing-voters.md#four-voters-one-of-them-rebooted) were for even numbers only.
- **Fix:** twins answer for each other among any number, also in a recovery election. We had thought that unsafe, since two majorities of five may meet only in that site. But twins count only once the change is committed,
  which the other voters did after the old identity was gone. Each majority with the old identity holds one of them, so nothing that it forgot can still be decided.
- **The other half:** a recovery election may bring back the old identity while the change is in the log. The end of the change then took the site's vote, and the majority with it. The site now takes the new identity, with its disk, vote and pledge,
  and the leader waits for that.
- **Wrong guess:** the first model had no entry for the change, and found two leaders in a term. Fresh acknowledgements are not enough: it is the entry that makes the voters refuse an earlier candidate.
- **Cost:** if that site leads, there is one more election.
- **Left:** a region that goes before the survivors know of the commit needs `admin vouch`, like one that goes just after the reboot.
- **Test:** `TestFiveVotersLoseTwoAtAnyMomentOfAReseat`, in which 43 of 120 runs stalled before. `models/recovery.pml` has the rule, and the simulator no longer excuses the case.
- **On the way:** seed 531 then failed the check that a move carries grants. The grant had arrived, and a forced revoke in the same entry had taken it. The check now accepts a revoke that names that owner as proof of arrival.

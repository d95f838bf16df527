# An operator could vouch for a disk that its mark disproved

- **Found by** an independent model-run test (`cases/restore/vouch-ignores-mark`).
- **Showed:** a folder was rolled back with no reboot while two voters were away. Status advised `admin vouch`, which was accepted. A write was lost and a fence repeated.
- **Cause:** the mark gave one bit, so a disk that was known to be old looked like a rebooted one.
- **Fix:** a disk with fewer writes than a mark of this boot counts as empty until it has caught up. That is saved with the new identity, so it outlives
  a reboot. Status says which voters to bring back, and `vouch` refuses.
- **Wrong guess:** at first any other lineage disproved a disk. A disk that has run on in another machine has one too, and a lone voter would have been stuck for good.
- **Cost:** a group in which most disks are known to be old no longer restarts. It needs its true disks, or a recovery, which raises the fences.
- **Tests:** `TestNobodyCanVouchForADiskBehindItsMark` (simulator), `TestOnlyTheCurrentDiskIsProven` (store), `TestNobodyMayVouchForADiskBehindItsMark` (admin).

# Marks on the data volume went back with it

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/marks-beside-data-pass-for-current`).
- **Showed:** a volume with both folders was put back without a reboot. It passed for current, a write was lost and a fence repeated.
- **Cause:** the check compared only the text of the two paths.
- **Fix:** on Linux the node and `config check` refuse a `mark_dir` that is not on a tmpfs or ramfs, or that a link leads into `data_dir`. That also ends marks in a container's own folder on disk, which vanished at each restart with no warning.
- **Cost:** a node with such a setting does not start until it is changed.
- **Test:** `TestMarksThatCouldGoBackWithTheDataAreRefused`.

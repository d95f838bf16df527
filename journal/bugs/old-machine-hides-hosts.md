# A replaced machine that booted again hid its site's hosts

- **Found by** an independent model-run test (`cases/fleet/old-machine-hides-hosts`).
- **Showed:** 59 of 62 unflagged answers lacked the site's host.
- **Cause:** both machines sent batches as the site, and the old one's were empty and whole.
- **Fix:** a porter or member that has heard from two processes of a site within 10 s marks its batches partial.
- **Cost:** the site is flagged until the old machine is stopped, or [ousted](old-machine-evicts-owners.md).
- **Test:** the case, and `TestASecondMachineOfASiteHidesNoHost`.

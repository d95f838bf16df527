# A machine from before its cluster grew served beside it

- **Found by** the developers by reasoning, and shown by an independent model-run test (`cases/media/machine-from-before-growth-serves`).
- **Showed:** with its old disk and its old files it led after 0.2 s, granted a fence again, and went on for good with no link cut.
- **Cause:** it knew no other site, and drew no conclusion from those that called it.
- **Fix:** [such a voter](former-only-voter-serves-alone.md) listens for 5 s before it stands. Whenever a node of its own founding calls that neither its files nor its maps know, an only voter stops its node. It leaves the file `called-by`, so that it does not serve again after each restart.
- **Cost:** a single site whose upgrade is a reboot starts 5 s later after reboots, until it has once restarted on its mark. One that is called by a site which never joined stops, until that site is off and the file is deleted.
- **Limit:** while nobody reaches it, it [equals a cluster of one site](../impossible-recoveries.md#a-whole-old-membership-behind-a-cut) and serves. Two old machines from a cluster of three voters still need `voters: 5`, which old files lack.
- **Tests:** the case, `TestAnOnlyVoterStopsOnceItsClusterHasGrown`.

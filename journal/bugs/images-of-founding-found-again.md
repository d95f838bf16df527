# Images from within a founding founded the cluster again

- **Found by** an independent model-run test. It was a regression of ours, from [the fix that lets a founding go on](reinstalled-founder-stops-founding.md), and in no release.
- **Showed:** three of five founders went back to images from within the founding, and the other two got new disks with `--new-cluster`. A saved record was granted blank under fence 1, in the first cluster's own incarnation. 0.6.0 grants nothing there.
- **Cause:** a founding went on if most of the agreed disks answered. An image answers with the same ID as its disk.
- **Fix:** a disk counts for that only while its node has run ever since it drew the ID. If those are a majority, any commit of the root is on one of them, and the others are an ordinary minority of lost disks. Otherwise the founders wait, as in 0.6.0.
- **Wrong guess:** that only undoing the earlier fix could refuse it. We had compared disks and messages, and forgotten the processes' memory. We had also widened the promise, which is now restored.
- **Cost:** one field in a probe's echo. A founding stops again if a founder gets a new disk and no majority has run throughout (`fleet/rebooted-founders-and-new-disk-stop-founding`, which fails on 0.6.0 too).
  After reboots that cannot be told from this bug. Marks could spare a mere restart of the processes, which we did not build.
- **Tests:** `fleet/images-of-founding-found-again`, which failed before the fix and passes on 0.6.0, and `TestADiskThatMayBeAnImageDoesNotLetAFoundingGoOn`. The Spin model was not extended.

## What is left

Images from after the founders' first start, but before any had heard from all, found a second cluster beside new disks with `--new-cluster`. 0.6.0 does the same (`fleet/images-before-agreement-found-again`, one run on each).
The promise excuses only images from before the first start, so this is an open bug. No rule can refuse it and still found a cluster whose first nodes rebooted while they waited for the last: disks, memory and messages are then the same.

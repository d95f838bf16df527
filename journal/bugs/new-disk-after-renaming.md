# A founding site with a new disk never found a fleet that had moved

Found by an independent model-run test, `cases/fleet/new-disk-after-renaming`.

**Showed.** All other sites had changed their addresses since the founding. With an empty disk, the node never became ready.

**Cause.** The founding maps overruled the current topology file. So would the saved maps of a node that had been away.

**Fix.** Until some site has answered, the addresses of the maps and of the file take turns of 10 s.

**Cost.** Such a node joins 10 s late.

**Test.** `TestAFounderWithANewDiskFindsSitesThatHaveMoved`.

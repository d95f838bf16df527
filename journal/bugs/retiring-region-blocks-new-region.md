# No file could add a region while another was retiring

Found by an independent model-run test, `cases/fleet/retiring-region-blocks-new-region`.

**Showed.** A file was refused with the retiring region, and without it.

**Cause.** One check wanted it out of the file, and another wanted a round trip to it.

**Fix.** The file may list it unchanged. If it does not, the new region takes it to be far away.

**Cost.** None.

**Test.** `TestARetiringRegionBlocksNoNewOne`.

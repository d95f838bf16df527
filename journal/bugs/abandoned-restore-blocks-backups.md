# An abandoned restore blocked every backup

Found by an independent model-run test, `cases/restore/abandoned-restore-blocks-backups`.

**Showed.** A restore was stopped at its first step and another file restored. Backups then waited for a home that was "on its way", `open-home` refused it, and status was healthy.

**Cause.** The home had been placed in the maps, one call before any cell creates it.

**Fix.** A survey takes such a home for a closed one, so backups warn of it and `open-home` opens it. Status names every home that the maps list and no cell has.

**Cost.** None.

**Test.** `TestAnAbandonedRestoreLeavesClosedHomes`.

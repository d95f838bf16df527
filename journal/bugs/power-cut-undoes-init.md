# A power cut undid `init`

- **Found by** an independent model-run test (`cases/restore/power-cut-undoes-init`).
- **Showed:** after a power cut of the operator's machine, files that `init` and `init --for-restore` had reported were gone or empty.
- **Cause:** no sync followed new directories, the sites' hard links, the renames into `former/`, the copy of the operator's identity, or the rename of a file of maps.
  `cert revoke` and `cert authority` could so leave a site's folder with the old list, and `cert issue` and `format` could lose their new folder.
- **Fix:** these go through one package, `durable`, which syncs each directory that it changes.
- **Cost:** a sync of each site's folder for each shared file, 32 at a time, and one more whenever a node saves its maps.
- **Test:** `TestEveryDirectoryIsSyncedAfterItsLastChange`.

# An older release opened a newer release's folder

- **Found by** an independent model-run test (`cases/restore/old-release-opens-new-folder`).
- **Showed:** 0.3.0 started on folders that 0.4.0 had written, and served created records as blank. A checkpoint made one replica's
  wrong replay permanent, so after the next upgrade the replicas differed for good.
- **Cause:** 0.4.0 changed what log entries mean, but not the one name that 0.3.0 checks, `replicas-v1`.
- **Fix:** before a replica opens, the node leaves an empty file, `replicas-v1.log-format-N`, which both older releases refuse. N is the
  current log format, so the next format gets its refusal with no further code. The protocol between nodes has a new version too.
- **Cost:** one sync of the folder as a replica opens. Nodes of 0.4.0 and 0.5.0 refuse each other. A folder that only 0.4.0 has
  written still opens under 0.3.0, since neither of those can be changed.
- **Tests:** `TestReleasedFolderOpens` and `TestNewerFormatIsRefusedUntouched` in `internal/disk/store`, with folders and backups of both releases.
  `TestEntriesOf040KeepTheirMeaning` replays 150 random logs of 0.4.0.

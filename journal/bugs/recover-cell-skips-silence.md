# A cell was retired after 7 s of silence

Found by an independent model-run test, `cases/restore/recover-cell-skips-silence`.

**Showed.** All five voters were down for a restart, and the cell was retired after 7.4 s instead of 12.

**Cause.** Silence was read only from surviving replicas, so with none there was no check.

**Fix.** The vigil of [the healthy cell](recover-cell-retires-healthy-cell.md) times the silence itself.

**Cost.** As there.

**Test.** `TestARecoveryNeedsWitnessesOfAnUnbrokenSilence`.

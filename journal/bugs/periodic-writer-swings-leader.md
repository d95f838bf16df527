# A writer that pauses moved the leader to and fro

- **Found by** an independent model-run test (`cases/leaders/periodic-writer-swings-leader`).
- **Showed:** Ten changes of leader in a minute, with no fault.
- **Cause:** Each 5 s were judged by themselves, with one mark for going and for coming back.
- **Fix:** [one rule over a long window](../leaders-near-writers.md).
- **Test:** `TestLeadershipComesToRestUnderAWriterThatPauses`.

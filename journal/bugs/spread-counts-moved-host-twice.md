# A host that had moved took two places of a spread

- **Found by** an independent model-run test (`cases/placing/spread-counts-moved-host-twice`).
- **Showed:** for 2 s after a move, unflagged answers of `--max-per rack=2` had as few as 20 of 40 hosts.
- **Cause:** its reports at both sites each took a place. One was dropped later, when it had kept another host out.
- **Fix:** a spread counts hosts, not reports. The same test showed that 0 and -0 counted as two values, in totals too. They are now one.
- **Cost:** a spread remembers each host that it takes.
- **Test:** `TestSpreadsAgreeWithAPlainModelWhileSitesTurnToStandIns`.

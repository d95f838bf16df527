# A lost host that came back passed for a new one

- **Found by** an independent model-run test (`clients/lost-host-passes-for-new`).
- **Showed:** after 14 of 18 cuts of 19 s, unflagged answers lacked a running host for 0.7 to 1 s.
- **Cause:** its first call had no date, and so looked like an announcement. A host that has just been announced is not yet late, so the site was whole without it.
- **Fix:** an undated word is only an announcement if the host was not lost, it has no values, and its sender has called no other node. Any other flags the site until a dated report comes.
- **Cost:** a first `Report` with no `Announce` before it can flag its site for one batch.
- **Test:** the case, and `TestAnUndatedWordOfAHostThatMayHaveBeenReportingLeavesItsSiteFlagged`.

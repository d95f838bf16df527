# A last report that came too late was refused, and yet retired its host

- **Found by** an independent model-run test (`clients/refused-late-report-retires`).
- **Showed:** after a pause of the node, Python's `report(last=True)` raised `Refused`, and the host's flag ended. The Go library did the same.
- **Cause:** a node drops the values of a report that is over 5 s old, but heeds what it says of those to come. Both libraries called that a refusal.
- **Fix:** such a call ends as unknown if it has a last report.
- **Cost:** `kestrel report` then exits 5, not 4.
- **Test:** the case, `TestALastReportThatIsTooOldIsNotRefused` and Python's `LateReportTest`.

Any other report that is too old is still refused, as in 0.4.0, and still announces its host. It shows that the host runs, so to drop that too would hide a host whose reports are all held up.

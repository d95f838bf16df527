# A report whose answer was lost flagged a stand-in for good

- **Found by** an independent model-run test (`cases/search/unanswered-report-flags-stand-in`).
- **Showed:** after a 6 s loss of replies, every answer was flagged though it had all 20 hosts.
- **Cause:** the client noted a stand-in only after a success, so it never retired hosts from one that had taken them in silence.
- **Fix:** it notes each stand-in before the call. Within a shard, [the roll](guests-pass-for-cut-hosts.md) cures this for any client.
- **Cost:** a needless retirement after a call that never arrived.
- **Test:** the case, and `TestHostsAreRetiredFromAStandInThatNeverAnswered`.

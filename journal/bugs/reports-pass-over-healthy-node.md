# A client that called seldom passed over its node long after that was back

- **Found by** an independent model-run test (`clients/reports-pass-over-healthy-node`).
- **Showed:** 30 s after a restart, `Retire` went to the stand-in and succeeded, and the host's own site stayed flagged.
- **Cause:** only a call started a probe of a failing node, and that call still passed it over.
- **Fix:** the library also probes every 3 s by itself.
- **Cost:** that empty call, for as long as the node fails.
- **Test:** the case, and `TestAClientThatCallsSeldomLearnsThatItsNodeIsBack`.

While its node really is down, a tool still cannot retire another reporter's host through a stand-in: nothing says [which of two senders spoke later](late-home-awaits-retired-hosts.md).

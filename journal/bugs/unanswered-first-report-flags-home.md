# A host that retires at a stand-in flags its own site for good, if that never answered its reporter

- **Found by** an independent model-run test (`cases/search/unanswered-first-report-flags-home`, expected to fail).
- **Shows:** a client's first report reaches its node, but the answer is lost. The host reports to a stand-in and retires there, and every call succeeds. 50 s after the link is back, every answer is still flagged for that host. 3 runs of 3, and once under load on a flapping link.
- **Breaks:** a silent host [flags its site until it retires](../../docs/search.md#silent-hosts).
- **Cause:** the first node hears of a retirement elsewhere only through `other_sites`, and `route` in `client/search_standin.go` names only sites that have answered a report. `visit`, which [notes a node before the call](unanswered-report-flags-stand-in.md), is for stand-ins alone.
- **By reading,** a first report that waits over 2 s for a slow disk does the same to a short-lived agent.
- **Open.** Suggested fix: note the first node with `visit` too while its site is unknown, so that `retireFrom` tells it of the host's last word. For a client that then exits, the stand-in would have to learn the site from its address.

# Agents of 0.4.0 stayed at a retired site

- **Found by** the developers (`cases/search/old-agents-stay-at-retired-site`).
- **Showed:** 20 of 20 answers lacked their hosts, 15 to 25 s after the retirement.
- **Cause:** they keep to their first address while it is connected, whatever it answers.
- **Fix:** an agent's identity can only report, so a node that takes no reports closes and refuses its connections. Such a node flags its site throughout, since it no longer hears whom it turns away.
- **Cost:** an agent with one address logs that it cannot connect, not why. The node logs the reason.
- **Test:** the case.

An old reporter with an operator's identity, or none, stays until the node is stopped: its connection may carry other calls. Each of its reports fails with an error that says why.
It moves only if it cannot connect at all, so the node would have to shut out its identity or address, and with it the operator who is retiring the site. That was not built.

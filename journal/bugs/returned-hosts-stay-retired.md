# Hosts that had returned were still noted as retired

- **Found by** an independent model-run test (`cases/search/returned-hosts-stay-retired`).
- **Showed:** agents and their node restarted together. The hosts were then cut off and the node restarted again, and 58 of 107 answers lacked them with no flag.
- **Cause:** `search-retired` dropped a host only by age, and each start renewed its entries.
- **Fix:** a host's next report takes it out of the file.
- **Cost:** a lock for each call with reports, and a rewrite of the file when a noted host returns.
- **Test:** the case. [Stamps](old-roll-hides-cut-hosts.md) have since replaced the file and its lock; see `TestChangesOutlastACrashThatTheRollDidNot`.

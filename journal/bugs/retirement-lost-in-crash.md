# Hosts that retired just before their node's crash flagged it for good

- **Found by** the developers.
- **Showed:** `TestSearch/a-dead-site-is-named` failed in most runs on a busy machine: a restarted site waited for two hosts that had retired.
- **Cause:** a retirement reached the members' copies of the [roll](guests-pass-for-cut-hosts.md) only with the next batch, up to 1.4 s later.
- **Fix:** the node appends retired hosts to a file before it answers, and a restarted node does not wait for those.
- **Cost:** one unsynced write for each call that retires hosts. After a power cut in that moment the site is still flagged.
- **Test:** that test, and `TestChangesOutlastACrashThatTheRollDidNot`.

# A restarted node trusted an old list of its hosts

- **Found by** an independent model-run test (`cases/search/restart-trusts-old-roll`).
- **Showed:** 50 of 81 answers lacked hosts that had joined while the site was cut off.
- **Cause:** a restarted site stopped waiting once its hosts matched the hash that a member remembered, however old that was.
- **Fix:** the shortcut is gone. An age limit would only have narrowed the gap, since no member knows who joined after the last batch. What members remember can now only lengthen the wait.
- **Cost:** a restart flags its site for 15 s, not 3.
- **Test:** the case, and `TestARestartedNodeWaitsForHostsThatNoMemberKnew`.

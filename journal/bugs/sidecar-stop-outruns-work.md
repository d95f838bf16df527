# A stopping sidecar did not wait for the work

- **Found by** an independent model-run test (`cases/runtimes/sidecar-stop-outruns-work`).
- **Showed:** recalled work needed 9 s for its last write. The heir was granted the earlier value after 6.4 s.
- **Cause:** the sidecar closed the session as Go does, with a grace of 5 s.
- **Fix:** it first waits for as long as the program shows life. After 5 s it drains the session, so that slow work holds up no other record and the session inherits no more.
- **Cost:** work that never returns keeps the sidecar until it is signalled again or killed.
- **Test:** `TestProtocol/stop-in-work`.

A program's own `close` keeps Go's grace. It may be called from the work, which would then wait for itself.

# A grant overtook the answer to `open`

- **Found by** an independent model-run test (`cases/sidecar/grant-overtakes-answer-to-open`).
- **Showed:** a record failed back before the sidecar had answered. The library's reader died, and the session with it.
- **Cause:** the session's events could reach the socket first, and the library took the first line for the answer.
- **Fix:** the sidecar holds events back until it has answered. With an older sidecar the libraries open again.
- **Cost:** none found.
- **Test:** the case, and for the libraries the scenario "an event overtakes the next open".

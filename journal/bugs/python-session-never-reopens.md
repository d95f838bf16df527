# A Python session never opened again

- **Found by** an independent model-run test (`cases/sidecar/python-session-never-reopens`).
- **Showed:** a standby had no descriptors for 2 s while its sidecar restarted. It then inherited nothing, and refused every call.
- **Cause:** the error of making a socket ended the thread that opens the session.
- **Fix:** that is a refusal now, and the thread follows [the rule for the libraries' threads](../threads-of-the-libraries.md).
- **Cost:** none found.
- **Test:** `test_a_session_opens_again_once_there_is_a_descriptor`.

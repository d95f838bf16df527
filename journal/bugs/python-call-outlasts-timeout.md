# A Python call outlasted its timeout

- **Found by** an independent model-run test (`cases/promises/python-call-outlasts-timeout`).
- **Showed:** without a majority, and with the link down for its first 6 s, a put was refused after 21.1 s.
- **Cause:** the timeout was the socket's, so each step had all of it. The steps of `report`, `reserve`, `acquire` and `Lease.put` did too. Through the sidecar, in both languages, so did the greeting and each attempt of a search, and a session's calls had no limit of their own.
- **Fix:** each call has one deadline, from looking up the name to the last byte. A session's call that the sidecar has not answered by then is unknown, and an acquire is withdrawn. Waits in a queue and drains have none, and each page of a list has its own.
- **Cost:** a call that lost time on the way ends as `Unknown`, where it ended later as `Refused`.
- **Test:** `test_the_steps_of_a_call_share_its_time`, `test_a_call_ends_in_time_and_its_late_grant_is_given_back`, and Java's `aCallEndsInTimeAndItsGrantIsUndoneByThisSidecarOrTheNext`.

# A second close reported the wrong outcome

- **Found by** the developers, by reading.
- **Showed:** in Go a second `Session.Close` returned nil at once, while the first was under way or after it had failed, so a program could exit in the belief that its records had passed on.
  In Python a second `close` after a successful one raised `Unknown`, as at the end of a `with` block that had closed its session.
- **Cause:** neither library kept the outcome. Go took a close that had begun for one that had succeeded, and Python asked a node that had forgotten the session.
- **Fix:** in Go a later call waits for the first and returns its error. Python asks only until a node has confirmed the close.
- **Cost:** a `Close` from within `Work` or `Notify`, during another, now holds that up for its 5 s of grace, unless it is given the lease's context.
- **Tests:** `TestEveryCloseReportsTheOutcomeOfTheFirst`, and Python's `test_a_session_that_has_closed_can_be_closed_again`.

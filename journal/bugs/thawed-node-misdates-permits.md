# A node that was frozen dates its touches too early

- **Found by** an independent model-run test.
- **Shows:** a node is frozen for 15 s, and its links are slower afterwards. The cell ended a new, healthy owner there, which believed for 0.24 s beside the heir.
- **Cause:** a touch says how long after an earlier one it left, and the cell dates it by that. The node measured this on its own clock, across the freeze.
- **Fix:** the distance is the greater of the node's and that of a [second clock](frozen-node-with-sponsors-confirms.md). So a touch is dated only by an earlier one of the same session.
- **Cost:** a session's first touch from a node counts from its arrival.
- **Failed attempt:** at first the touches of a client that gives no clock were not dated at all. We missed what that cost, because we had given the tests' controllers a clock.
  An independent model-run test found that 0.6.0's library then kept records for up to 25.6 s on slow links. The package's tests now run with both kinds of controller.
- **Rejected:** having the answer say how the cell dated the touch. Each voter has dates of its own, and only one answers.
- **Tests:** `TestAThawedNodeDatesNoTouchTooEarly`. Over 1,000 seeds of each of the eight worst weathers, three owners went past 15 s without a write, before and after. Seed 749 on flapping links is now in time, and seed 298 at 40% loss, which was, takes 15.9 s.

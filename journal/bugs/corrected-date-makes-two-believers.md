# A correction of the date outlasted a lease's margin

- **Found by** an independent model-run test (`cases/runtimes/corrected-date-makes-two-believers`).
- **Showed:** while its date was slewed by a twelfth, as chrony does, a Python lease with a TTL of 10 s was held for 0.3 s after a rival's grant.
- **Cause:** Linux slews `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` with the date, by up to a tenth. The margin is 1/32. Go, Java, `hold`'s guard, search's ages and a voter that runs fast had the same mistake.
- **Fix:** each clock is now right, or errs to its safe side, as the table says.
- **Cost:** `clock.Now` makes two system calls, not one, and a replica makes one for each reading. A pause of a sidecar or its program becomes a doubt an eighth sooner.
- **Test:** `TestASlewOfTheDateSlowsNoLeasesClock`, `TestADeadlineHoldsThoughASlewSlowsTheProgramsClock` and `test_a_slew_of_the_date_does_not_slow_the_clock`. No real time service ran, and the voter's clock has no test.

| Who | Clock |
|---|---|
| Python, the guard, search and a node's permits | `CLOCK_MONOTONIC_RAW`, plus `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC` |
| Go's leases | Go's clock, plus suspends and all that it has lost to the raw clock. It still follows a test's fake clock |
| Voters | The raw clock. Their timers are slewed, so one that rings early is set again |
| Java, which cannot read the raw clock | Its own. The sidecar takes an eighth off the time that is left in each deadline |

A margin of an eighth for everyone would have cost every owner 160 ms of its default TTL. Through the sidecar it costs nothing while that answers, since each 50 ms bring a new deadline.

# A held guard kills a program of many threads

**Open.** No fix has been tried.

- **Found by** an independent model-run test.
- **Shows:** the guard's stepping thread is held during a doubt of 4 s. A program of 1 or 50 threads resumes. One of 200 is killed after about 3 s, and one of 1,000 after 1.2 to 1.5 s, in 3 runs of 3 each.
  Before the [lookouts pinned it](held-guard-lets-program-wake.md), all of these were killed within about a second.
- **Likely cause:** four lookouts read every thread's files in `/proc` at each look. Their garbage starts a collection, which waits for the held thread, so the guard passes for frozen.
- **Test:** the case `runtimes/held-guard-kills-program-of-many-threads`, which is expected to fail.

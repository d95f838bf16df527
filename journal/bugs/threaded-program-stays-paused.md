# A program with many threads stayed paused under a lease that had resumed

- **Found by** an independent model-run test (`cases/runtimes/threaded-program-stays-paused`).
- **Showed:** after its node was paused for 8 s, a program under `hold` with 500 to 2,000 idle threads had not run 60 s after `hold` printed `resumed`. `hold` kept the record meanwhile. With one thread it ran at once. 0.6.0 fails too.
  On a busy machine, three nested holds were enough for a delay of over 5 s.
- **Breaks:** the program gets SIGCONT when its lease resumes.
- **Cause:** in doubt, `Run` in `cli/supervise/program.go` sends an order every 10 ms. The guard's `run` takes one order for each step, and each step in doubt reads every thread's list of children twice. Once that takes over 10 ms, the new deadline waits in the pipe behind all the old orders. So does an order to stop or kill.
- **Fix:** orders are merged as they arrive, and each step obeys their sum. In the case the program runs again after 0.1 s.
- **Cost:** none.
- **Tests:** `TestOneStepTakesAllOrdersThatWait`, and the case.

# A full executor stalled a Java controller's recalls

- **Found by** an independent model-run test, from the code.
- **Showed:** in a test against a scripted sidecar, a recall was never answered while the lease's work waited in an executor's queue.
- **Cause:** queued work counted as running, and the work ahead of it lasts as long as its own leases. An executor that runs a task in the caller would also have stopped the reader.
- **Fix:** a recall calls off work that is still queued. A task that is run in the caller counts as refused, and is offered again.
- **Cost:** none found.
- **Test:** `workThatAnExecutorHasNoThreadForHoldsUpNoRecall`.

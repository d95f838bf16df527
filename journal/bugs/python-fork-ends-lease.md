# A forked Python child ended its parent's lease

- **Found by** an independent model-run test, after a public report about another project, tox-dev/filelock#634 (`cases/reports/python-fork-ends-lease`).
- **Showed:** a child forked inside `with Session` exited normally and released the lease. A rival was granted it while the parent believed for 0.2 s more.
- **Cause:** a session and its leases did not know which process had made them, so the child's copies acted for the parent.
- **Fix:** a session belongs to the process that opened it. In any other its leases are lost, requests are refused, and closing or releasing does nothing.
  The check comes before any lock, since a thread of the parent may have held one at the fork.
- **Cost:** a child can no longer write through its parent's `Lease`, which could disorder the parent's writes. It can pass the fence to `Client.put`.
- **Test:** `test_a_forked_child_has_no_part_in_the_session` in `python/test_cluster.py`.

# A node that was cut off held a sidecar's cancels

- **Found by** an independent model-run test (`cases/sidecar/cut-node-holds-cancel`).
- **Showed:** a sidecar restarted while its first node was cut off, and that node then hung. Work ran on 4 of 4 records whose acquires had failed, in 4 runs of 4.
- **Cause:** `Client.Cancel` stayed with one node for its whole 14 s, while the session moved on and inherited.
- **Fix:** an attempt ends as soon as the client changes its node. To bound each attempt to 1 s would never finish over a slower path.

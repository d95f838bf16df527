# Status said healthy while homes were closed for a restore

- **Found by** an independent model-run test, as a lead.
- **Showed:** status warned of closed homes, but its health, and so `status --check`, said healthy.
- **Cause:** the warning was only appended, unlike those of other homes that are not served.
- **Fix:** a closed home makes the cluster degraded.
- **Cost:** a cluster made with `init --for-restore` is not healthy before its restore, so do not wait for that.
- **Test:** `TestAClosedHomeIsNotHealthy` in `internal/control/overview`.

# Repeating a finished retirement exited 6

- **Found by** an independent model-run test, as a lead.
- **Showed:** `retire-region` and `retire-site` exit 5 after their wait and say to run them again. If the retirement had ended meanwhile, that exited 6, as for a mistyped name.
- **Cause:** only a command that was already watching took a missing name for success.
- **Fix:** the node answers that it is done if the maps list the name as retired.
- **Cost:** none.
- **Tests:** the retirements in `internal/control/admin/cluster_test.go`.

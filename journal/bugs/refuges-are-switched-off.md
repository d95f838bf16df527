# A stopping node named only sites that were switched off

- **Found by** an independent model-run test (`cases/upkeep/refuges-are-switched-off`).
- **Showed:** two sites were drained and off, and another region was restarted. A `hold` there found no node, though four ran, and lost its record.
- **Cause:** the node chose one site in each of two regions by its place in the topology, which does not say what runs.
- **Fix:** the node also names the voters of its site's cell. Repair replaces those that do not run, and `--safe-to-restart` demands that a majority stays.
- **Cost:** up to five more addresses in a stopping node's answers.
- **Test:** `TestAStoppingNodeNamesEveryVoterOfItsCell`.

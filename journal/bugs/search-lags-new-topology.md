# One search went by the topology that the node had just replaced

- **Found by** the developers, in a run of `cases/fleet/new-disk-with-old-topology-hides-hosts` on busy cores.
- **Showed:** a node that knew of no other site refused searches, as it should. As it learned of them, it gave one answer without their hosts, unflagged.
- **Cause:** the refusal ended with the node's new topology, but search took that up only after its next event, which could be the query.
- **Fix:** each query takes up the topology first. It costs one comparison.
- **Test:** `TestASearchGoesByTheTopologyThatEndedTheNodesSolitude`.

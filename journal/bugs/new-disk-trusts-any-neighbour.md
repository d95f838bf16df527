# A node with a new disk took any neighbour for a member

- **Found by** an independent model-run test (`search/new-disk-trusts-any-neighbour`).
- **Showed:** a node with an empty disk reached one other node of its region, but no member. From 15 s on, answers lacked its cut-off hosts with no flag.
- **Cause:** a message from any node of the region ended its wait for a reminder.
- **Fix:** only a usual member of the shard's first group does, since those keep the rolls. The node asks them in turn, with each batch, until one replies.
- **Cost:** a connection at each restart. While all those members are down or out of reach, a site that has restarted is flagged, until `kestrel report --forget-silent`.
- **Test:** the case, and `TestANodeWithANewDiskIsFlaggedUntilItReachesAMember`.

That any reply of one member was enough was [a bug too](new-disk-trusts-unfed-member.md).

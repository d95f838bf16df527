# A controller that left its slow node lost its patience

- **Found by** [53% of the grown fleet](../a-quarter-of-the-fleet.md): two sessions with 980 leases were ended in the set-up.
- **Cause, from the logs:** one slow machine was full for 110 s. Some of its controllers had moved to a neighbour with time to spare, which asks for no patience. But they still ran on the full machine, where their process then stood still for 2.4 s.
  Those that had stayed at their pressed nodes kept their leases. The logs do not name the ended sessions' node, so this is inferred.
- **Fix:** a node that serves another site's controllers asks that site every 2 s. A full machine answers with its waits, and those sessions get the patience that they would have at home. A site that is dead, cut off or only has a sick node does not answer.
- **Not chosen:** the most patience for every session that has moved. Each drain and restart would then slow its controllers' failovers to 6 s.
- **Test:** `TestAControllerThatLeavesItsNodeOnAFullMachineKeepsItsPatience`, for the holder alone.

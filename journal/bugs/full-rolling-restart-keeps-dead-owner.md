# Restarting all voters in turn keeps a dead owner

- **Found by** an independent model-run test.
- **Shows:** an owner with a TTL of 10 s dies, and its cell's voters restart region by region. The grant took 18.5 s, and now 11.1 s. A reboot of a new leader did the same in the simulator.
- **Cause:** a voter that starts must date every permit from that moment, and learnt nothing from those that had the real dates.
- **Fix:** for 11 s after a start or a snapshot, a replica asks the other voters how much each session has left, and how long the cell has waited for it. An answer counts if its sender had applied the session's last permit.
  A snapshot that shows no new permit for a session now changes nothing for it.
- **Cost:** up to nine datagrams for each other voter, every 0.4 s of that time.
- **Limit:** if all voters are down at once, nobody has the dates.
- **Tests:** `TestVotersThatRestartInTurnKeepADeadOwnersDates`, `TestASnapshotBuysASilentSessionNoTime`, `TestALongTTLPutsOffNoBench` without its allowance, and variant 12 of `permit.pml`.

# The winner of a recovery election waited for seats that nobody could take

- **Found by** the simulator, in 1 of 7,500 runs.
- **Showed:** with all three voters up and no fault left, a cell had no leader for 14 s.
- **Cause:** a winner holds no other election for four of the slowest syncs that it knows of, so that slow disks can seat its voters. One disk had just stalled for 8 s.
  Both peers had meanwhile pledged to a rival in a later term, and such a site takes no seat. The winner had the best log, so nobody else could stand.
- **Fix:** the wait ends once the sites that are still in its term are no majority. That run then grants in 0.4 s.
- **Rejected:** a cap on the wait, which slow disks would exceed. And ending it at the first peer in a later term, which would spoil the seating of the other four.
- **Test:** only the random runs. No script has the two elections cross like that.

# A copy from a rebooted winner holds off the next recovery election

- **Found by** a random seed of the simulator with six voters. Three show it as well.
- **Shows:** all voters are back after a second power cut, and no recovery election begins for 10 s. The grant missed the 15 s.
- **Cause:** a voter that is copying the state of a recovery election's winner says that it is led, so that nobody stands meanwhile. The winner had rebooted, and its view was gone.
  But its site was heard, so the copy seemed to go on for 2.5 s, and for 8 s more since a split had made one chunk slow.
- **Fix:** a copy is given up as soon as its source's heartbeats show a restart.
- **Test:** `TestACopyFromARebootedWinnerHoldsOffNoRecoveryElection`.

# A witness read a log that it does not keep

- **Found by** a model-made review, in the simulator. On six real nodes, one panicked once its replicas' stamps had been damaged and it had rebooted. With the fix all six ran.
- **Cause:** a replica tells its history to a peer whose disk is unconfirmed, and read its entries up to its last index. A witness has only the position, so its node panicked. The cases of unconfirmed disks all run with five voters.
- **Fix:** a witness's history has no entries. `TestAWitnessTellsItsHistoryThoughItKeepsNoLog` shows it.

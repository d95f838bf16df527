# A recovery overlooked a former voter's replica

- **Found by** an independent model-run test (`cases/restore/recovery-ignores-former-voter`).
- **Showed:** a voter was replaced while it was down, and returned after every other replica was lost. The plan called the cell's homes lost.
- **Cause:** a salvage asked only the sites that the maps name.
- **Fix:** if none of those has a replica, it asks every site once which replicas it has.
- **Wrong guess:** finding the replica was not enough, since calls went only to sites in the route table.
- **Cost:** a probe of every site, and up to 2 s, in each survey that meets a cell without a survivor.
- **Test:** `TestASalvageFindsAReplicaThatNoMapNames`.

# A voter that is behind proposes expiries for a whole cell

- **Found by** the developers, in a drill.
- **Shows:** a voter that was replaying its log proposed the end of every session. Later touches voided them all.
- **Cause:** any voter may propose an expiry that the leader has left for a second. This one had yet to apply the touches.
- **Fix:** a voter that lacks what its peers had applied a few seconds ago proposes none.
- **Cost:** none measured.
- **Tests:** `TestAVoterThatIsBehindProposesNoExpiries`.

# A revoked owner believes for a whole permit

- **Found by** the developers, when permits replaced the relays.
- **Shows:** a lease is revoked by force, or released by another process. An owner that did not get the news believed for up to 11.4 s beside the next. In 0.5.0 that was one TTL.
- **Cause:** a node withholds confirmations once it knows that its session has news to read. It learnt that only from the answer to a touch.
- **Fix:** touches name their sponsors' sites. Every voter tells those of a revocation, and they send it ahead of each answer. A confirmation needs two answers, so belief ends a TTL after the news reaches them.
- **Cost:** three site names in a touch, and a datagram more for each renewal and sponsor in the 11 s after a revocation.
- **Still open:** a node that has no sponsors hears nothing this way. If it gets no write through either, its owner believes for up to 11.4 s. So does one whose sponsors lose all five voters' datagrams.
  No message can reach such a node, so only holding the record back for the rest of the permit would help. That would change what a forced revoke is for, and was not built.
- **Tests:** `TestARevokedOwnerThatHearsNothingFromItsCellBelievesForOneTTL`, and `TestARevokedOwnerWithoutSponsorsStillBelievesForItsPermit` for what is open.

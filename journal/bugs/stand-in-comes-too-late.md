# Agents reached their stand-in only after 20 s

- **Found by** an independent model-run test (`cases/search/stand-in-comes-too-late`).
- **Showed:** when packets to the first address were dropped, the hosts were missing with no flag from 14.7 to 20.6 s.
- **Cause:** the library went by the state of its connection, which looks sound for 15 s.
- **Fix:** it goes by answers. A node that is unavailable, or leaves a report unanswered, is passed over until it answers a probe. Hosts that leave a stand-in are retired there until it has heard.
- **Cost:** a node that stalls for 2 s sends its hosts to the stand-in for a moment.
- **Test:** the case, and `TestReportsLeaveANodeThatIsConnectedButSilentAndComeBack`.

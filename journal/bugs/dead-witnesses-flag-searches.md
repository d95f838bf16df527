# Two dead witnesses flagged every search at a node

- **Found by** the developers (`search/dead-witnesses-flag-searches`).
- **Showed:** in a fleet of two regions, with three of one's four nodes dead, three of the other's four flagged every answer as unconfirmed. A fleet of one region did the same in simulation.
- **Cause:** a node knew only two witnesses in each region.
- **Fix:** it tries up to twelve in turn, and keeps to the one that replies. They follow within a round trip and 0.2 s for the first 0.9 s, and then every 2 s.
- **Cost:** the probes of a dark region go to twelve nodes in place of two. Answers wait or are flagged until a live one is found.
- **Test:** the case, and `TestAnotherNodeStandsInForDeadWitnesses`.

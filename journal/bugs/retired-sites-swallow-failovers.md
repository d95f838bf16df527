# Standbys at retired sites passed records among themselves

- **Found by** an independent model-run test (`cases/fleet/retired-sites-swallow-failovers`).
- **Showed:** while the retired sites' nodes still ran, 4 of 4 records had no lasting owner after 35 s.
- **Cause:** cells heard those sessions but could not answer them. They expired, attached again, and counted as heirs.
- **Fix, cost and test:** the same as for [a controller that could not be heard](unheard-standby-inherits.md). A renewal that cannot be answered is never proven.

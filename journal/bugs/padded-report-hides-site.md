# A padded number took a site out of search

**Found by** an independent model-run test (`cases/clients/padded-report-hides-site`).

**Showed:** one agent's number, padded to 12 MB, was accepted, and all answers then lacked the site's other hosts.

**Cause:** a varint could have any length, was counted as 8 bytes, and was copied into the site's batches. A row's site could be padded likewise, and was kept.

**Fix:** the parser refuses a number of over 9 bytes, and any text in a client's table that is longer than a whole report.

**Cost:** none.

**Test:** `TestDecodingStopsAtWhatNoReportCouldHold`.

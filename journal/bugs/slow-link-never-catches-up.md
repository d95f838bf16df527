# A copy over a slow link started again for ever

- **Found by** an independent model-run test (`cases/disks/slow-link-never-catches-up`).
- **Showed:** at 2 Mbit/s, 10 MB had not been copied after 140 s.
- **Cause:** a chunk of 2 MB took 8 s and was asked for again after 5 s. The next waited behind the duplicates until both ends gave up.
- **Fix:** a copy starts with 64 KiB, and then asks for what the link carried in a second. A repeated request asks for little. Both waits grow with the last chunk's time,
  and the source keeps its view while the reader's heartbeats name it.
- **Failed attempt:** a first chunk of 256 KiB, and repeats of full size, still never ended at 16 KiB/s.
- **Cost:** two more round trips for each copy.
- **Test:** `TestACopyEndsOnASlowLink` in the simulator.

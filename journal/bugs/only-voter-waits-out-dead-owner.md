# An only voter's wait after a reboot put failovers past 15 s

- **Found by** an independent model-run test (`cases/fleet/only-voter-waits-out-dead-owner`).
- **Showed:** two sites lost power, and only the voter's came back. The dead owner's heir was granted its record 15.0 to 18.8 s after that node's start, from 4.9 to 10.2 s before.
- **Cause:** an only voter [asks the other sites](old-disk-of-first-site-serves-alone.md) before it leads, for up to 10 s, and only then does a TTL start.
- **Fix:** it asks for 5 s. The case then measures 13.2 s.
- **Cost:** an old disk that is cut off serves alone after 5 s, not 10.
- **Left:** a site that is retired and still in the topology file counts as silent. Take it out of the file.
- **Test:** the case.

# A site of 10,000 large reports was never heard from

- **Found by** an independent model-run test, which guessed the cause. `cases/search/heavy-site-never-heard` shows it.
- **Showed:** 20 of 20 answers had none of its hosts, and flagged it.
- **Cause:** a host that flaps is in two groups' parts, so the batch was 20 MB, and the transport drops a message over 16 MiB. Nor would it have fitted: a member had room for 9 MB of reports on any machine.
- **Fix:** a site with a batch over 4 MiB is its own porter, and so sends each part alone. Search's 3% of memory may now reach 512 MiB, not 128.
- **Cost:** that memory. Members with under about 12 GB may still flag such a site. On three cores shared by seven nodes, 14 of 20 answers were whole.
- **Test:** the case, and `TestASiteOfTheLargestSizeIsHeardWhileItsHostsFlap`. The simulator now drops what the transport would.

The first version of the test passed without the fix. It had three sites, and asked once, at the heavy site itself.

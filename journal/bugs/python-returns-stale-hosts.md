# Python returned reports over 5 s old

- **Found by** an independent model-run test (`cases/search/python-returns-stale-hosts`).
- **Showed:** reports of up to 5.22 s in answers of 90,000 hosts.
- **Cause:** it read the clock before it built the hosts, and left no margin.
- **Fix:** it builds them first, cuts at 4.9 s as Go does, and cuts again if the cut itself outlasted the moment that the ages are of. An answer that is cut short is now named `*`, as in Go.
- **Cost:** reports are dropped 0.1 s sooner.
- **Test:** the case, and `python/test_search.py`.

The case later gave no verdict. Its set-up waited for 150 of the stopping hosts in one answer, and there are about 120 to 155. It now waits for what it needs, a report that is
about to expire. Its load and its bound are the same. On 0.4.0, 27 of 27 answers had a report over 5 s old, and with the fix none of 24.

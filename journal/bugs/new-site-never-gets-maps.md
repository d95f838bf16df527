# A new site that started before its neighbours never got maps

Found by an independent model-run test, `cases/fleet/new-site-never-gets-maps`.

**Showed.** Of twenty added sites, one from the middle of the list was started first, and never became ready.

**Cause.** A node compared maps only with five fixed neighbours, by datagram, whether or not they ran.

**Fix.** A node also swaps maps over TCP with sites picked at random: from its start until one answers, whenever it has heard no neighbour for 12 s, and otherwise once a minute. A map that was asked for in vain by datagram is asked for by TCP. With only that, the site still took up to 30 s, since most of its neighbours and strangers had never run: both are now picked among the sites that [have answered](added-sites-evict-owners.md).

**Cost.** One TLS handshake a minute for each node, and one every 2 s for a node without UDP.

**Test.** `TestANodeWithoutMapsRefusesAndThenFetchesThemOverTCP`.

# The promises called every page of a list linearizable

**Found by** an independent model-run test, as a lead.

**Cause:** a mistake in the manual. A page that is asked for with `read_at` may come from a nearby replica, as the schema has always said, and is only no older than the page before.

**Fix:** the manual says so, and the code is unchanged. The first page is read linearizably, so each record is as it was at some moment of the list, which is what both libraries promise.
They show no pages, and Go reads one ahead of its caller, who could therefore rely on no more if every page went to the leader. A raw caller gets that by leaving `read_at` out.

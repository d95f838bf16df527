# A brief silence told a consumer that it was too late

Found by an independent model-run test, `cases/feeds/feed-compacted-by-brief-silence`.

**Showed.** Former voters were frozen for 12 s, and the feed ended with `COMPACTED`. The same cursor later gave every write.

**Cause.** The verdict counted only a majority of the present voters.

**Fix.** A reader is too late only once every site of the fleet that may have the change has said no. Otherwise it is refused, with the silent sites' names.
A restore or recovery needs no such word, since the leap of the home's revision proves it. Without that rule the dead sites of a recovery would keep its consumers waiting.

**Cost.** A consumer that really is too late hears so only once the silent sites are back or retired.

**Test.** `TestAReaderIsTooLateOnlyOnceEveryKeeperHasSaidSo`.

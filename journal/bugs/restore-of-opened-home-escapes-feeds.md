# A home that was restored under the present generation escaped its feeds

Found by an independent model-run test, `cases/restore/restore-of-opened-home-escapes-feeds`.

**Showed.** A feed got neither the records nor `COMPACTED`, and a restore of a backup that showed `behind=0` lost 5 of 5.

**Cause.** A restore makes no events, so only the leap of the home's revision tells consumers. It leapt to the generation's floor, where an opened or added home is already.

**Fix.** A home that is being served also leaps from its own revision.

**Cost.** None.

**Test.** `TestAFeedIsToldOfARestoreUnderThePresentGeneration`.

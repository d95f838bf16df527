# A host that was cut off alone vanished with no flag

- **Found by** an independent model-run test (`cases/search/lone-cut-host-vanishes`).
- **Showed:** from 15 s into the cut, answers lacked the host and said nothing. So did they after a restart that fewer than half of a site's hosts missed.
- **Cause:** such a host was taken to be dead, and forgotten.
- **First fix:** it flagged its site for 5 minutes, and was then only named as *absent*. That weakened promise 4.
- **Fix:** time alone ends no flag. A silent host is *lost* until there is evidence: it returns, retires, is heard elsewhere, or its connection shows that it stopped. The rules for hosts that fall silent
  together, for half of a site and for 5 minutes are gone. A lost host flags only answers that it could have changed, so not one that has no order and has met its limit, as a placement query usually has.
- **Cost:** a machine that loses power flags every other search of its site until it is back or retired. So does an HTTP reporter that ends without `last`, and an agent that is killed while its node is down.
  Each is 8 bytes a second in the roll, and a member's answer has up to 18 more covers. A site stays flagged for 3 s after it learns that a host has moved, since an answer may still use the other site's older batch.
- **Test:** the case, `TestAHostThatIsCutOffAloneFlagsAnswersForAsLongAsThatLasts` and `TestADeadHostFlagsOnlyAnswersThatItCouldHaveChanged`. The audit no longer takes `absent` for a flag while a host goes on calling.

**What cannot be known.** Take a machine whose cable is pulled, and one that loses power at the same moment. Every node receives the same in both, for ever, and so answers the same. An answer that the
first cuts short must be flagged, so the same answer is flagged for the second. No rule can flag each partition for as long as it lasts and also stop flagging each dead machine. We keep the promise.
A large fleet must retire its dead machines, or its unlimited searches stay flagged, with the reason and a host's ID. A connection [shows no stop either](proxy-hides-cut-hosts.md).

So the flag can end only on news from outside search: the host's word, another site's, or an operator's. A killed agent is no easier. Its machine's reset looks like a proxy's,
and the node cannot tell from it that the host has no other reporter. The packaged unit starts the agent again within a second, which ends the flag.

Two other rules were weighed, and not built. Flagging only queries that the host's last report matches is unsound, since its values go on changing. Flagging by the share of silent hosts
makes the promise depend on the fleet's size.

**The audit.** `search-settles` expected every silent host to be forgotten within 20 s. It failed in `audit-identity` and `audit-0.3.0`, whose hosts stop without a word while their node is down.
It then retired every host that had left no word, and so no longer tested that a stop is noticed. It now retires only those whose stop the history shows that the node could not see.

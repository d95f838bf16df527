# A record that is written before its late cancel stays in the wrong pool

Open, and in 0.7.0 too. An [independent model-run test](../audit-of-0.8.0.md) found it, with the scenes `heir` and `stack` of `experiments/audit080/late-cancels`.

A caller is cut off just as it is granted a record of another pool. The cell [cannot tell](../provisional-grants.md#what-no-design-can-do) it from one that got the grant and died, so the record fails over in the caller's pool.
The heir's first write accepts that pool. The cancel comes later and undoes nothing, and the failed caller may then inherit the record like any other standby.

A record keeps eight grants that nobody has accepted, so a ninth late cancel has the same effect.

An heir's write could leave the pool provisional. Then nothing would ever accept it if the caller did die, and a cancel could take a record from an heir that has worked on it for hours. We have not chosen between those.

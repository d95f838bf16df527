# A record that was written before its late cancel stayed in the wrong pool

- **Found by** an [independent model-run test](../audit-of-0.8.0.md), and in 0.7.0 too. The cases are `cancels/written-before-its-cancel` and `cancels/nine-late-cancels`.
- **Cause:** a caller is cut off just as it is granted a record of another pool. The cell [cannot tell](../provisional-grants.md#what-no-design-can-do) it from one that got the grant and died, so the record fails over in the caller's pool.
  The heir's first write accepted that pool, and the cancel then undid nothing. A ninth late cancel had the same effect, since the oldest of eight grants counted as accepted.
- **Fix:** an heir cannot accept for the caller. Such a grant stays provisional until the caller has the record again and writes it, or another controller acquires it and does. In a full list the oldest grant hands what it overwrote to the later ones.
  The property test now has heirs that write, and it and two new tests failed before.
- **What that costs:** if the caller did die, its grant stays in the record's list for good, at about 200 B. That takes an acquire across pools with no write before the death. A very late cancel recalls an heir that has worked for long, but loses none of its writes.
- **Not chosen:** to free a record that was in no pool, once an heir has written it. Its acknowledged value would have no owner and no heir, which is [the worse fault](write-behind-a-cancel.md).

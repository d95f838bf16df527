# After a move, half of a bundle was granted again

- **Found by** the developers, with [cancelled-requests-split-bundle](cancelled-requests-split-bundle.md).
- **Showed:** `Work` began on two records of a chain of four.
- **Cause:** the library asks again for grants that a move has overtaken, but gives back those for which it has just withdrawn a request. It decided that record by record, and the cell granted the named part again.
- **Fix:** it asks again for a whole bundle or gives all of it back.
- **Cost:** such a bundle goes to its pool, even if it had been handed to this controller.
- **Test:** `TestNoPartOfABundleIsAskedForAgainWithoutTheRest` in `client`.

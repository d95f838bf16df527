# An ordered search with a maximum age passed over the best hosts

- **Found by** an independent model-run test (`search/max-age-skips-best`).
- **Showed:** with no fault, 18 of 109 unflagged answers to `--order-by cpu --limit 5 --max-age 1s` had the busy hosts and not the idle ones.
- **Cause:** a match that was too old flagged only an answer below its limit. That is right only if any hosts will do.
- **Fix:** it follows the rule of lost hosts, and flags an ordered answer too. Libraries up to 0.4.0 are told of what members left out as a partial site.
- **Cost:** a member flags such an answer even if the old match would have ranked last. An old library still drops, with no flag, a row that passes the age on its way.
- **Test:** the case, and `TestTheLibraryMakesTheLastCut`.

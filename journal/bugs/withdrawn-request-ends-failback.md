# A refused request ended a bundle's failback

- **Found by** an independent model-run test (`cases/moves/withdrawn-request-ends-failback`).
- **Showed:** an heir added a record to an inherited bundle. A third controller requested that record, and gave up with `ErrRefused`. The heir got the bundle again, and kept it when the first owner returned. After a request for an inherited record it failed back.
- **Breaks:** a refused request has no effect, and a returning controller gets its records back.
- **Cause:** `heedRequests` in `core/lease/acquire.go` takes `inherited` from the requested record, and `passOn` uses one record's succession for the whole lot. So all return as the heir's own, which clears their origin.
- **Fix:** that of [the upgrade](upgrade-ends-failback-of-grown-bundle.md).
- **Cost:** as there.
- **Test:** `TestABundleThatItsHeirHasAddedToStillFailsBack`.

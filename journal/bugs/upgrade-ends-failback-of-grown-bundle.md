# An heir's upgrade ended the failback of a bundle that it had added to

- **Found by** an independent model-run test (`cases/moves/upgrade-ends-failback-of-grown-bundle`).
- **Showed:** an heir added `42/bearer` to the inherited `42/profile` and `42/session`, and was upgraded. The first owner returned, and never got the bundle. With `42/tunnel` it did.
- **Breaks:** a returning controller gets its records back, except those that were revoked or that their heir has requested.
- **Cause:** `bequeath` in `core/lease/recalls.go` takes `lot[0].inherited` for the whole lot. The added record was acquired, so all are passed as the successor's own, which clears their origin.
- **Fix:** a lot counts as inherited if any of it is, so every record keeps its origin. It needs format 7.
- **Cost:** the added records then count against their heir's capacity.
- **Test:** `TestABundleThatItsHeirHasAddedToStillFailsBack`.

# A restore called a home unsaved, and restored it

- **Found by** an independent model-run test.
- **Cause:** a home that was closed when a followed backup began got the warning "is not saved". Its snapshot came later, in the changes, and the merge kept the warning.
- **Fix:** the end of that snapshot removes it.
- **Cost:** none.
- **Test:** `TestAHomeThatTheChangesHaveSavedLosesItsWarning`.

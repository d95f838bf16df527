# A write was repeated for 13 s though no answer could change

- **Found by** an independent model-run test.
- **Showed:** a put's answer was lost, its home moved, and it ended unknown after 13.2 s.
- **Cause:** the new cell has no receipt and says unknown for good, and the library repeated every unknown.
- **Fix:** that answer is marked `final`, and ends the write at once. Its outcome is still unknown.
- **Cost:** none.
- **Test:** `TestAWriteIsNotRepeatedAfterAnUnknownThatIsFinal` in `client`.

# A session on a lossy way was told that it had 308 hours left

- **Found by** the developers, in a trace of [the power cut on four cores](power-cut-evicts-owners.md).
- **Showed** in `time_left_ms`. A controller takes that to its next node, which would so have given a whole new permit to an owner that could not write.
- **Cause:** a cell for which the node had yet to ask for any time counted as having run out ages ago. That overflowed the field.
- **Fix:** such a cell does not count.
- **Cost:** none.
- **Test:** `TestALinkThatHasAskedForNothingLeavesTheTimeLeftAlone`.

# A feed's cursor could be saved ahead of its output

Found by an independent model-run test, by reading.

**Showed.** After a power cut, `kestrel feed --cursor FILE >>LOG` could have resumed past lines that the log had lost.

**Cause.** Only the cursor was synced.

**Fix.** An output that is a file is synced first.

**Cost.** Up to two more syncs a second.

**Test.** None, since it would need a power cut.

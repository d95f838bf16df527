# A write that was given up passed for work

- **Found by** the developers.
- **Showed:** 3 of 12,000 simulated owners under heavy loss kept their records unwritten for 15.8 to 17.3 s.
- **Cause:** a node counted a session's wait from the last answer. That could be to a write which the owner had long given up, while the next one was stuck.
- **Fix:** the wait counts from when the answered operation was submitted. The longest of the 12,000 is now 14.7 s.
- **Cost:** three more of them are evicted.
- **Test:** `TestALateAnswerHidesNoWaitOfTheNextWrite` for the node, and `TestAWriteThatWasGivenUpIsNoWork`, whose model of the node counts in the same way.

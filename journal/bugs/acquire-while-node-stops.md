# An acquire that was answered by the node which the session had just left was never renewed

- **Found by** an independent model-run test (`cases/clients/acquire-while-node-stops`).
- **Showed:** after an orderly restart of its node, the lease stayed in doubt and the record had no owner. A queued acquire waited for ever.
- **Cause:** the next node was given only the attachments that the client knew when it opened there.
- **Fix:** the Go client opens again whenever another node than its own names a new attachment.
- **Cost:** one more opening in that race.
- **Test:** `TestAnAttachmentFromALateAnswerIsCarriedToTheNextNode` in `client`.

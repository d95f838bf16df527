# Who may speak for a session, and what a cancel undoes

## A node that the session has left

A cell keeps 1,024 notices for a session. In 0.3.0 a node whose reader had fallen further behind detached the session one TTL
later. But a node that was cut off does not know that its client has gone elsewhere and kept up. It ended a live session, and a
rival got a record whose owner still believed.

| Option | Verdict |
|---|---|
| Detach only if renewals go on arriving | They may be old ones that TCP has held back; and a client with two addresses hops before any wait is over |
| The client asks for the detach | Clients of 0.3.0 never would |
| Send the whole state again instead of the notices | A new kind of event for every client |
| The node tells its client, stops renewing with that cell, and lets the cell expire it | Kept |

Silence is the one signal that cannot be out of date. It takes the same TTL as before. If the client comes back with a cursor
for that attachment, it never heard, and the node takes it up again.

The sibling was quieter: a node that had been left could set a standby's capacity to zero, and the current node would never
learn of it. Offers now carry the last renewal that their node saw, and a cell ignores older ones.

## Certificates

A cell kept the prefixes with which a session first attached. Now the session has those of the certificate last used with it, in the
same order of renewals. Leases outside them are recalled, not revoked, so there are never two believers; for that a session may
release any key. Until a cell has heard, the node passes such grants on empty and recalled.

## A delete under another session's sequence

A cell told the owner of a delete only if it had no sequence, taking any other for the owner's own. To tell the owner would
have mended the delete, but a foreign sequence also turns the owner's later writes into repeats. The schema always said that a
sequence needs the owner's session, so the write is refused.

## After an acquire of unknown outcome

The grant had set the record's origin and pool, and a cancel only released it to that pool. Failback, or the pool itself, then
made the caller the owner after it was told that it had failed.

- To remove a record that the acquire had created was rejected: a reader may have seen it.
- To set the origin only at the first write would take failback from owners that only hold.
- Kept: the record remembers that acquire through failovers. The cancel clears the origin, frees a record that was free and is
  unwritten, and recalls it if it has already come back. Until the cancel is answered, the client refuses pushes of the key.

One window was left, and is [now closed](facts-in-the-cell.md#a-failback-after-a-failed-acquire): a failback that commits before the cancel, and whose push is already on its way when the cancel's answer arrives.
The controller then had a true lease, and was recalled a moment later.

## Old entries

All of this changes what existing commands do, so each log entry now names its format. The trap is new *state*: a replica that
saved an old entry before its upgrade lacks fields that a replay would set. Old entries therefore set none. 3,000 random logs
of 150 commands, recorded on 0.3.0, gave the same results, records and streams; 25 of them are kept as a test.

# A lease that an old prefix had leaked outlasted the upgrade

- **Seen:** `fleet/upgrade-strands-leaked-lease`. Under 0.5.0 a standby with the prefix `subscribers.` inherited a record of `subscribers.eu`. After the upgrade it could not write it, and was never asked to give it up.
- **Cause:** a cell looks at a session's leases when the text of its prefixes changes. The upgrade changes their meaning and not their text.
- **Fix:** a cell's first entry of 0.6.0 treats every session as if its certificate had been narrowed. A saved flag makes that happen once, at the same entry on every replica.
- **Not chosen:** looking at each attach. That costs a pass over the session's records every time.
- **The case** waited for a healthy fleet before it queued its waiter. With the fix the record is recalled and has no heir that may hold it, which rightly degrades status. It now waits for a read instead; its verdict is the same.

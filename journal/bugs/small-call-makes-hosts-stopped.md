# A small call made a collector's other hosts pass for stopped

- **Found by** an independent model-run test (`search/small-call-makes-hosts-stopped`).
- **Showed:** a client reported one host in one call and 900 in another, on a link so narrow that only the first arrived whole. From 15 s on, unflagged answers had 1 of 901 live hosts.
- **Cause:** a call of up to 1,000 hosts that was cut short left no trace, so the node saw a connection that carried only others' reports.
- **Fix** and **cost:** [the node no longer guesses](proxy-hides-cut-hosts.md) that a host has stopped.
- **Test:** the case.

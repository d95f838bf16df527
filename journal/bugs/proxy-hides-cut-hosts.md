# Hosts that were cut off passed for stopped

- **Found by** the developers (`search/proxy-hides-cut-hosts`, `search/unsent-calls-hide-hosts`).
- **Showed:** from 15 s on, unflagged answers lacked live hosts: 31 of 76 in each case. In one a proxy closed their connections as it was cut off. In the other a collector never got to its second call.
- **Cause:** the node took a host to have stopped if its connection ended, or carried only others' reports. Neither is the host's word. Four earlier bugs were holes in the same guess.
- **Fix:** the guess is gone, with the tracking of connections, the parts of calls and the roll's third list. Only a host's last word, another site or an operator ends a flag.
  Two retirements that the guess had covered for are now made: by an agent that is stopped while it announces itself, and at the stand-in of a host whose last word goes home. A full site no longer refuses one.
- **Cost:** an agent that is killed for good, or a host that a program stops reporting without `Retire`, flags its site as a dead machine does.
- **Test:** the cases, `TestARetirementHasReachedTheStandInWhenItReturns` and `TestAnAgentThatIsStoppedWhileItAnnouncesItselfRetires`.

A TCP proxy cannot forge TLS's closing alert or a GOAWAY, so those could still have counted. But a killed agent sends neither, and a program that connects for each report sends both and goes on.

**The audit** required the guess: a host that closed its connection had to stop flagging its site. It now requires the opposite, and then no flag once that host is retired. It no longer takes `absent` for a flag.

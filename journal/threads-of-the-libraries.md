# One rule for the threads of the Python and Java libraries

Seven bugs of 0.6.0 had one cause. An exception that nobody expected ended a thread of the library, and the program ran on without it.

**The rule.** Whether a lease is held rests on no thread. Each thread begins again after any exception. If it may have lost a message, it first ends the connection,
which loses every lease, tells the program, fails the calls as unknown, and opens the session again.

| Thread | After an exception |
|---|---|
| Reader, sender | Ends the connection. Each step of that ending can be repeated |
| Pulse | Goes on. A visit of the leases counts as done only when it has ended |
| Events | Goes on with the next, and still answers a recall |
| Work | Runs again after a second, or when there is a thread |
| The HTTP library's | Go on. A page of events that failed is asked for again, and no later confirmation counts before it |

To exit the process would also have been safe. But a program that survives a full heap on purpose should not be ended by a library, and one limit on threads would still end a whole pool.

**Tests.** Both languages run the scenarios in `internal/sidecar/testdata/failures.json`. Python also raises at each call that the library makes of its own functions, one in each run.
That found a bug in the first version of the fix: work whose very last step failed never ran again. Java has no such hook, so it is tested by the scenarios, by interrupts, and by a real full heap.

# `hold` kept its record while its Python program's node was dead

- **Found by** an independent model-run test (`cases/runtimes/hold-leaves-python-writes-behind`).
- **Showed:** the node was killed. Every write of the program failed, and a queued controller had no grant after 45 s.
- **Cause:** `hold` moved to a neighbour, and [checked the path](hold-cannot-write-to-its-node.md) to that one. Go's writes follow it there, but Python's HTTP client stays at its node.
- **Fix:** Python's notice says that it stays, and the check then goes to `hold`'s first node. The case takes 10.3 s.
- **Cost:** such a program loses its record if that node is away for over about 7 s, also in an orderly restart. If it writes to another node, it does so only when its writes are as late too.
- **Tests:** `TestOnlyAWriterThatStaysAtADeadFirstNodeShowsAStall`, and the case.

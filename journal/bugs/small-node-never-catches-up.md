# A small voter that restarts under large writes never catches up

- **Found by** the developers, with the drill `memory-cap`.
- **Showed:** in about half of the runs, a voter of 256 MB that restarted under 5 MB/s of 1 MiB writes was still catching up after 3 minutes.
  All four such runs had installed a snapshot after the restart. One that passed had not.
- **Cause:** unknown.
- **A failed attempt:** twice the window of bytes in flight changed nothing.
- **Test:** the drill.

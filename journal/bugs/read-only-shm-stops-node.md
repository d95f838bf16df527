# A read-only `/dev/shm` stopped the node

- **Found by** an independent model-run test (`cases/fleet/read-only-shm-stops-node`).
- **Showed:** in such a container the node exited, saying only that it could not make a folder.
- **Cause:** a node did without marks only if their folder was full or another user's. Anywhere else an old mark might lie that it could not remove.
- **Fix:** it also does without where it may not write, and warns. A mark that is left is harmless now that [a later run voids it](replaced-machine-votes-on-old-mark.md).

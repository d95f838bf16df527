# Three hung nodes of six cost a healthy owner its leases

- **Found by** the developers, with the drill `search-pauses`, once its victims were no longer excused.
- **Showed:** in one run of 12. The owner's node, its cell's leader and a third node of the region froze for 10 s. Its session was expired about 5 s after the new leader's election, although a neighbour that it knew still voted.
- **Cause:** not found.
- **Open.** The drill excuses the frozen sites' controllers again, as it did in 0.4.0. `search-members-die` does too, since there a controller loses every node that it knows of.

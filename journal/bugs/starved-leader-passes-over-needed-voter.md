# A starved leader passed over a voter that it needed

- **Found by** the developers, in the logs of a quarter of the grown fleet on real machines.
- **Showed:** after a region's loss, 8 of 10 leaders logged `passing over a slow voter`, though five voters had left only three.
- **Cause:** a starved leader counts silent peers as heard for 4 s more, so the dark region's voters seemed sound. The survivor got no log until commits had stood still for 1 s, and its subscribers moved.
- **Fix:** whether a voter can be spared goes only by peers that were really heard. So does the list of voters whose sites inherit last.
- **Test:** `TestAStarvedLeaderPassesOverNoVoterThatItNeeds`.

# The test of a plain node's cost stood at its limit

- **Showed:** `TestVirtualPlainNodeCostsNoMoreInAFleetOfTwiceTheCells` failed in most runs, with 42 connections among 16 cells and 53 to 55 among 32. It allows a quarter more. It had passed with 52 and 61.
- **Cause:** both fleets had become cheaper, and the smaller one more so. A trace of each first message gave the 13 more: about 8 are to the far region's cells that a node stands by for, and 3 carry patches that no longer fit a datagram.
  Both are bounded, but a fleet whose far region has two cells has reached neither bound.
- **Change to the test:** it compares 24 cells with 48, under the same limit. Two runs gave 52 against 59 and 60. A cost for each cell now has 24 more cells to show in, where it had 16.
- **Not chosen:** to send all patches over TCP again, which would only make the smaller fleet dearer.

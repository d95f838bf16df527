# A watch that was not read froze the others on its connection

- **Found by** an independent model-run test.
- **Showed:** on a node of 256 MB, one busy reader left the client's other watch silent for 20 s.
- **Cause:** a connection's watches of a cell had one share of memory, and nothing is evicted for a share that holds something.
- **Fix:** each watch has its own share below the connection's. If unread messages fill that too, the connection is closed, and its watches resume.
- **Cost:** a client with several unread watches can lose its connection where it only waited.
- **Test:** `TestAWatchThatIsNotReadHoldsUpNoOtherOnItsConnection` in `internal/node/gateway`. Its first values filled the whole connection's share, where the cure is the closing, which the test's listener cannot do. No test covers that.

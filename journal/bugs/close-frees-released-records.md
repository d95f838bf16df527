# Records that were released during a close left their pool

- **Found by** an independent model-run test (`cases/clients/close-frees-released-records`).
- **Showed:** a controller answered each recall with `Release`. After a drain its standby had 15 of 15 records, and after `Close` none: all had lost their pool and label.
- **Cause:** only the library knows of a close's recall, so the cell took those for plain releases.
- **Fix:** while a session with a pool closes, `Release` ends the lease for the controller, and the close passes the record on.
- **Not chosen:** a release to the pool, which would split bundles and pass over a successor.
- **Cost:** such a `Release` says `ErrUnknown`. It cannot wait for the close, which waits for `Work`. A session without a pool has no successor, and releases at once.
- **Tests:** the case, and `TestALeaseThatIsReleasedDuringACloseGoesWithIt` in `client`, which failed without the fix.

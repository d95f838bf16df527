# A foreign disk of 0.3.0 with a shorter log follows the true leader

- **Found by** an independent model-run test (`cases/restore/lagging-foreign-030-disk-follows`).
- **Showed:** in an upgrade with a reboot, two good voters asked for `admin vouch` and got it. The foreign disk followed, later led, and served the other cluster's value, in 4 runs of 4.
- **Cause:** only the longer of two logs can see that they differ. A vouch overrides what it saw, and laggards empty themselves on the foreign disk's word (`internal/node/host/comparison.go`).
- **Open.** No fix has been tried. One idea: an unstamped disk that nobody has vouched for is set aside under a leader, and catches up from a snapshot.

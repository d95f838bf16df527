package placement

import "errors"

// A membership that has ended revives if all its voters forget that it has. So a cluster whose groups had once been
// smaller would stay as weak as they were, and none ever changes its size.

// Resizing says how a cluster gets another number of voters.
const Resizing = `only a restore into a new cluster changes that: see "Changing the number of voters" in docs/backup.md`

// ErrOneVoter refuses a further site.
var ErrOneVoter = errors.New("a cluster of one voter takes no further site, and " + Resizing)

// Movable reports whether a group of so many voters may change its sites. An only voter stays
// where it is, or an old disk of the site that it had left would be a whole group again.
func Movable(voters int) bool { return voters != 1 }

package host

import (
	"os"
	"path/filepath"
	"time"

	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

const (
	// An only voter listens this long for other sites. If its group has more voters by now, they dial it twice a second.
	listensFor = 5 * time.Second
	// aloneFile is empty. Among a replica's files, it says that this is its group's only voter for good.
	aloneFile = "only-voter"
)

func (r *runner) onlyVoter() bool {
	voters, _ := r.core.Voters()
	return len(voters) == 1 && voters[0] == r.host.Site
}

// mayBeReplaced reports whether an only voter has yet to find out that it still is one. Under releases before 0.6.0 its
// place could move to a second site, or its cluster could grow. The second site's maps would say so. A machine from
// before a growth knows no site to ask, and can only wait to be called.
func (r *runner) mayBeReplaced() bool {
	h := r.host
	if r.alone || r.continuous || h.Outside == nil || !r.onlyVoter() || r.core.Status().Trust == wire.Trust_VOUCHED {
		return false
	}
	return h.now() < listensFor || h.Outside.Listed() && !h.Outside.Reached()
}

func (r *runner) alonePath() string { return filepath.Join(r.host.replicaDir(r.id), aloneFile) }

func (r *runner) loadAlone() {
	_, err := os.Stat(r.alonePath())
	r.alone = err == nil
}

// reviewAlone stops an only voter, and its node, once another site shows that its cluster has grown. Otherwise it spares
// later starts the wait, since an only voter now stays where it is.
func (r *runner) reviewAlone(status *wire.ReplicaStatus) {
	outside := r.host.Outside
	if outside == nil || !r.onlyVoter() {
		return
	}
	if err := outside.Grown(); err != nil {
		r.stop = true
		r.refuse(err)
		return
	}
	// That nobody has called shows nothing for the next boot.
	if !r.alone && status.Leading && (r.continuous || outside.Listed()) && !r.growing(status) {
		r.alone = durable.WriteFile(r.alonePath(), nil, 0o600) == nil
	}
}

// Outside is what a node has found out about other sites.
type Outside interface {
	// Listed reports whether its files or maps name any, and Reached whether it has had one's maps since it started.
	Listed() bool
	Reached() bool
	// Grown returns an error if a site of the cluster has called that neither its files nor its maps know.
	Grown() error
}

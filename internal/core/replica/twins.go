package replica

import "example.com/kestrel/internal/core/replica/raftlog"

// becomeTwin takes the new identity, where a recovery election had brought back the old one. The end of the joint
// membership would otherwise cost the site its vote, and perhaps the group its majority. The disk, with its vote and pledge, stays.
func (r *Replica) becomeTwin() {
	if t := r.membership.Twins; t[0] == r.identity.Replica && r.atRest() && t == r.membership.Twins {
		r.identity.Replica = t[1]
		r.startRaft(r.identity.Term)
		r.writer.Append(raftlog.Write{}, nil)
	}
}

// awaitsTwin reports whether the joint membership must last until a working site has taken its new identity.
func (r *Replica) awaitsTwin() bool {
	old := r.membership.Twins[0]
	return old != 0 && r.sound(old, r.membership.Site(old))
}

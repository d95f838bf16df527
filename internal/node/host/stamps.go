package host

import (
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/probation"
	"example.com/kestrel/internal/disk/datadir"
)

// unconfirmedSuffix names the files of a replica that its group did without.
const unconfirmedSuffix = ".unconfirmed"

// stampFiles records whose the replica's files are, before the replica can change its mark.
func (r *runner) stampFiles(stamp datadir.Stamp, found datadir.Finding, proven bool) error {
	r.stamp = stamp
	if found == datadir.Stamped {
		return nil
	}
	if found != datadir.Blank && proven {
		r.reportConfirmed()
	}
	r.stamp.Unconfirmed = found != datadir.Blank && !proven
	return r.writeStamp()
}

func (r *runner) newProbation() *probation.Probation {
	return probation.New(probation.Config{
		Network: sender{r.host}, Disk: stampedDisk{r}, Logger: r.log, Unconfirmed: r.stamp.Unconfirmed,
		LeastVoters: func() int { return r.host.leastVoters(r.id) },
	})
}

// stampedDisk implements probation.Disk.
type stampedDisk struct{ *runner }

func (d stampedDisk) Confirm(wholeDisk bool) {
	d.stamp.Unconfirmed = false
	if err := d.writeStamp(); err != nil {
		d.fail(err)
	}
	if wholeDisk {
		d.reportConfirmed()
	}
}

func (d stampedDisk) Foreign() bool { return d.host.foreignDisk.Load() }

func (d stampedDisk) SetForeign() { d.host.foreignDisk.Store(true) }

func (r *runner) writeStamp() error {
	return r.host.resources.disk.WhenSpace(func() error { return r.stamp.Write(r.host.replicaDir(r.id)) })
}

func (r *runner) reportConfirmed() {
	if r.host.Confirmed != nil {
		r.host.Confirmed()
	}
}

// leastVoters asks the founding maps and the topology, since a foreign log may say that it is its group's only one.
func (h *Host) leastVoters(id group.ID) int {
	const smallestQuorum = 3
	known, _ := h.Roster.Voters(id)
	if h.Topology().SiteCount() < smallestQuorum {
		return len(known)
	}
	return max(len(known), smallestQuorum)
}

// setAsideUnconfirmed keeps the files, which may be the last copy of something in another cluster.
func (r *runner) setAsideUnconfirmed() error {
	if err := r.host.removeTombstones(r.id, ""); err != nil {
		return err
	}
	return r.keepFiles(unconfirmedSuffix, "nothing shows that the replica's files are this cluster's; it will catch up from its group instead")
}

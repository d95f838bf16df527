package server

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// incarnationPeriod is how often a node that knows no incarnation looks whether it leads the root.
	incarnationPeriod = 250 * time.Millisecond
	// A node that has met this many sites of another incarnation, and within strangerPatience none of
	// its own, is the stranger.
	strangerWitnesses = 2
	strangerPatience  = 3 * time.Second
	stampRetry        = time.Second
)

// membership binds a node's disk and its connections to one cluster.
//
// The cluster's ID is in the configuration. But copies of the same files can found a second cluster under that ID,
// so each founding also has an incarnation. A node takes the first that it learns, and keeps it for as long as its disk.
type membership struct {
	dataDir string
	fail    func(error)
	// stopping is closed when the node is told to stop.
	stopping <-chan struct{}
	// predates says that the site has run 0.3.0, so its clients may have too.
	predates bool
	// disk is the ID in the stamp, and drewDisk says that this run of the node has drawn it.
	disk     uint64
	drewDisk bool

	mu    sync.Mutex
	stamp datadir.Stamp
	// met holds the peers of the same incarnation. Until there is one, strangers holds those of others.
	met, strangers map[string]bool
}

// inspectDisk refuses a data directory that is another cluster's or site's, and changes nothing.
func inspectDisk(cfg *config.Config) (stamp datadir.Stamp, drewDisk bool, err error) {
	stamp, found, err := datadir.Inspect(cfg.DataDir, cfg.ClusterID, cfg.Site, "replicas-v*", "maps*")
	if err == nil && found == datadir.Unstamped && cfg.Version >= config.StampedVersion {
		err = datadir.Foreign(cfg.DataDir, "names no cluster, so it is from release 0.3.0 or earlier, but this site's configuration has version 2 and is newer")
	}
	if err == nil {
		err = checkNotGrown(cfg.DataDir)
	}
	if err != nil || !datadir.Formatted(cfg.DataDir) {
		return stamp, false, err
	}
	// A founder's stamp counts before there is any data: other founders may have agreed on what it says.
	if kept, found, err := datadir.Inspect(cfg.DataDir, cfg.ClusterID, cfg.Site, datadir.Genesis); err == nil && found == datadir.Stamped {
		stamp = kept
	}
	if drewDisk = stamp.Disk == 0 && found == datadir.Blank; drewDisk {
		stamp.Disk = rand.Uint64() | 1
	}
	return stamp, drewDisk, nil
}

// Cluster implements transport.Membership.
func (m *membership) Cluster() transport.Cluster {
	m.mu.Lock()
	defer m.mu.Unlock()
	return transport.Cluster{ID: m.stamp.ClusterID, Incarnation: m.stamp.Incarnation}
}

// mark is what the numbers that clients get say of the incarnation, if that is known yet.
//
// The clients of a cluster that was founded before 0.5.0 may hold numbers with no mark, and keep them
// through an upgrade. Such a cluster has an odd incarnation, or has yet to draw one.
func (m *membership) mark() (mark uint32, known bool) {
	incarnation := m.Cluster().Incarnation
	if incarnation%2 == 1 {
		return 0, true
	}
	return uint32(incarnation >> 32), incarnation != 0 || m.predates
}

// draw returns a new incarnation.
func (m *membership) draw() uint64 {
	if m.predates {
		return rand.Uint64() | 1
	}
	return rand.Uint64()&^1 | 1<<63
}

// Admit implements transport.Membership.
func (m *membership) Admit(site string, theirs transport.Cluster) error {
	if own := m.Cluster(); theirs.ID != own.ID {
		return fmt.Errorf("site %s is in cluster %q, and this node in cluster %s", site, theirs.ID, own.ID)
	}
	if theirs.Incarnation == 0 {
		return nil
	}
	m.learn(theirs.Incarnation)
	m.mu.Lock()
	defer m.mu.Unlock()
	if theirs.Incarnation == m.stamp.Incarnation {
		if m.met == nil {
			m.met = map[string]bool{}
		}
		m.met[site] = true
		return nil
	}
	if len(m.met) == 0 && !m.strangers[site] {
		if m.strangers[site] = true; len(m.strangers) == strangerWitnesses {
			time.AfterFunc(strangerPatience, m.leaveIfAlone)
		}
	}
	return fmt.Errorf("the disks of site %s and of this node are from different foundings of cluster %s", site, theirs.ID)
}

func (m *membership) acquaintances() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.met))
}

func (m *membership) leaveIfAlone() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.met) == 0 {
		m.fail(datadir.Foreign(m.dataDir, fmt.Sprintf("is from another founding of cluster %s than the disks of all %d sites that answer",
			m.stamp.ClusterID, len(m.strangers))))
	}
}

// learn saves the incarnation if the node has none.
func (m *membership) learn(incarnation uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stamp.Incarnation != 0 || incarnation == 0 {
		return
	}
	m.stamp.Incarnation = incarnation
	m.save(m.stamp)
}

// adopt takes the incarnation of a founding if the node has none, and reports whether it is the node's.
func (n *Node) adopt(incarnation uint64) bool {
	n.membership.learn(incarnation)
	n.transport.CutAnonymous()
	return n.membership.Cluster().Incarnation == incarnation
}

// stampDisk comes before any data is saved, and so waits for space. A node that has its stamp starts
// without, since its replicas sync the folder before they open.
func (m *membership) stampDisk(log *slog.Logger) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	stamped := m.stamp.On(m.dataDir)
	return awaitSpace(m.stopping, log, func() error {
		err := m.stamp.Write(m.dataDir)
		if stamped && store.IsFull(err) {
			return nil
		}
		return err
	})
}

// awaitSpace repeats a step of the start for as long as the disk is full, or until the node is stopped.
func awaitSpace(stopping <-chan struct{}, log *slog.Logger, step func() error) error {
	err := step()
	if store.IsFull(err) {
		log.Error("the node waits for room", "error", err)
	}
	for store.IsFull(err) {
		select {
		case <-stopping:
			return err
		case <-time.After(stampRetry):
			err = step()
		}
	}
	return err
}

// save goes on trying while the disk is full. The stamp never changes again.
func (m *membership) save(stamp datadir.Stamp) {
	if err := stamp.Write(m.dataDir); store.IsFull(err) {
		time.AfterFunc(stampRetry, func() { m.save(stamp) })
	} else if err != nil {
		m.fail(err)
	}
}

// drawIncarnation gives the root's map an incarnation, in a cluster that release 0.3.0 founded, if this node comes to lead a root without one.
func (n *Node) drawIncarnation(ctx context.Context) error {
	if n.membership.disk != 0 {
		return nil
	}
	leadsRoot := func(status *wire.ReplicaStatus) bool { return status.Leading && group.ID(status.Group) == group.Root }
	for n.Maps.Atlas().Root().GetIncarnation() == 0 && sleep.For(ctx, sleep.ToBeat(incarnationPeriod)) {
		if !slices.ContainsFunc(n.Host.Replicas(), leadsRoot) {
			continue
		}
		err := n.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
			change := &wire.Change{}
			if root.Incarnation == 0 {
				if change.Incarnation = n.membership.Cluster().Incarnation; change.Incarnation == 0 {
					change.Incarnation = n.membership.draw()
				}
			}
			return change, nil
		})
		if err != nil {
			n.Log.Debug("the cluster has no incarnation yet", "error", err)
		}
	}
	return nil
}

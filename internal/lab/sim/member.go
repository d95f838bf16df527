package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/core/cell"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/core/replica/lineage"
	"example.com/kestrel/internal/wire"
)

// A core that asks this many times in a row to be run again at once would spin a real processor.
const maxImpatience = 100

// A disk that has been syncing for longer than this has stalled, and its voter must withdraw.
const slowDisk = 2 * time.Second

// driver is a directory's replica, or the cell around a cell's.
type driver interface {
	SetTime(now time.Duration)
	Receive(from string, envelope *wire.Envelope)
	Advance() time.Duration
}

// member is one run of one site's replica of a cell.
type member struct {
	site    *site
	cell    int
	core    *replica.Replica
	driver  driver
	disk    *disk
	stopped bool

	calls, messages []func()
	roused          bool
	armed, dueAt    time.Duration
	impatience      int
	// checked is the last applied entry that the ledger has seen.
	checked uint64
}

func (m *member) String() string { return fmt.Sprintf("%s/%d", m.site, m.cell) }

func (m *member) ledger() *ledger { return m.site.w.ledgers[m.cell] }

func (s *site) startMember(number int) {
	w := s.w
	if s.images[number] == nil {
		s.images[number] = newImage()
	}
	m := &member{site: s, cell: number, dueAt: s.clock()}
	m.disk = &disk{image: s.images[number], member: m}
	err := m.open(replica.Config{
		Group: cellID(number), Site: s.name, Network: s, Disk: m.disk, Geography: &w.network,
		Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Logger: w.logger(m),
		CheckpointBytes: w.checkpointBytes, ChunkBytes: w.chunkBytes, KeptLogBytes: w.keptLogBytes, Tombstone: s.tombstones[number],
		Committed: m.committed, WallTime: s.wallTime, Exposures: s.exposures(), TTL: w.sessionTTL, CompareEvery: w.compareEvery,
		CopiedChunks: w.copiedChunks,
		Drained:      func(site string) bool { return w.byName[site].drained },
	})
	if err != nil {
		w.fail(diskLoads, "%v: %v", m, err)
	}
	s.members[number] = m
	if voters := s.founds[number]; voters != nil {
		m.do(func() { m.core.Found(voters, w.founding(number), func() { s.founds[number] = nil }) })
	}
	m.rouse()
}

func (s *site) exposures() func(lineage.Exposures) lineage.Exposures {
	if s.w.bug == keepsExposure {
		return nil
	}
	return s.exposed.Add
}

func (m *member) committed() (term, index uint64) {
	at := m.site.mapped[m.cell]
	switch m.site.w.bug {
	case ignoresMaps:
		return 0, 0
	case ignoresMappedTerm:
		return 0, at.index
	}
	return at.term, at.index
}

func (m *member) open(config replica.Config) (err error) {
	if m.site.w.directories {
		m.core, err = replica.New(config, directory.NewMachine(config.Group), m.site.clock())
		m.driver = m.core
		return err
	}
	core, err := cell.New(config, m.site.clock())
	if err == nil {
		m.core, m.driver = core.Replica, core
	}
	return err
}

func (w *world) founding(cell int) [][]byte {
	if w.directories {
		return directory.ParentSeed(nil, firstMap(cell)).Commands
	}
	return foundingCommands(cell)
}

func foundingCommands(cell int) [][]byte {
	var commands [][]byte
	for i := cell; i < len(homes); i += cellCount {
		add := &wire.Operation{Id: uint64(i + 1), Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: homes[i]}}}
		commands = append(commands, wire.Encode(&wire.Command{Operations: []*wire.Operation{add}}))
	}
	return commands
}

func (m *member) do(call func()) {
	m.calls = append(m.calls, call)
	m.rouse()
}

func (m *member) receive(from string, envelope *wire.Envelope) {
	m.messages = append(m.messages, func() { m.driver.Receive(from, envelope) })
	m.rouse()
}

func (m *member) rouse() {
	if !m.roused {
		m.roused = true
		m.site.after(m.site.w.between(0, m.site.w.lag), m.step)
	}
}

// step is one turn of the loop that owns the core.
func (m *member) step() {
	if m.stopped {
		return
	}
	s, calls, messages := m.site, m.calls, m.messages
	m.roused, m.calls, m.messages = false, nil, nil
	now := s.clock()
	if now >= m.dueAt {
		s.gauge.Woke(m.dueAt, now)
	}
	m.core.SetStrain(s.strain(now))
	m.driver.SetTime(now)
	for _, call := range append(calls, messages...) {
		call()
	}
	next := m.driver.Advance()
	m.dueAt = max(next, now)
	m.ledger().noteMembership(m.core.Membership())
	m.ledger().catchUp(m)
	voters, index := m.core.Voters()
	s.roster.Learn(cellID(m.cell), voters, index)

	if m.impatience++; next > now {
		m.impatience = 0
	} else if m.impatience > maxImpatience {
		s.w.fail(coreRests, "%v asks again and again to be run at once", m)
	}
	if s.w.compareEvery != 0 && m.reviewLikeness() {
		return
	}
	if tombstone, dismissed := m.core.Dismissed(); dismissed {
		s.tombstones[m.cell] = tombstone
		m.discard()
	} else if m.armed <= now || next < m.armed {
		m.armed = next
		s.after(next-now, func() {
			if m.armed == next {
				m.armed = 0
				m.step()
			}
		})
	}
}

func (m *member) discard() {
	s := m.site
	s.w.tell("%v is dismissed", m)
	s.w.counts.Dismissals++
	if m.core.Close(); m.disk.views != 0 {
		s.w.fail(coreRests, "%v left %d views open", m, m.disk.views)
	}
	m.ledger().checkDismissal(m)
	m.stopped, s.members[m.cell], s.images[m.cell], s.marks[m.cell] = true, nil, nil, mark{}
}

// present reports whether the site's replica is a voter that runs, and whose disk is at worst slow.
func (s *site) present(cell int) bool {
	m := s.members[cell]
	return m != nil && s.running() && m.core.Seated() && (m.disk.appends.syncing == nil || s.w.now-m.disk.appends.since < slowDisk)
}

// working reports whether the site's replica could play its part as a voter now.
func (s *site) working(cell int) bool {
	m := s.members[cell]
	return m != nil && s.running() && s.stalledUntil <= s.w.now && m.core.Seated()
}

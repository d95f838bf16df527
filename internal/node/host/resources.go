package host

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire"
)

// restFor is how long compactions rest after the last sign of a failover.
const restFor = time.Second

// resources are what the replicas of a node share: its memory, its disk and its attention.
type resources struct {
	disk                                 *store.Shared
	log, preloaded, events, index, inbox *budget.Ledger
	// loans is the idle memory that the replicas' bursts share.
	loans budget.Loans
	// replayBytes is how much log each replica may load as it starts.
	replayBytes int
	// upkeep is the checkpoints, the compactions and the reading of history.
	upkeep threads.Chore
}

func newResources(h *Host, replicas int) *resources {
	ledger := func(share budget.Share) *budget.Ledger { return budget.NewLedger(budget.Bytes(share)) }
	m := &resources{
		disk: store.NewShared(h.DataDir, budget.Bytes(budget.Store), h.Logger),
		log:  ledger(budget.Log), preloaded: ledger(budget.Values), events: ledger(budget.Events), index: ledger(budget.Keys), inbox: ledger(budget.Inbox),
		replayBytes: int(budget.Bytes(budget.Log)) / max(replicas, 2),
	}
	gauge := func(name, help string, read func() int64) {
		promauto.With(h.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("kestrel_disk_free_bytes", "Free space on the data folder's disk.", func() int64 { return m.disk.Space().Free })
	gauge("kestrel_disk_reserve_bytes", "The free space below which this node's cells refuse growth.", func() int64 { return m.disk.Space().Reserve })
	gauge("kestrel_memory_limit_bytes", "The memory that this node may use.", budget.Memory)
	gauge("kestrel_keys_bytes", "Memory taken by the keys of this node's records.", m.index.Used)
	gauge("kestrel_keys_limit_bytes", "The memory for keys above which this node's cells refuse new records.", func() int64 { return budget.Bytes(budget.Keys) })
	return m
}

// window is how much of the log may be on its way to one replica: what its inbox takes while it is busy.
func (m *resources) window() int { return m.inbox.LoneShare() }

// DiskSpace describes the node's disk, and its memory for keys, to those who place replicas.
func (h *Host) DiskSpace() *wire.Echo_Room {
	space := h.resources.disk.Space()
	return &wire.Echo_Room{Free: space.Free, Reserve: space.Reserve, Largest: space.Largest, Keys: h.resources.index.Used(), KeysLimit: budget.Bytes(budget.Keys)}
}

// hushed reports whether a failover needs the machine.
func (m *resources) hushed() bool { return !m.upkeep.MayBesideOwners() }

// hush is called while a failover is near or under way.
func (m *resources) hush() {
	threads.NoteFailover()
	// On a short disk checkpoints wait for compactions, and the failover's writes for checkpoints.
	if m.hushed() && m.disk.Space().Shortage == wire.Shortage_ENOUGH {
		m.disk.Rest(restFor)
	}
}

// tenant is one replica's part of the resources.
type tenant struct {
	host                          *Host
	log, preloaded, events, index budget.Account
	loan                          budget.Borrower
}

func newTenant(h *Host) *tenant {
	m := h.resources
	return &tenant{h, budget.Account{Ledger: m.log}, budget.Account{Ledger: m.preloaded}, budget.Account{Ledger: m.events}, budget.Account{Ledger: m.index}, budget.Borrower{Loans: &m.loans}}
}

// allow records what the replica uses, and returns what it may.
func (t *tenant) allow(use replica.Use) replica.Allowance {
	h := t.host
	space := h.resources.disk.Space()
	allowed := replica.Allowance{
		Log: t.log.Use(use.Log), Preloaded: t.preloaded.Use(use.Preloaded), Events: t.events.Use(use.Events),
		Disk: int(space.LogBytes), Slack: int(space.SlackBytes), Hushed: h.resources.hushed(),
	}
	allowed.Loan = t.loan.Use(use.Borrowed, use.Bursting)
	if t.index.Use(use.Index); t.index.Overdrawn() || space.Shortage != wire.Shortage_ENOUGH {
		allowed.Shortage = &wire.Shortage{Site: h.Site, Disk: space.Shortage, Memory: t.index.Overdrawn()}
	}
	allowed.KeysTaken, allowed.KeysLimit = int(t.index.Used())-use.Index, int(budget.Bytes(budget.Keys))
	return allowed
}

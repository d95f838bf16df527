// Package record is the audit's history: what clients sent and got back, and what was done to the
// cluster meanwhile. All processes of a run stamp it from the machine's monotonic clock.
package record

import (
	"errors"
	"strings"
	"time"

	"example.com/kestrel/client"
)

// Kind says what an entry records.
type Kind string

// Calls have an outcome. The other kinds are things that a process noticed or did.
const (
	Acquire Kind = "acquire"
	Put     Kind = "put"
	Delete  Kind = "delete"
	Release Kind = "release"
	Handoff Kind = "handoff"
	Revoke  Kind = "revoke"
	Get     Kind = "get"
	Close   Kind = "close"
	Report  Kind = "report"
	Search  Kind = "search"
	// Prepare readies a handoff, which need not follow.
	Prepare Kind = "prepare"
	// DrainTo gives a session's one record to the controller in Owner.
	DrainTo Kind = "drain-to"
	// Announce and Retire name a host that starts or stops reporting.
	Announce Kind = "announce"
	Retire   Kind = "retire"

	// Event is a lease's event, named in Detail.
	Event Kind = "event"
	// Belief says that Lease.Err was nil after Call, and that the deadline was Until.
	Belief Kind = "belief"
	// Change is a watch's change, whose kind is in Detail.
	Change Kind = "change"
	// Pause says that the process named in Detail was frozen from Call to Return.
	Pause Kind = "pause"
	// Kill says that the process named in Detail was about to exit, or to be sent SIGKILL.
	Kill Kind = "kill"
	// Down says that the node of the site in Detail did not exist for some of that time.
	Down Kind = "down"
	// Hold says that nothing from the host in Detail, or the hosts of that site, reached their node in that time.
	Hold Kind = "hold"
	// Upgrade says that some nodes ran a release that makes no promise about silent hosts.
	Upgrade Kind = "upgrade"
	// Earlier says that the run began on an earlier release, which forgets a host after 15 s of silence.
	Earlier Kind = "earlier"
	// Forget is the operator's word that the silent hosts of the sites in Detail are gone, which ends an upgrade from a release that saved none.
	Forget Kind = "forget"
	// Stall says that the process did not run from Call to Return. It excuses nothing.
	Stall Kind = "stall"
	// Flood counts, in Size, the writes that a greedy client had saved.
	Flood Kind = "flood"
	// Fault describes a step of the schedule in Detail.
	Fault Kind = "fault"
	// Round carries what a set of overlapping faults must leave working.
	Round Kind = "round"
	// Failure is a broken promise that the runner saw itself, such as a node that crashed.
	Failure Kind = "failure"
)

// Outcome is what a caller may assume. A call that never returned has none.
type Outcome string

// All but OK and Unknown say that the call never applies.
const (
	OK       Outcome = "ok"
	Unknown  Outcome = "unknown"
	Fenced   Outcome = "fenced"
	Held     Outcome = "held"
	NotFound Outcome = "not-found"
	Mismatch Outcome = "mismatch"
	Exists   Outcome = "exists"
	Invalid  Outcome = "invalid"
	Refused  Outcome = "refused"
	// Unclassified is an error that matches none of the documented ones, or several.
	Unclassified Outcome = "unclassified"
)

// Details that the checker reads.
const (
	// Bare marks a call made with a fence and no lease, and Forged one whose fence was never granted.
	Bare   = "bare"
	Forged = "forged"
	// Waiting marks an acquire with no time limit.
	Waiting = "waiting"
	// Created marks the value of a create, as a put. It has a fence only if the call succeeded.
	Created = "created"
	// Worker starts the name of a process that runs under "kestrel hold", which may freeze it at any time.
	Worker = "worker"
	// Guest starts the name of a guest's process, which ends with that of the actor that runs it.
	// It also marks a handoff to one.
	Guest = "guest"
	// Census marks a read of a healthy cluster, and Final one after all traffic has stopped.
	Census = "census"
	Final  = "final"
)

// The first word of a record's name says what the controllers do with it.
const (
	// Hot records are fought over, released, handed off and deleted by their owners.
	Hot = "hot"
	// Wild records also have their leases ended from outside.
	Wild = "wild"
	// Kept and Bundled records are acquired once, and from then on only inherited.
	Kept    = "kept"
	Bundled = "bundled"
	// Queued records always have controllers waiting.
	Queued = "queued"
	// Once records are named in a single acquire.
	Once = "once"
	// Made records are like Hot ones, but are only ever created with a value.
	Made = "made"
	// Chain records are created as one bundle of ChainLength, which is asked for and handed on by its ChainHandle.
	Chain = "chain"
	// Left records are created by a guest, and drained to the actor that runs it.
	Left = "left"
	// Guarded records are queued for by "kestrel hold" alone.
	Guarded = "guarded"
	// Tenant records press against a quota. Their writer judges them itself, and they are not in the history.
	Tenant = "tenant"
)

// The size of a chain, and the name of its middle record.
const (
	ChainLength = 3
	ChainHandle = Chain + "-1"
)

// Entry is one line of the history.
type Entry struct {
	// Process is "controller#incarnation", and ID is unique within it.
	Process string
	ID      uint64
	Kind    Kind
	Call    time.Duration
	Return  time.Duration `json:",omitempty"`
	Outcome Outcome       `json:",omitempty"`
	Error   string        `json:",omitempty"`
	Detail  string        `json:",omitempty"`

	Key      string  `json:",omitempty"`
	Fence    uint64  `json:",omitempty"`
	Version  uint64  `json:",omitempty"`
	Value    string  `json:",omitempty"`
	Size     int     `json:",omitempty"`
	Owner    string  `json:",omitempty"`
	Expected *uint64 `json:",omitempty"`
	Pushed   bool    `json:",omitempty"`
	// Mates is the size of the lease's bundle at its grant, if the lease could still be acted on.
	Mates int `json:",omitempty"`
	// Sequence orders the writes that one goroutine made under a lease.
	Sequence uint64 `json:",omitempty"`
	// Batch is shared by the writes of one batch.
	Batch string        `json:",omitempty"`
	Until time.Duration `json:",omitempty"`
	// Watch names an unbroken run of changes, across resumptions.
	Watch    string `json:",omitempty"`
	Revision uint64 `json:",omitempty"`

	Hosts  []Host  `json:",omitempty"`
	Query  *Query  `json:",omitempty"`
	Claims *Claims `json:",omitempty"`
}

// Host is a report as it was sent or returned. Serial counts the host's reports.
type Host struct {
	ID, Site         string
	Serial, CPU, RAM float64
	Age              time.Duration `json:",omitempty"`
	// Last says that no report follows for now.
	Last bool `json:",omitempty"`
}

// Query is a search for MinCPU <= cpu < MaxCPU and ram_free > MinRAM, with its answer's flags.
type Query struct {
	MinCPU, MaxCPU, MinRAM   float64
	Limit                    int
	Ordered                  bool
	Incomplete, LimitReached bool
	At                       time.Duration
	// Missing names sites and regions, or is "*" for an answer that was cut short.
	Missing []string `json:",omitempty"`
	// Absent names those with lost hosts that the answer did not need.
	Absent []string `json:",omitempty"`
}

// Matches reports whether a report satisfies the query.
func (q *Query) Matches(h Host) bool {
	return q.MinCPU <= h.CPU && h.CPU < q.MaxCPU && h.RAM > q.MinRAM
}

// Claims follow from a round's faults and the placement before it.
type Claims struct {
	// All the faults were in force from From to Until.
	From, Until time.Duration
	// Served homes kept a majority and an heir. Stopped homes had a majority dead or frozen.
	Served, Stopped []string
	// Reachable controllers could exchange messages with the majority of each served home.
	Reachable []string
	// Safe controllers must keep their leases in the SafeHomes.
	Safe, SafeHomes []string
	// Detour says that the only fault is one broken link, which every write must go round.
	Detour bool `json:",omitempty"`
	// SlowCommits says that a commit can outlast the controllers' timeouts, so that writes apply and yet end as unknown.
	SlowCommits bool `json:",omitempty"`
}

// Never reports whether the caller was told that the call does not apply.
func (e *Entry) Never() bool {
	return e.Outcome != "" && e.Outcome != OK && e.Outcome != Unknown && e.Outcome != Unclassified
}

// Controller is the name that the entry's process gave its session.
func (e *Entry) Controller() string {
	name, _, _ := strings.Cut(e.Process, "#")
	return name
}

// Split returns a key's home and its class, such as Hot.
func Split(key string) (home, class string) {
	home, name, _ := strings.Cut(key, "/")
	class, _, _ = strings.Cut(name, "-")
	return home, class
}

// Classify reads an error as the client's documentation says to.
func Classify(err error) Outcome {
	if err == nil {
		return OK
	}
	found, matches := Unclassified, 0
	for sentinel, outcome := range map[error]Outcome{
		client.ErrUnknown: Unknown, client.ErrFenced: Fenced, client.ErrHeld: Held,
		client.ErrNotFound: NotFound, client.ErrInvalid: Invalid, client.ErrRefused: Refused,
	} {
		if errors.Is(err, sentinel) {
			found = outcome
			matches++
		}
	}
	switch {
	case matches != 1:
		return Unclassified
	case errors.Is(err, client.ErrVersionMismatch):
		return Mismatch
	case errors.Is(err, client.ErrExists):
		return Exists
	}
	return found
}

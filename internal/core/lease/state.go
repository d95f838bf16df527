package lease

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Fence is the number of a grant. Its upper bits are a generation that a restore raises.
type Fence uint64

const (
	// GenerationShift is the position of the generation in a fence.
	GenerationShift = 44
	// MaxFence keeps fences exact in JSON.
	MaxFence Fence = 1<<53 - 1
	// A cell refuses to create records past this many.
	maxRecords = 8 << 20

	// One step saves, or drops after a move, at most this many records.
	stepRecords = 16384

	// usualResultBytes is about what a write adds to an answer.
	usualResultBytes = 8
)

// State is a cell's state. It implements replica.Machine.
type State struct {
	// Cell is the group's ID. It is local, and bears only on exports and on where to ask for past events.
	Cell uint64
	// FeedsWait says that a failover needs the replica, so that feeds find no news. It is local.
	FeedsWait bool
	// RevertWaits, if set, says whether other work comes first. It is local, and bears only on answers.
	RevertWaits func() bool
	// Unfit, if set, names the sessions that cannot inherit now. It is local, and bears only on statistics.
	Unfit func(SessionID) bool
	// Unheard, if set, is how long a session has been silent. It is local, and bears only on statistics.
	Unheard func(SessionID) time.Duration
	// Wanting is how many records need an heir or soon will, if room is short. Missed, if set, then names their owners.
	// Both are local, and bear only on surveys.
	Wanting uint64
	Missed  func(SessionID) bool
	// Chores, if set, paces rebalances. It is local, and bears only on the answers to them.
	Chores    Chores
	balancing order.Chore
	// RegionOf, if set, places a site. It is local, and bears only on surveys.
	RegionOf func(site string) string

	timer Timer
	table replica.Table
	saved *wire.SavedCell
	// index is the log index being applied.
	index uint64
	// format is that of the entry being applied.
	format replica.Format
	// grants070 says that some served record may keep a grant in the form of format 7.
	grants070 bool

	homes   map[string]*home
	records *recordStore
	ordered *recordIndex
	// values holds those that are unsaved or preloaded.
	values   keptValues
	sessions map[SessionID]*session
	// places counts them by identity.
	places map[string]int
	// attached lists the sessions in the order of their IDs.
	attached []*session
	// ended lists, in the order of their attachment, the ended sessions whose records still name them.
	ended []*session
	// No record of theirs has a key before sweptTo. That only spares a sweep its way there, and is not saved.
	sweptTo string
	// endedNow lists the sessions that the current entry has ended.
	endedNow []SessionID
	pools    map[string]*pool
	// contested holds the orphans that have a queue, until a deal decides about them.
	contested *recordIndex
	// displaced holds, by the controller that they return to, the records that another one holds or nobody does.
	displaced map[string]*recordIndex
	owedLots  owedLots
	// lent holds the served records that have a loan.
	lent       *recordIndex
	idleTimers idleTimers
	aliasNews  aliasNews
	// expired is for TakeExpired.
	expired uint64

	// written is the result of the last write that applied. Each is encoded before the next.
	written   wire.Result
	receipts  receipts
	voided    voided
	history   history
	events    eventLog
	chronicle *chronicle
	unsaved   unsaved
	preloaded preloaded
	// touchedRecords is empty between operations.
	touchedRecords touchedRecords
	// inheritances is for TakeInherited.
	inheritances int
	// served is for Changed. It and asked are local.
	served []string
	// asked is for TakeAsked.
	asked   []string
	spare   spare
	sizes   sizes
	changed map[string]struct{}
	// pushed is set when a session's stream has grown.
	pushed bool
	effort int
	// warmed is never read. It keeps the compiler from dropping the loads of warm.
	warmed uint64
}

// New returns a state that is ready for Load, and whose sessions nobody times.
func New() *State { return NewTimed(untimed{}) }

// NewTimed returns a state that is ready for Load.
func NewTimed(timer Timer) *State { return &State{timer: timer} }

// Apply executes a wire.Command, and returns wire.Results if they are wanted.
func (s *State) Apply(index uint64, encoded []byte, wantAnswer bool) []byte {
	s.index, s.endedNow = index, s.endedNow[:0]
	s.events.volume += len(encoded)
	// Values share the log entry's memory. Whatever else outlives the entry is copied, or one short
	// string would keep the whole entry alive. The decoded command is used again.
	command := wire.CommandFromVTPool()
	defer command.ReturnToVTPool()
	if command.UnmarshalVTUnsafe(encoded) != nil {
		return nil
	}
	s.rereadPrefixes()
	s.adoptGrants070()
	var answer []byte
	if wantAnswer {
		answer = make([]byte, 0, len(command.Operations)*usualResultBytes)
	}
	for i, operation := range command.Operations {
		if i%warmedWrites == 0 {
			s.warm(command.Operations[i:])
		}
		result := s.execute(operation)
		s.tellLabels()
		s.records.share()
		if wantAnswer {
			answer = appendResult(answer, s.complete(operation, result))
		}
	}
	if command.Shortage != nil {
		s.setShortage(command.Shortage)
	}
	s.setQuotas(command.Quotas)
	s.setRealm(command.Realm)
	s.applyKeeps(command)
	s.expire(command.Expire)
	if command.Deal != nil {
		s.deal(command.Deal)
	}
	for _, recall := range command.Recalls {
		s.applyRecall(recall)
	}
	s.endLoans(command.EndLoans)
	s.deleteIdle(command.Idle)
	s.checkHeirs(command.CheckHeirsOf, command.LastHeirs)
	s.tellLabels()
	s.records.share()
	return answer
}

// appendResult adds to an encoded wire.Results: protobuf messages that follow each other merge.
func appendResult(answer []byte, result *wire.Result) []byte {
	one := wire.Results{Results: []*wire.Result{result}}
	start, size := len(answer), one.SizeVT()
	answer = slices.Grow(answer, size)[:start+size]
	_, _ = one.MarshalToSizedBufferVT(answer[start:]) // Generated encoders do not fail.
	return answer
}

// TakePushed reports whether any session's stream has grown since the last call.
func (s *State) TakePushed() bool {
	pushed := s.pushed
	s.pushed = false
	return pushed
}

func (s *State) nextFence() Fence {
	s.saved.Fence++
	if Fence(s.saved.Fence) > MaxFence {
		panic("lease: the cell has run out of fences")
	}
	return Fence(s.saved.Fence)
}

func failure(code wire.Code, format string, arguments ...any) *wire.Result {
	return &wire.Result{Code: code, Detail: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "?")}
}

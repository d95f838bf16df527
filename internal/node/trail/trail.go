// Package trail writes a node's audit trail to its log: a line for each change that an operator asks of it, and for each
// request that it denies. The lines come at a bounded rate, of which no identity can use up the others' part.
package trail

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// Kind is a kind of line. Each has its own limits, so a flood of one hides none of another.
type Kind string

// The kinds.
const (
	// Change is an operator's call that changes or copies the cluster.
	Change Kind = "change"
	// Record is an operator's request to hold or write a record, as a controller would.
	Record Kind = "record"
	// Denial is a request or a connection that its certificate does not allow.
	Denial Kind = "denial"
)

const (
	// An identity may have linesAtOnce of a kind, and from then on linesPerSecond.
	linesAtOnce    = 100
	linesPerSecond = 10
	// So many identities have limits of their own at a time, for each kind. Any more share one.
	maxIdentities = 64
	others        = "others"
	// Lines that were left out are counted in one, this long after the first.
	sumUpAfter = time.Second
	// maxTextRunes bounds what a caller can put into a line.
	maxTextRunes = 1024
)

// Trail is safe for concurrent use.
type Trail struct {
	log    *slog.Logger
	events *prometheus.CounterVec

	mu      sync.Mutex
	authors map[Kind]map[string]*author
}

// author is the limit of one identity.
type author struct {
	name    string
	limit   *rate.Limiter
	omitted int
}

// New returns a trail that writes to a log, whatever its level.
func New(log *slog.Logger, metrics prometheus.Registerer) *Trail {
	return &Trail{
		log:     log,
		authors: map[Kind]map[string]*author{Change: {}, Record: {}, Denial: {}},
		events: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_audit_events_total", Help: "Operators' changes and denials, whether or not each had its own line in the log.",
		}, []string{"kind"}),
	}
}

// Note writes a line, unless the identity is past its limit. Only then does it ask what happened.
func (t *Trail) Note(kind Kind, identity, from string, describe func() (action, outcome string)) {
	t.events.WithLabelValues(string(kind)).Inc()
	if t.admit(kind, identity) {
		action, outcome := describe()
		t.write(kind, identity, "from", from, "action", abridge(action), "outcome", abridge(outcome))
	}
}

// Deny notes a denial.
func (t *Trail) Deny(identity, from, action string) {
	t.Note(Denial, identity, from, func() (string, string) { return action, "denied" })
}

func abridge(text string) string { return fmt.Sprintf("%.*s", maxTextRunes, text) }

func (t *Trail) write(kind Kind, identity string, details ...any) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	line.Add("kind", string(kind), "identity", identity)
	line.Add(details...)
	_ = t.log.Handler().Handle(context.Background(), line) // There is nowhere to report a failure.
}

func (t *Trail) admit(kind Kind, identity string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.author(kind, identity)
	if a.limit.Allow() {
		return true
	}
	a.omitted++
	if a.omitted == 1 {
		time.AfterFunc(sumUpAfter, func() { t.sumUp(kind, a) })
	}
	return false
}

func (t *Trail) sumUp(kind Kind, a *author) {
	t.mu.Lock()
	omitted := a.omitted
	a.omitted = 0
	t.mu.Unlock()
	t.write(kind, a.name, "omitted", omitted)
}

func (t *Trail) author(kind Kind, identity string) *author {
	authors := t.authors[kind]
	if authors[identity] == nil && len(authors) >= maxIdentities {
		for name, a := range authors {
			if a.limit.Tokens() >= linesAtOnce {
				delete(authors, name)
			}
		}
		if len(authors) >= maxIdentities {
			identity = others
		}
	}
	if authors[identity] == nil {
		authors[identity] = &author{name: identity, limit: rate.NewLimiter(linesPerSecond, linesAtOnce)}
	}
	return authors[identity]
}

// Package trail writes a node's audit trail to its log: a line for each change that an operator asks of it, and for each
// request that it denies. The lines come at a bounded rate, of which no identity can use up the others' part.
package trail

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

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
	// maxTextBytes bounds the action and the outcome in one line.
	maxTextBytes = 1024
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

// Note writes a line, unless the identity is past its limit, and reports whether it has. Only then does it ask what happened.
func (t *Trail) Note(kind Kind, identity, from string, describe func() (action, outcome string)) (written bool) {
	t.events.WithLabelValues(string(kind)).Inc()
	if written = t.admit(kind, identity); written {
		action, outcome := describe()
		t.tell(kind, identity, from, action, outcome)
	}
	return written
}

// Deny notes a denial. Its text is a stranger's, who gets one line.
func (t *Trail) Deny(identity, from, action string) {
	t.Note(Denial, identity, from, func() (string, string) {
		first, rest := cut(action)
		if rest != "" {
			first += "..."
		}
		return first, "denied"
	})
}

// Flush writes the counts that are still due, before the node stops.
func (t *Trail) Flush() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for kind, authors := range t.authors {
		for _, a := range authors {
			t.sumUp(kind, a)
		}
	}
}

// tell writes all of an action and its outcome, in numbered parts if one line cannot hold them.
func (t *Trail) tell(kind Kind, identity, from, action, outcome string) {
	for part, more := 1, true; more; part++ {
		var someAction, someOutcome string
		someAction, action = cut(action)
		someOutcome, outcome = cut(outcome)
		details := []any{"from", from, "action", someAction, "outcome", someOutcome}
		if more = action+outcome != ""; more || part > 1 {
			details = append(details, "part", part)
		}
		t.write(kind, identity, details...)
	}
}

// cut takes a line's worth from the start of a text, if possible up to the end of an item.
func cut(text string) (first, rest string) {
	if len(text) <= maxTextBytes {
		return text, ""
	}
	for _, separator := range []string{", ", "; ", " "} {
		if i := strings.LastIndex(text[:maxTextBytes], separator); i > 0 {
			return text[:i], text[i+len(separator):]
		}
	}
	end := maxTextBytes
	for end > maxTextBytes-utf8.UTFMax && !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end], text[end:]
}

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
		time.AfterFunc(sumUpAfter, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.sumUp(kind, a)
		})
	}
	return false
}

// sumUp counts an identity's omitted lines in one. The caller holds the lock.
func (t *Trail) sumUp(kind Kind, a *author) {
	if a.omitted > 0 {
		t.write(kind, a.name, "omitted", a.omitted)
		a.omitted = 0
	}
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

package searchcheck

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/history"
)

// Round says that every live host of a site made a report and sent it, whatever became of it then.
type Round struct {
	Site   int
	Number uint32
	Mood   Mood
	Made   history.Time
}

// Answer is one query and what its caller was given.
type Answer struct {
	// Query is an index into Mix, and Site the asker.
	Query, Site int
	// Due is when the query should have started, At is when the library made its last cut, and
	// Returned is when the caller had the answer.
	Due, At, Returned history.Time
	// Error is empty if there is an answer.
	Error                    string
	Incomplete, LimitReached bool
	Count                    int
	// Reasons says why the answer is incomplete.
	Reasons []string
	// Census is nil if the answer had none.
	Census *Census
	Totals []Total
	// Pulled names the groups that the answer explained, if it was asked to.
	Pulled []string
	// Each returned host has an element in all three.
	Hosts        []int32
	Fingerprints []uint32
	AgesMs       []uint16
}

// Reserve makes room for so many hosts.
func (a *Answer) Reserve(hosts int) {
	a.Hosts, a.Fingerprints, a.AgesMs = make([]int32, 0, hosts), make([]uint32, 0, hosts), make([]uint16, 0, hosts)
}

// Add notes a returned host.
func (a *Answer) Add(id, site string, age time.Duration, report *Report) {
	a.Hosts = append(a.Hosts, int32(ParseHostID(id)))
	a.Fingerprints = append(a.Fingerprints, report.fingerprint(site))
	a.AgesMs = append(a.AgesMs, uint16(min((age+time.Millisecond-1)/time.Millisecond, 60_000)))
}

// History is all that the hosts sent and the askers got.
type History struct {
	Rounds  []Round
	Answers []*Answer
}

const logVersion = 1

// entry has one field set. The last of a whole log is the version.
type entry struct {
	Round   *Round
	Answer  *Answer
	Version int
}

// Log writes a history. It is safe for concurrent use, and Close reports its first error.
type Log struct {
	mutex   sync.Mutex
	out     *bufio.Writer
	encoder *gob.Encoder
	err     error
}

// NewLog starts a log.
func NewLog(out io.Writer) *Log {
	buffered := bufio.NewWriterSize(out, 64<<10)
	return &Log{out: buffered, encoder: gob.NewEncoder(buffered)}
}

// Round must be called before the reports are sent.
func (l *Log) Round(round Round) { l.add(entry{Round: &round}) }

// Answer notes the end of a query.
func (l *Log) Answer(answer *Answer) { l.add(entry{Answer: answer}) }

func (l *Log) add(e entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		l.err = l.encoder.Encode(e)
	}
}

// Close marks the log as whole.
func (l *Log) Close() error {
	l.add(entry{Version: logVersion})
	return errors.Join(l.err, l.out.Flush())
}

// Read adds a log file to the history, and fails unless it is whole.
func (h *History) Read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := gob.NewDecoder(bufio.NewReaderSize(file, 64<<10)); ; {
		var e entry
		switch err := decoder.Decode(&e); {
		case err != nil:
			return fmt.Errorf("%s is not a whole search log: %w", path, err)
		case e.Round != nil:
			h.Rounds = append(h.Rounds, *e.Round)
		case e.Answer != nil:
			h.Answers = append(h.Answers, e.Answer)
		case e.Version == logVersion:
			return nil
		default:
			return fmt.Errorf("%s is a search log of version %d, not %d", path, e.Version, logVersion)
		}
	}
}

// Salvage fails unless a log file is whole, and then writes as much of it as can be read to out, as a whole log.
func Salvage(path string, out io.Writer) error {
	var h History
	err, log := h.Read(path), NewLog(out)
	if err == nil {
		return nil
	}
	for _, round := range h.Rounds {
		log.Round(round)
	}
	for _, answer := range h.Answers {
		log.Answer(answer)
	}
	return errors.Join(err, log.Close())
}

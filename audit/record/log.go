package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// origin is the zero of the machine's monotonic clock, as a time of this process.
var origin = func() (best time.Time) {
	narrowest := time.Hour
	for range 100 {
		var clock unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock); err != nil {
			panic(err)
		}
		if width := time.Since(before); width < narrowest {
			narrowest, best = width, before.Add(width/2-time.Duration(clock.Nano()))
		}
	}
	return best
}()

// Now reads the clock that all processes share.
func Now() time.Duration { return time.Since(origin) }

// Stamp converts a reading of time.Now to that clock.
func Stamp(t time.Time) time.Duration { return t.Sub(origin) }

// Log is one process's history. It buffers nothing, so a killed process loses no call that it made.
type Log struct {
	Process string
	file    *os.File
	last    atomic.Uint64
}

// Create starts a process's history in dir.
func Create(dir, process string) (*Log, error) {
	file, err := os.OpenFile(filepath.Join(dir, process+".jsonl"), os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	return &Log{Process: process, file: file}, err
}

// Close ends the history.
func (l *Log) Close() error { return l.file.Close() }

// Unique returns a name that the run uses nowhere else.
func (l *Log) Unique() string { return fmt.Sprintf("%s.%d", l.Process, l.last.Add(1)) }

// Begin saves a call before it is made.
func (l *Log) Begin(e Entry) *Entry {
	e.Call = Now()
	l.Add(&e)
	return &e
}

// End saves a call's outcome.
func (l *Log) End(e *Entry, err error) {
	e.Return, e.Outcome = Now(), Classify(err)
	if err != nil {
		e.Error = err.Error()
	}
	l.Add(e)
}

// Note saves something that has just been seen.
func (l *Log) Note(e Entry) {
	e.Call = Now()
	e.Return = e.Call
	l.Add(&e)
}

// Add saves an entry with the times that it has. A later line with the same ID replaces it.
func (l *Log) Add(e *Entry) {
	if e.ID == 0 {
		e.Process, e.ID = l.Process, l.last.Add(1)
	}
	line, err := json.Marshal(e)
	if err == nil {
		_, err = l.file.Write(append(line, '\n'))
	}
	if err != nil {
		panic(err)
	}
}

// Load reads every history in dir, in the order of the calls.
func Load(dir string) ([]*Entry, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	if err != nil {
		return nil, err
	}
	var history []*Entry
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		latest := map[uint64]*Entry{}
		// A kill can cut the last line short.
		for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
			e := new(Entry)
			if err := json.Unmarshal(line, e); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			latest[e.ID] = e
		}
		for _, e := range latest {
			history = append(history, e)
		}
	}
	slices.SortFunc(history, func(a, b *Entry) int {
		return cmp.Or(cmp.Compare(a.Call, b.Call), cmp.Compare(a.Process, b.Process), cmp.Compare(a.ID, b.ID))
	})
	return history, nil
}

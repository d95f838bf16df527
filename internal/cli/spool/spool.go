// Package spool keeps a long-running command from waiting for whoever reads its output.
package spool

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/gammazero/deque"
)

// Writer queues each write, and passes them on whole and in order. It never blocks.
// Over its limit it drops the oldest, since the newest tell how things stand.
type Writer struct {
	to         io.Writer
	limitBytes int
	gap        func(dropped int) []byte

	mu             sync.Mutex
	queue          deque.Deque[[]byte]
	bytes, dropped int
	// drained is closed when the queue has been written. It is nil while nothing is under way.
	drained chan struct{}
	err     error
}

// New returns a writer that puts what gap returns in the place of dropped writes.
func New(to io.Writer, limitBytes int, gap func(dropped int) []byte) *Writer {
	return &Writer{to: to, limitBytes: limitBytes, gap: gap}
}

// Write never fails. [Writer.Flush] tells what became of it.
func (w *Writer) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.queue.Len() > 0 && w.bytes+len(text) > w.limitBytes {
		w.take()
		w.dropped++
	}
	w.queue.PushBack(bytes.Clone(text))
	w.bytes += len(text)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(text), nil
}

func (w *Writer) take() []byte {
	text := w.queue.PopFront()
	w.bytes -= len(text)
	return text
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.queue.Len() > 0 {
		text := w.take()
		if w.dropped > 0 {
			text, w.dropped = append(w.gap(w.dropped), text...), 0
		}
		w.mu.Unlock()
		_, err := w.to.Write(text)
		w.mu.Lock()
		w.err = err
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until the queue is empty, and returns the error of the last write.
func (w *Writer) Flush(ctx context.Context) error {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

package sidecar

import (
	"encoding/json"
	"fmt"
	"io"
	"sync"
)

// outbox keeps messages in order for a program that may not be reading. Adding one never waits.
type outbox struct {
	mu      sync.Mutex
	changed sync.Cond
	unsent  []byte
	closed  bool
	// added counts all the bytes so far, and written those that are in the socket.
	added, written int64
	messages       uint64
}

func newOutbox() *outbox {
	o := &outbox{}
	o.changed.L = &o.mu
	return o
}

func (o *outbox) send(message any) {
	line, err := json.Marshal(message)
	// A sum may have overflowed, and JSON has no infinity.
	if failed, isAnswer := message.(answer); isAnswer && err != nil {
		line, err = json.Marshal(answerOf(failed.ID, nil, invalidf("%v", err)))
	}
	if err != nil {
		panic(fmt.Sprintf("sidecar: cannot encode a %T: %v", message, err))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.messages++
	if !o.closed {
		o.unsent = append(o.unsent, line...)
		o.unsent = append(o.unsent, '\n')
		o.added += int64(len(line)) + 1
		o.changed.Broadcast()
	}
}

// count is how many messages there have been.
func (o *outbox) count() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.messages
}

// awaitBelow waits until fewer bytes are unsent, or none will ever be sent.
func (o *outbox) awaitBelow(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.unsent) >= bytes && !o.closed {
		o.changed.Wait()
	}
}

// flush waits until the messages so far are in the socket, or never will be.
func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for added := o.added; o.written < added && !o.closed; {
		o.changed.Wait()
	}
}

// close drops all later messages.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.changed.Broadcast()
}

// writeTo returns after an error, or once the outbox is closed and empty.
func (o *outbox) writeTo(socket io.Writer) {
	defer o.close()
	for lines := o.take(); len(lines) > 0; lines = o.take() {
		if _, err := socket.Write(lines); err != nil {
			return
		}
	}
}

// take is called once all that it has returned is written.
func (o *outbox) take() []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.written = o.added - int64(len(o.unsent))
	o.changed.Broadcast()
	for len(o.unsent) == 0 && !o.closed {
		o.changed.Wait()
	}
	lines := o.unsent
	o.unsent = nil
	o.changed.Broadcast()
	return lines
}

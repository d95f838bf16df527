// Package agenda orders the events of a simulation on a virtual clock.
package agenda

import "time"

// Agenda holds events by their time, and those of one time in the order in which they were added.
// It is a binary heap of its own, since container/heap would allocate for each event.
type Agenda[Event any] struct {
	heap  []entry[Event]
	added uint64
}

type entry[Event any] struct {
	at     time.Duration
	number uint64
	event  Event
}

func (a *Agenda[Event]) before(i, j int) bool {
	first, second := &a.heap[i], &a.heap[j]
	return first.at < second.at || first.at == second.at && first.number < second.number
}

// Add schedules an event.
func (a *Agenda[Event]) Add(at time.Duration, event Event) {
	a.added++
	a.heap = append(a.heap, entry[Event]{at, a.added, event})
	for i := len(a.heap) - 1; i > 0 && a.before(i, (i-1)/2); i = (i - 1) / 2 {
		a.heap[i], a.heap[(i-1)/2] = a.heap[(i-1)/2], a.heap[i]
	}
}

// Due reports whether any event is at or before that time.
func (a *Agenda[Event]) Due(by time.Duration) bool { return len(a.heap) > 0 && a.heap[0].at <= by }

// Next removes the first event, of which there must be one, and returns it with its time.
func (a *Agenda[Event]) Next() (time.Duration, Event) {
	first, last := a.heap[0], len(a.heap)-1
	a.heap[0], a.heap = a.heap[last], a.heap[:last]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < last && a.before(child+1, child) {
			child++
		}
		if child >= last || !a.before(child, i) {
			return first.at, first.event
		}
		a.heap[i], a.heap[child], i = a.heap[child], a.heap[i], child
	}
}

// First returns the time of the first event, if there is one.
func (a *Agenda[Event]) First() (at time.Duration, exists bool) {
	if len(a.heap) == 0 {
		return 0, false
	}
	return a.heap[0].at, true
}

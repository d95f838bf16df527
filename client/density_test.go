package client

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
)

const denseLeases = 100_000

// denseSession has no node. Its controller counts each event, or each start and end of its work, off told.
func denseSession(b *testing.B, style string, told *sync.WaitGroup) (*Session, *attachment) {
	s := &Session{life: b.Context(), leases: map[string]*Lease{}, attachments: map[uint64]*attachment{}, homes: homes{}}
	if style == "Notify" {
		s.controller.Notify = func(Event) { told.Done() }
	} else {
		s.controller.Work = func(ctx context.Context, _ *Lease) {
			told.Done()
			<-ctx.Done()
			told.Done()
		}
	}
	a := s.attachment(1, 1)
	a.deadline, a.alive = clock.Present().Add(time.Hour), true
	return s, a
}

func densePages() (pages []*kestrelv1.EventsResponse) {
	for i := range denseLeases {
		if i%250 == 0 {
			pages = append(pages, &kestrelv1.EventsResponse{Cursor: &kestrelv1.Cursor{Cell: 1, Attachment: 1}})
		}
		page, grant := pages[len(pages)-1], &kestrelv1.Grant{Key: fmt.Sprintf("h/imsi-%015d", i), Fence: uint64(1 + i)}
		page.Events = append(page.Events, &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_GRANTED, Grant: grant})
	}
	return pages
}

func usedBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkDenseController has a controller inherit 100,000 leases, fall into doubt and resume. It times each step until the controller
// has heard of every lease. The times that end in "lock" are for how long the step kept renewals and writes waiting.
func BenchmarkDenseController(b *testing.B) {
	pages := densePages()
	for _, style := range []string{"Notify", "Work"} {
		b.Run(style, func(b *testing.B) {
			figures := map[string]float64{}
			for b.Loop() {
				var told sync.WaitGroup
				before := usedBytes()
				s, a := denseSession(b, style, &told)
				step := func(name string, take func()) {
					told.Add(denseLeases)
					began := time.Now()
					s.mu.Lock()
					take()
					s.unlock()
					figures["ms/"+name+"-lock"] += time.Since(began).Seconds() * 1000
					told.Wait()
					figures["ms/"+name] += time.Since(began).Seconds() * 1000
				}
				lastFor := func(left time.Duration) func() {
					return func() {
						a.deadline = clock.Present().Add(left)
						a.check()
					}
				}
				step("inherit", func() {
					for _, page := range pages {
						s.applyEvents(page)
					}
				})
				figures["B/lease"] += (usedBytes() - before) / denseLeases
				step("doubt", lastFor(0))
				step("resume", lastFor(time.Hour))
				step("loss", a.cut)
			}
			for name, sum := range figures {
				b.ReportMetric(sum/float64(b.N), name)
			}
		})
	}
}

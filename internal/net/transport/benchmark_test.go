package transport

import (
	"fmt"
	"testing"
)

// BenchmarkEcho times a message of 1 KiB there and back, with so many in flight.
func BenchmarkEcho(b *testing.B) {
	for _, c := range []struct {
		lane     Lane
		inFlight int
	}{{LaneLog, 1}, {LaneLog, 256}, {LaneDatagram, 1}} {
		b.Run(fmt.Sprintf("%s/%d", c.lane, c.inFlight), func(b *testing.B) {
			f := newFleet(b)
			near, far := f.start("near"), f.start("far")
			f.pass(near, far, c.lane, "open")
			slots := make(chan struct{}, c.inFlight)
			far.Handle(KindReply, func(from string, payload []byte) { far.Send(from, c.lane, KindReply, payload) })
			near.Handle(KindReply, func(string, []byte) { <-slots })
			payload := make([]byte, 1<<10)
			b.ReportAllocs()
			for b.Loop() {
				slots <- struct{}{}
				near.Send("far", c.lane, KindReply, payload)
			}
		})
	}
}

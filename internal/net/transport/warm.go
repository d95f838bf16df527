package transport

import "example.com/kestrel/internal/net/socket"

// A connection is padded with no more than it carries in a round trip at warmRate, in bytes a second.
// That is 5 MB at 80 ms, 640 KB at 10 ms, and next to nothing inside a data centre.
const warmRate = 64_000_000

// takePadding returns how much to send next. The caller holds the link's lock.
func (s *stream) takePadding() int {
	l := s.link
	if l.warming > 0 && l.padding == l.warming {
		if roundTrip := socket.ReadProgress(s.socket.TCPConn).LeastRoundTrip; roundTrip > 0 {
			l.padding = min(l.padding, int(roundTrip.Seconds()*warmRate))
		}
		s.padded = l.padding
	}
	padding := min(l.padding, paddingChunk)
	l.padding -= padding
	if l.padding == 0 {
		s.warmed = max(s.warmed, l.warming)
		l.warming = 0
	}
	return padding
}

package transport

import (
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/net/socket"
)

// BBR's window is a multiple of the path's least round trip, and a restart gives it the kernel's least of the last five minutes.
// Say that a route has gone from 10 ms to 80. The window then stays at a dozen packets however much waits, and BBR would
// need ten seconds without a restart to notice. Reno needs no such figure, so it runs the connection until the kernel's is right again.
//
// A full link makes round trips long too, and Reno would fill it further. So the topology must say that the path is that long.

const (
	// No path within a building becomes a long one.
	leastRoutedTrip = time.Millisecond
	// Reno is slow on a path that loses more than one packet in renoLossParts, and more than a few.
	renoLossParts, fewLosses = 1000, 3
)

// congestion is what a connection's congestion control should be.
type congestion uint8

const (
	// restartedBBR is in its start-up phase, with the window intact. That puts off the probe which would cut the window
	// to four packets every ten seconds.
	restartedBBR congestion = iota
	// measuringBBR is left alone, and so learns the path's round trip.
	measuringBBR
	reno
)

// chooseCongestion takes the kernel's account of a connection, and the topology's round trip.
func chooseCongestion(info *unix.TCPInfo, stated time.Duration) congestion {
	least, recent := time.Duration(info.Min_rtt)*time.Microsecond, time.Duration(info.Rtt)*time.Microsecond
	lost := int64(info.Total_retrans) - int64(info.Dsack_dups)
	lossy := lost > fewLosses && lost*renoLossParts > int64(info.Data_segs_out)
	switch {
	case least >= leastRoutedTrip && least < stated/2 && recent > stated/2 && recent > 2*least:
		if lossy {
			return measuringBBR
		}
		return reno
	case recent > 4*least+leastRetransmitMicros*time.Microsecond:
		return measuringBBR
	}
	return restartedBBR
}

// reviewCongestion restarts a connection's congestion control. During loss recovery the window is small and would stay so,
// and it then reports that it should be tried again.
func reviewCongestion(conn socket.TCPConn, stated time.Duration) (done bool) {
	if !usesBBR() {
		return true
	}
	control(conn, func(fd int) {
		info, known := socket.Info(fd)
		if !known || info.Ca_state != stateOpen {
			return
		}
		// To name the control that a socket has changes nothing.
		switch chooseCongestion(&info, stated) {
		case restartedBBR:
			done = setCongestion(fd, "reno") && setCongestion(fd, "bbr")
		case measuringBBR:
			done = setCongestion(fd, "bbr")
		case reno:
			// BBR forgets where slow start last ended.
			done = setCongestion(fd, "bbr") && setCongestion(fd, "reno")
		}
	})
	return done
}

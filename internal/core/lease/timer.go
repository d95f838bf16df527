package lease

import "example.com/kestrel/internal/wire"

// Timer hears of everything that lets a controller believe in its leases, as it is applied.
// It is local: only exports depend on it, and the state does not.
type Timer interface {
	// Loaded says that a checkpoint stands for the entries up to a log index, so that the timer may have missed any of them.
	// Parked are the sessions with claims in frozen homes, which need not be attached.
	Loaded(index uint64, sessions func(visit func(Session) bool), parked []SessionID)
	// Attached is for a session that has attached itself. It may believe in the answer for a TTL.
	Attached(Session)
	// Touched returns the times that [wire.Touched] describes.
	Touched(Session, *wire.Touch, *wire.Touch_Session) (leftMs, downMs uint32)
	// Arrived is for a session that a home has brought leases, or has attached. Nothing is known yet of its permits.
	Arrived(session Session, home string, index uint64, attached bool)
	// Brought says what is left of those. It may be said again later, or of a home that brought the session nothing.
	Brought(SessionID, Arrival)
	// Revoked says that a lease has been taken from the session, whose Barrier is now after that.
	Revoked(Session)
	// Pack describes a session's permits for a home that leaves.
	Pack(session Session, attached bool) Permits
}

type untimed struct{}

func (untimed) Loaded(uint64, func(func(Session) bool), []SessionID) {}
func (untimed) Attached(Session)                                     {}
func (untimed) Arrived(Session, string, uint64, bool)                {}
func (untimed) Brought(SessionID, Arrival)                           {}
func (untimed) Revoked(Session)                                      {}
func (untimed) Pack(Session, bool) Permits                           { return Permits{} }

func (untimed) Touched(Session, *wire.Touch, *wire.Touch_Session) (leftMs, downMs uint32) {
	return 0, 0
}

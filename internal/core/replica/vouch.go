package replica

import "example.com/kestrel/internal/wire"

// An operator's word may be wrong, and the group then goes on without entries that it had committed. Their terms and
// fences must not be used again. So terms are grouped into eras, and a word counts only once its replica has pledged to a
// recovery election that leaps to the next era. Every later entry is of that era, whoever leads, and raises the fences by itself.
//
// Say that B and C commit fence 2 in term 5, while A is away in term 3. C returns on an image from term 3, and is vouched for.
// A and C go on in term 2^32, with fences far above 2. When B returns, no entry of theirs can pass for one of its own.
const eraShift = 32

// Fenced is a Machine that hands out numbers which must never repeat.
type Fenced interface {
	// SetEra gives that of the next command. If it has risen, commands that were applied before may be missing from the state.
	// Those may have brought in numbers from other groups, of which knownFence is the highest that could be found.
	SetEra(era, knownFence uint64)
	// HighestFence is at least every number that has been handed out.
	HighestFence() uint64
	// RaiseFences makes the numbers to come higher than one that an odd replica may have handed out.
	RaiseFences(floor uint64)
}

// EraOf is the era that a term belongs to.
func EraOf(term uint64) uint64 { return term >> eraShift }

func nextEra(term uint64) uint64 { return (EraOf(term) + 1) << eraShift }

// vouch takes an operator's word for the disk. That lasts until the replica stops or votes again.
func (r *Replica) vouch(forced bool) {
	if r.trust() == wire.Trust_UNPROVEN && (forced || r.identity.Suspicion == wire.Suspicion_NO_SUSPICION) {
		r.vouched, r.leapt = true, false
		r.Logger.Warn("an operator vouches that the disk is current")
	}
}

func (r *Replica) awaitsLeap() bool { return r.vouched && !r.leapt }

// pledgedTrust withholds a word that the candidate had not heard of. One of release 0.6.0 never leaps.
func (r *Replica) pledgedTrust() wire.Trust {
	trust := r.trust()
	if trust == wire.Trust_VOUCHED && r.awaitsLeap() && r.FleetFormat() >= Format070 {
		return wire.Trust_UNPROVEN
	}
	return trust
}

func (r *Replica) highestFence() uint64 {
	if fenced, ok := r.machine.(Fenced); ok {
		return fenced.HighestFence()
	}
	return 0
}

// fenceToPass is what the replica was told before a vouch, until its own fences are as high.
func (r *Replica) fenceToPass() uint64 {
	if r.knownFence == 0 || r.FleetFormat() < Format070 || r.knownFence <= r.highestFence() {
		return 0
	}
	return r.knownFence
}

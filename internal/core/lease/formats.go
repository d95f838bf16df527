package lease

import "example.com/kestrel/internal/core/replica"

// change is something that entries have done since some release, and did not do before. This file lists them all.
//
// An entry keeps the meaning that its own release gave it. Say that voter A applied entry 70 under 0.4.0 and saved the
// result, while B had only logged it. After the upgrade B applies it, and must arrive at A's state.
// The rest of the package is written for today's entries, so read s.has(x) there as true.
type change replica.Format

// has reports whether the entry being applied is of a release that had made the change.
func (s *State) has(c change) bool { return s.format >= replica.Format(c) }

// SetFormat implements replica.Versioned.
func (s *State) SetFormat(format replica.Format) { s.format = format }

// The changes of release 0.4.0.
const (
	// Records of one bundle and one owner move as one.
	bundleLots = change(replica.Format040)
	// A record remembers the acquire and the owner that it came by, so that a cancel can undo them.
	undoneAcquires
	// A deal gives out runs of keys, with no stay among the orphans.
	dealsInRuns
	// A prefix may name a space, follows its certificate, and bounds what counts against a bundle's limit.
	tenantPrefixes
	// Failovers and planned moves leave a history.
	episodeHistory
	// A drain counts and names the homes that are moving.
	drainsSeeMoves
	// A handoff to the owner's own name prefers another session.
	handoffsToNamesakes
	// Only its owner's session may number a record's writes.
	ownSequences
	// An heir that is queued for part of a bundle stays one when the home moves.
	movedHeirs
)

// The changes of release 0.5.0.
const (
	// A home that moves takes along what it knows of its sessions, and they follow it.
	sessionsFollowHomes = change(replica.Format050)
	// A watcher first sees a new record with its value.
	createdWithValues
	// A session that asks for a record which it holds is told to ask again.
	askingAgain
	// A restore that was called off may begin again.
	repeatedRestores
	// A record that joins a recalled lot is recalled too.
	joinedRecalls
	// A cancel is kept apart from the receipts, and puts back the record's pool, label and origin.
	fullCancels
	// A deal decides about whole lots, the largest first, even if some of their records have waiters.
	dealtLots
	// A drain by name is kept for later sessions, and says which homes it has counted.
	lastingDrains
	// A new home's revisions begin above those of any earlier one of its name.
	revisionFloors
	// No client's receipt can stand in for a step of a move.
	guardedMoves
	// A session remembers the most claims that it has had, which bounds its notices.
	countedClaims
	// A session is told of leases beyond its prefixes, and a home's arrival looks for them.
	confinedSessions
	// A record that nobody holds returns to its origin too.
	orphansFailBack
	// What an owner has given up does not come back to it, or count against its bundle.
	finalReleases
	// A revoked record does not come back to its owner, and its lot stays whole if it can.
	finalRevokes
	// A record remembers that it came by a handoff.
	addressedGrants
	// Identities share a cell's places for sessions fairly.
	sharedPlaces
	// A record remembers its last refused write, for those that depend on it.
	dependentWrites
	// A waiter gets a deleted record afresh, unless it asked for an existing one.
	cleanDeletes
	// A request goes before the waiters of other pools, and is told if its record goes to one.
	requestsFirst
	// A request that gives up changes nothing.
	harmlessRequests
	// An inherited record joins the pool of the successor that it is drained to.
	successorsPool
	// A declined record returns to its former pool.
	declinesReturn
)

// The changes of release 0.6.0.
const (
	// A prefix covers whole homes and spaces.
	wholePrefixes = change(replica.Format060)
	// A lease that its owner keeps no longer returns to a former pool.
	keptLeasesStay
	// A queue counts a session's first place apart from its further ones.
	furtherPlaces
	// A cancel names the grant that it has recalled.
	returnedFences
	// An origin that a cancel puts back is not owed to the cancelled acquire.
	restoredOrigins
	// A deal saves how many of the ended sessions' records it has left.
	passedOverCount
	// Waiters at drained sites come after the others.
	offDutyWaitersLast
	// A cell takes a session for each of its records.
	growingPlaces
)

// The changes of release 0.7.0.
const (
	// A session that ends with a grant of which it never heard leaves the record's pool, label and origin as they were.
	unheardGrants = change(replica.Format070)
	// A site's drain is for its own controllers, wherever their sessions were opened.
	drainsByOwnSite
	// Waiters at drained sites come after the others, wherever the owner is.
	offDutyWaitersAlwaysLast
	// Identities share a cell's memory of cancels fairly.
	sharedCancels
	// A cancel finds all that its acquire was granted, whatever has become of the record that it names.
	cancelsFindLots
	// A cancel that comes after the end of its lease leaves the lot in one pool.
	lateCancelsKeepLots
	// A session that a leaving one has named as the next owner is not idle.
	successorsStay
	// A lot counts as inherited if any of it is.
	grownLotsStayInherited
	// A record that joins a lot, however it comes, shares its recall and its failback.
	joinersShareLots
	// A record that is released alone leaves its bundle, even if it has a waiter.
	releasesLeaveBundles
	// A followed home's events have their records' heritage, and it marks the changes of labels that come with no event.
	toldLabels
	// The fences are raised after a recovery election that rested on an operator's word.
	fencesFollowEras
	// A close ends nothing that a later session with the same token has used.
	closesNameTheirLife
	// A handoff prefers the controller at the site that its name implies.
	nearNamesakes
	// A cancel also stops a copy of its acquire that was sent through another node.
	cancelsStopCopies
	// A revoked record waits for another standby's room before it returns to its owner.
	revokesAwaitRoom
	// A deal that is short of room looks for a packing of its bundles.
	packedLots
	// An attach that lacks the session's own address is told it.
	returnedAddresses
)

// The changes of release 0.8.0.
const (
	// A record keeps a list of the grants that have not been accepted, and any of them can be rejected.
	provisionalGrants = change(replica.Format080)
	// A home's values may come ahead of its move.
	stagedMoves
	// A reservation is made only if it fits its host.
	checkedReservations
	// An event has the date of its entry.
	datedEvents
	// A deal gives out wanted records first, keeps to a window, and prefers heirs near the last owner.
	pacedDeals
	// A large part of a large cell is dealt in the order of its keys.
	sweptDeals
)

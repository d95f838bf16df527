/*
 * Expiry across changes of the voters: applyChange and Vouching in internal/core/replica, report in
 * internal/core/cell/cell.go.
 *
 * The voters change from the set FIRST to SECOND and then to THIRD, each time through a joint
 * membership. That makes five views, and each starts a new round. The model follows one renewal,
 * sent at any step, until its TTL ends: a voter whose timer starts after that step cannot report.
 * Rounds within a view, and restarts, are left to expiry.pml.
 *
 * Promise: acknowledgements of the renewal under one view, and an expiry under that or a later one,
 * do not both reach their quorums.
 *
 * BROKEN 1: a new voter keeps the timers that it had as a learner.
 * BROKEN 2: a smaller quorum restarts no timer.
 * BROKEN 3: a voter acknowledges while its log holds a change that it has not applied.
 */
#define LAST 4
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1))
#define NEW(view) (view == 0 -> FIRST : (view <= 2 -> SECOND : THIRD))
#define OLD(view) (view <= 1 -> FIRST : (view <= 3 -> SECOND : THIRD))
#define MAJORITY(set, view) (SIZE(set & NEW(view)) > SIZE(NEW(view)) / 2 && SIZE(set & OLD(view)) > SIZE(OLD(view)) / 2)
#define SELF (1 << _pid)

byte acknowledgedIn, expiredIn; /* The two views, which are chosen first. */
bool chosen, sent;
byte committed;
byte applied[N];
byte logged;  /* The sites whose logs hold the change that ends the view acknowledgedIn. */
byte waiting; /* The sites whose timers have started since the renewal was sent. */
byte acknowledged, reported;

active [N] proctype site() {
end:	do
	:: d_step { /* It hears the renewal, and acknowledges it. */
		sent && applied[_pid] == acknowledgedIn && (SELF & NEW(acknowledgedIn) & OLD(acknowledgedIn)) &&
		(!(SELF & logged) || BROKEN == 3) && !(SELF & reported) ->
		waiting = waiting | SELF;
		acknowledged = acknowledged | SELF
	}
	:: d_step { chosen && applied[_pid] == expiredIn && !(SELF & waiting) -> reported = reported | SELF }
	:: d_step { chosen && committed >= acknowledgedIn && expiredIn > acknowledgedIn -> logged = logged | SELF }
	:: d_step {
		applied[_pid] < committed ->
		applied[_pid]++;
		if
		:: sent && applied[_pid] % 2 == 1 && (
			(SELF & NEW(applied[_pid]) & ~OLD(applied[_pid])) && BROKEN != 1 ||
			SIZE(NEW(applied[_pid])) / 2 < SIZE(OLD(applied[_pid])) / 2 && BROKEN != 2) -> waiting = waiting | SELF
		:: else
		fi
	}
	od
}

active proctype world() {
	atomic {
		select(acknowledgedIn : 0 .. LAST);
		select(expiredIn : acknowledgedIn .. LAST);
		chosen = true
	}
end:	do
	:: sent = true
	:: d_step { committed < expiredIn && (committed != acknowledgedIn || MAJORITY(logged, committed)) -> committed++ }
	:: d_step {
		SIZE(acknowledged) > SIZE(NEW(acknowledgedIn)) / 2 && SIZE(acknowledged) > SIZE(OLD(acknowledgedIn)) / 2 &&
		MAJORITY(reported, expiredIn) -> assert(false)
	}
	od
}

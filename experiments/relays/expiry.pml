/*
 * Expiry and keep: internal/core/liveness/voter.go, internal/core/cell/warden.go, internal/core/lease/session.go.
 *
 * One session, N voters, and time in ticks. The controller sends a renewal at every tick, and a
 * renewal is known by its age. Any message may be lost, repeated or late, so what has ever been
 * sent is kept and may be acted on at any step. The log is Raft's: the model keeps only the round
 * that it has reached, and how far each voter has applied it.
 *
 * The first RESTARTING voters may restart, any number of times.
 *
 * A voter may report a tick before the TTL is over, and says so. The heirs then wait for that tick.
 *
 * Promise: once the session has expired and its heirs may act, its controller never believes in it.
 *
 * BROKEN 1: a voter goes on acknowledging after it has reported.
 * BROKEN 2: an expiry counts whatever round it names.
 * BROKEN 3: a voter that restarts acknowledges before the log has started a new round.
 * BROKEN 4: the heirs do not wait.
 */
#define TTL 2
#define ROUNDS 3
#define MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) > N / 2)

byte round = 1;
bool expired, held;
byte early; /* The voters whose reports in the present round still ask for a tick. */
byte reports[ROUNDS + 1]; /* The voters that have reported silence in each round. */
byte acknowledged[TTL];   /* The voters that have acknowledged a renewal of this age or less. */

byte applied[N] = 1; /* The round in the voter's applied state. */
byte newest[N] = TTL; /* The age of the newest renewal heard; TTL stands for any older. */
byte silence[N];      /* A voter that counts less than this just reports later. */
byte reported[N];
byte clearedIn[N];   /* The round from which this run of the voter may acknowledge. */
#define UNCLEARED (ROUNDS + 1)

hidden byte i;

inline hear(age) {
	if
	:: age < newest[_pid] -> newest[_pid] = age; silence[_pid] = 0
	:: else
	fi;
	if
	:: applied[_pid] >= clearedIn[_pid] && (reported[_pid] != applied[_pid] || BROKEN == 1) ->
		for (i : age .. TTL - 1) { acknowledged[i] = acknowledged[i] | 1 << _pid }
	:: else
	fi
}

inline nextRound() {
	reports[round] = (BROKEN == 2 -> reports[round] : 0);
	early = 0;
	round++
}

active [N] proctype voter() {
end:	do
	:: d_step { hear(0) }
	:: d_step { hear(1) }
	:: d_step {
		silence[_pid] >= TTL - 1 ->
		reported[_pid] = applied[_pid];
		if
		:: applied[_pid] == round || BROKEN == 2 ->
			early = early | (silence[_pid] < TTL -> 1 << _pid & ~reports[applied[_pid]] : 0);
			reports[applied[_pid]] = reports[applied[_pid]] | 1 << _pid
		:: else /* A report of an earlier round counts for nothing. */
		fi
	}
	:: d_step { applied[_pid] < round -> applied[_pid]++ }
	:: d_step { /* It restarts from an old checkpoint, and remembers nothing else. */
		_pid < RESTARTING ->
		applied[_pid] = 1; newest[_pid] = TTL; silence[_pid] = 0; reported[_pid] = 0;
		clearedIn[_pid] = (BROKEN == 3 -> 0 : UNCLEARED)
	}
	:: d_step { /* Its keep_all commits. */
		clearedIn[_pid] == UNCLEARED && round < ROUNDS && !expired -> nextRound(); clearedIn[_pid] = round
	}
	od
}

inline expire(named) {
	d_step {
		MAJORITY(reports[named]) && (named == round || BROKEN == 2) && !expired ->
		expired = true; held = !MAJORITY(reports[named] & ~early) && BROKEN != 4
	}
}

active proctype leader() {
end:	do
	:: d_step { reports[round] != 0 && round < ROUNDS && !expired -> nextRound() } /* A keep commits. */
	:: expire(1)
	:: expire(2)
	:: expire(3)
	od
}

active proctype clock() {
end:	do
	:: d_step {
		acknowledged[1] = acknowledged[0];
		acknowledged[0] = 0;
		held = false;
		early = 0;
		for (i : 0 .. N - 1) {
			newest[i] = (newest[i] < TTL -> newest[i] + 1 : TTL);
			silence[i] = (silence[i] < TTL -> silence[i] + 1 : TTL)
		}
		skip
	}
	:: d_step { expired && !held && MAJORITY(acknowledged[TTL - 1]) -> assert(false) }
	od
}

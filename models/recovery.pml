/*
 * Coming back: internal/core/replica/replica.go (New) and internal/core/replica/recovery.go.
 *
 * N sites, and terms up to TERMS. Each leader appends one entry, so a log is the set of terms whose
 * entries it holds. Site 1 starts as the leader of term 1, with its entry not yet replicated. A vote,
 * pledge or acknowledgement stays with its receiver, who may count it however late.
 *
 * A site in REBOOTS may reboot at any time. It then has a new identity: it has no seat, so no vote or
 * acknowledgement of its counts, though it may take the log as a learner. Swapping a learner in is
 * Raft's own change of membership, and is left out; the simulator covers it.
 *
 * These are sets of sites. STANDS may stand for leader. WIPED may come back with an empty disk.
 * ROLLED, at most one, may come back with any earlier image of its disk, or among five sites with
 * the first.
 *
 * Promises: a term has one leader, and every later leader holds each committed entry.
 *
 * BROKEN 1: a site keeps its identity through a reboot.
 * BROKEN 2: a bare majority wins a recovery election.
 * BROKEN 3: a pledge sets no floor.
 * BROKEN 4: a pledge from an empty disk counts like any other.
 * BROKEN 5: a site that pledged with proof votes for a candidate that stood before the pledge.
 * BROKEN 6: a recovery election counts an identity that is newer than itself.
 */
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#ifndef REBOOTS
#define REBOOTS 31
#endif
#define ME (1 << self)

mtype = { follower, candidate, inRecoveryElection, leader };

/* On disk. Entry t is bit t of the log, and bit 0 is the founding state, so a better log is a
   greater number. */
byte term[N] = 1, log[N] = 1, floor[N];
bool voted[N] = true, seated[N] = true;
bool kept[N]; /* It could vote when it pledged, and its log is still below its floor. */

/* In memory. */
mtype role[N] = follower;
byte support[N];   /* Who has voted, pledged or acknowledged. */
byte withState[N]; /* Who had state when it pledged. */
byte invited[N];   /* Who pledged and still has the identity that it pledged under. */
byte quoted[N];    /* Whose pledge a candidate knew of when it stood. */
byte reborn[N];    /* Who has rebooted since a recovery election began. */

byte imageTerm = 1, imageLog = 1, imageFloor;

byte leaderLog[TERMS + 1];
byte committed;
hidden byte i, j;

#define BOUND (log[self] >> floor[self] == 0 && BROKEN != 3)
#define MAY_VOTE (seated[self] && (!BOUND || kept[self]))
#define ALLOWS(from) (!BOUND || term[from] > floor[self] && (quoted[from] & ME || BROKEN == 5))

inline stepDown() { role[self] = follower; support[self] = 0; withState[self] = 0; invited[self] = 0; quoted[self] = 0; reborn[self] = 0 }

inline adopt(newTerm) {
	if
	:: newTerm > term[self] -> term[self] = newTerm; voted[self] = false; stepDown()
	:: else
	fi
}

inline check() {
	for (i : 1 .. TERMS) {
		for (j : i + 1 .. TERMS) { assert(!(committed >> i & 1) || leaderLog[j] == 0 || leaderLog[j] >> i & 1) }
	}
	skip
}

inline lead() {
	assert(leaderLog[term[self]] == 0);
	role[self] = leader; support[self] = ME; withState[self] = 0; seated[self] = true; voted[self] = true;
	log[self] = log[self] | 1 << term[self]; kept[self] = false; quoted[self] = 0; reborn[self] = 0;
	leaderLog[term[self]] = log[self];
	check()
}

inline reboot() {
	stepDown();
	seated[self] = seated[self] && BROKEN == 1;
	voted[self] = voted[self] && BROKEN == 1;
	kept[self] = false;
	for (i : 0 .. N - 1) {
		invited[i] = invited[i] & ~ME; quoted[i] = quoted[i] & ~ME;
		reborn[i] = reborn[i] | (role[i] == inRecoveryElection && BROKEN != 6 -> ME : 0)
	}
	skip
}

inline pledge(to) {
	kept[self] = MAY_VOTE;
	floor[self] = term[self];
	for (i : 0 .. N - 1) { quoted[i] = quoted[i] & ~ME }
	/* A seat's identity is always old enough, even one that another recovery election has just given back. */
	if
	:: seated[self] || !(reborn[to] & ME) ->
		support[to] = support[to] | ME;
		invited[to] = invited[to] | (seated[self] -> 0 : ME);
		withState[to] = withState[to] | (log[self] > 0 || BROKEN == 4 -> ME : 0)
	:: else
	fi
}

inline hear(from) {
	d_step {
		from < N && from != self && role[from] != follower && term[from] >= term[self] ->
		if
		:: role[from] == candidate && MAY_VOTE && ALLOWS(from) ->
			adopt(term[from]);
			if
			:: !voted[self] && log[from] >= log[self] -> voted[self] = true; support[from] = support[from] | ME
			:: else
			fi
		:: role[from] == inRecoveryElection && term[from] > term[self] && log[from] >= log[self] ->
			adopt(term[from]); pledge(from)
		:: role[from] == leader && invited[from] & ME && floor[self] == term[from] ->
			seated[self] = true; invited[from] = invited[from] & ~ME
		:: role[from] == leader && !(invited[from] & ME && floor[self] == term[from]) ->
			adopt(term[from]); stepDown();
			log[self] = log[from]; kept[self] = false;
			for (i : 0 .. N - 1) { quoted[i] = quoted[i] & ~ME }
			support[from] = support[from] | (seated[self] -> ME : 0)
		:: else
		fi
	}
}

#define ENOUGH (N >= 4 && COUNT(withState[self]) >= N - 1 || \
	(COUNT(support[self]) == N || BROKEN == 2) && 2 * COUNT(withState[self]) >= N)

proctype site(byte self) {
end:	do
	:: d_step { STANDS & ME && MAY_VOTE && term[self] < TERMS ->
		adopt(term[self] + 1); role[self] = candidate; voted[self] = true; support[self] = ME;
		for (i : 0 .. N - 1) { quoted[self] = quoted[self] | (kept[i] && i != self -> 1 << i : 0) }
		skip }
	:: d_step { role[self] == candidate && COUNT(support[self]) > N / 2 -> lead() }
	:: d_step { STANDS & ME && log[self] > 0 && term[self] < TERMS -> adopt(term[self] + 1); role[self] = inRecoveryElection; pledge(self) }
	:: d_step { role[self] == inRecoveryElection && ENOUGH -> lead(); invited[self] = invited[self] & ~ME }
	:: d_step { role[self] == leader && COUNT(support[self]) > N / 2 -> committed = committed | 1 << term[self]; check() }
	:: hear(0)
	:: hear(1)
	:: hear(2)
#if N > 3
	:: hear(3)
#endif
#if N > 4
	:: hear(4)
#endif
	:: d_step { REBOOTS & ME -> reboot() }
	:: d_step { N < 5 && ROLLED & ME -> imageTerm = term[self]; imageLog = log[self]; imageFloor = floor[self] }
	:: d_step { ROLLED & ME -> reboot(); term[self] = imageTerm; log[self] = imageLog; floor[self] = imageFloor }
	:: d_step { WIPED & ME -> reboot(); term[self] = 0; log[self] = 0; floor[self] = 0 }
	od
}

init {
	atomic {
		role[1] = leader; support[1] = 2; log[1] = 3; leaderLog[1] = 3;
		byte next;
		for (next : 0 .. N - 1) { run site(next) }
	}
}

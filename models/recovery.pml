/*
 * Coming back: internal/core/replica/start.go (New), recovery.go and lineage/runs.go.
 *
 * N sites, and terms up to TERMS. Each leader appends one entry. Site 1 starts as the leader of term 1,
 * with its entry not yet replicated. A vote, pledge or acknowledgement stays with its receiver, who may
 * count it however late.
 *
 * If FIRST and SECOND are given, the voters change from one to the other, through a joint membership.
 * A leader may then append those two entries as well. A site acts on a membership once it has applied
 * it. One that has been dismissed keeps its log, which stands for its tombstone.
 *
 * A site in REBOOTS may reboot at any time. It then has a new identity: it has no seat, so no vote or
 * acknowledgement of its counts, though it may take the log as a learner. For the one site in RESEATED,
 * a leader may then append the entry that swaps the new identity in. Once that is committed, the site counts
 * in both halves of the joint membership, as in internal/core/replica/members/twins.go: it simply has its seat again.
 *
 * These are sets of sites. STANDS, of the first five, may stand for leader. WIPED may come back with an empty disk.
 * ROLLED may come back with the first image of their disks or, if it is one site of fewer than five,
 * with any earlier image. With LATE they do so only once the change of voters is over. APART do not
 * hear the first leader.
 *
 * The one site in PARKED may move to another machine once. Its old machine keeps disk and proof, and may return.
 * A recovery election names the run of each site that it asks, and so does the entry that swaps it in. Whoever pledges
 * to it, has that entry, or learns of the later run from a vote or a pledge, exchanges nothing with the earlier one.
 *
 * ABSENT sites are down throughout. A later run is then named only if the others could do without the earlier one's proof.
 * Whatever the later run has done before it is switched off, the sites that are left must be able to elect a leader.
 *
 * With MAPS, one disk is faulty at a time. A wiped site is whole again once it has the maps, which
 * name the end of the change. It then pledges to no log that is behind that.
 *
 * A site in WITNESS begins as a full voter, and may become a witness at any time: see internal/core/replica/witness.go. Its log
 * then stands for its position. It takes a leader's only once most full voters have that. A witness that is to be a full voter again
 * comes back as another site.
 *
 * Promises: a term has one leader, and every later leader holds each committed entry. With a witness, each commit is on three full
 * disks, and most full voters have a log that the witness can vote for, unless theirs is damaged.
 *
 * BROKEN 1: a site keeps its identity through a reboot.
 * BROKEN 2: a bare majority wins a recovery election.
 * BROKEN 3: a pledge sets no floor.
 * BROKEN 4: a pledge from an empty disk counts like any other.
 * BROKEN 5: a site that pledged with proof votes for a candidate that stood before the pledge.
 * BROKEN 6: a recovery election counts an identity that is newer than itself.
 * BROKEN 7: all voters but one win a recovery election, if they have state.
 * BROKEN 8: a majority wins a recovery election if half of the voters, rounded down, have proof.
 * BROKEN 9: a site that pledged with proof helps make a bare majority for an earlier recovery election.
 * BROKEN 10: a site has its seat again before the entry that swaps it in is committed.
 * BROKEN 11: an earlier run still counts.
 * BROKEN 12: only the log voids an earlier run, and a pledge does not.
 * BROKEN 13: only a pledge does, and the entry that swaps a site in does not.
 * BROKEN 14: a pledge ignores the maps.
 * BROKEN 15: a vote does not tell its candidate of the later run.
 * BROKEN 16: a run voids the earlier one as soon as it is heard.
 * BROKEN 17: a leader swaps a run in although its majority needs the earlier one.
 * BROKEN 18: a recovery election names a run although too few sites answer.
 * BROKEN 19: four of six voters win a recovery election, if they have state.
 * BROKEN 20: a site counts only the old voters until it has applied the end of their change, as if there were no joint membership.
 * BROKEN 21: a witness stands, as if it had turned full without a copy.
 * BROKEN 22: a witness notes whatever its leader has.
 * BROKEN 23: a full voter becomes a witness with whatever its log has.
 * BROKEN 24: a witness pledges to a log that is behind its position.
 * BROKEN 25: a witness stays when a full voter is benched, so five voters have one. Only the sets of voters differ.
 */
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1) + ((set) >> 6 & 1))
#ifndef RESEATED
#define RESEATED 0
#endif
#ifdef SECOND
#define SLOTS 3
#define LOG short
#else
#define SLOTS (1 + (RESEATED > 0))
#define LOG byte
#define FIRST ((1 << N) - 1)
#define SECOND FIRST
#endif
#ifndef LATE
#define LATE 0
#endif
#ifndef APART
#define APART 0
#endif
#ifndef REBOOTS
#define REBOOTS 31
#endif
#ifndef PARKED
#define PARKED 0
#endif
#ifndef ABSENT
#define ABSENT 0
#endif
#ifndef MAPS
#define MAPS 0
#endif
#ifndef WITNESS
#define WITNESS 0
#endif
#define ME (1 << self)

mtype = { follower, candidate, inRecoveryElection, leader };

/* A log is a set of entries. Bit 0 is the founding state, and each term has SLOTS bits, so a better
   log is a greater number. The second of them starts the change of voters, and the third ends it.
   With RESEATED the second is the swap. */
#define ENTRY(t) (SLOTS * ((t) - 1) + 1)
#define CHANGES(step) (SLOTS == 3 -> 146 << (step) : 0)
#define STEPS(entries) (((entries) & CHANGES(1) -> 1 : 0) + ((entries) & CHANGES(2) -> 1 : 0))
#define MAY_LEAD ((STANDS | 2) & ME)
#define OLD (view[self] < 2 -> FIRST : SECOND)
#define NEW (view[self] < 1 + (BROKEN == 20) -> FIRST : SECOND)
#define MOST(set, voters) (COUNT((set) & (voters)) > COUNT(voters) / 2)
#define MAJORITY(set) (MOST(set, OLD) && MOST(set, NEW))
#define MOST_FULL(set, voters) MOST(set, (voters) & ~WITNESS)
#define BACKED(from) (BROKEN == 22 || BROKEN == 25 || MOST_FULL(support[from], (view[from] < 2 -> FIRST : SECOND)) && \
	MOST_FULL(support[from], (view[from] < 1 -> FIRST : SECOND)))

/* On disk. */
byte term[N] = 1, floor[N];
LOG log[N] = 1;
byte view[N]; /* How many steps of the change it has applied, if it may lead. */
bool voted[N] = true, seated[N] = true;
bool kept[N]; /* It could vote when it pledged, and its log is still below its floor. */
byte bare;    /* Whose disk is a witness's. */

/* In memory. */
mtype role[N] = follower;
byte support[N];   /* Who has voted, pledged or acknowledged. */
byte withState[N]; /* Who had state when it pledged. */
byte withProof[N]; /* Who could vote when it pledged. */
byte late[N];      /* Who pledged while bound by a pledge that the candidate had not heard of. */
byte invited[N];   /* Who pledged and still has the identity that it pledged under. */
byte quoted[N];    /* Whose pledge a candidate knew of when it stood. */
byte reborn[N];    /* Who has rebooted since a recovery election began. */

byte imageTerm = 1, imageFloor, imageView;
LOG imageLog = 1;
bool imageBare;

mtype = { unmoved, moved, returned, over };
mtype machine = unmoved;
byte parkedTerm, parkedFloor;
LOG parkedLog;
bool parkedVoted, parkedKept;
byte names;  /* Whose recovery election names the later run. */
byte voids;  /* Who has it on disk that there is a later run. */
byte mapless; /* Who has an empty or old disk, and no maps yet. */
LOG maps[N];
LOG naming; /* The entries that name the later run. */

LOG leaderLog[TERMS + 1];
LOG committed; /* Entries that a majority acknowledged in their own term. */
LOG changed;   /* The committed steps of the change. */
LOG swaps, swapped; /* The entries that swap in the present identity, and the committed ones. */
hidden byte i, bound;

#define BOUND (floor[self] > 0 && log[self] >> ENTRY(floor[self]) == 0 && BROKEN != 3)
#define MAY_VOTE (seated[self] && log[self] > 0 && (!BOUND || kept[self]))
#define ALLOWS(from) (!BOUND || term[from] > floor[self] && (quoted[from] & ME || BROKEN == 5))

inline stepDown() { role[self] = follower; support[self] = 0; withState[self] = 0; withProof[self] = 0; late[self] = 0; invited[self] = 0; quoted[self] = 0; reborn[self] = 0; names = names & ~ME }

inline adopt(newTerm) {
	if
	:: newTerm > term[self] -> term[self] = newTerm; voted[self] = false; stepDown()
	:: else
	fi
}

inline check() {
	for (i : 2 .. TERMS) { assert(leaderLog[i] == 0 || (committed & ~leaderLog[i] & (1 << ENTRY(i)) - 1) == 0) }
	skip
}

inline lead() {
	assert(leaderLog[term[self]] == 0 && !(bare & ME));
	voids = voids | names & ME;
	role[self] = leader; support[self] = ME; withState[self] = 0; withProof[self] = 0; late[self] = 0; seated[self] = true; voted[self] = true;
	log[self] = log[self] | 1 << ENTRY(term[self]); kept[self] = false; quoted[self] = 0; reborn[self] = 0;
	leaderLog[term[self]] = log[self];
	check()
}

inline reboot() {
	stepDown();
	machine = (PARKED & ME && machine == returned -> over : machine);
	seated[self] = seated[self] && BROKEN == 1;
	voted[self] = voted[self] && BROKEN == 1;
	kept[self] = false;
	if
	:: RESEATED & ME -> swaps = 0; swapped = 0
	:: else
	fi;
	for (i : 0 .. N - 1) {
		invited[i] = invited[i] & ~ME; quoted[i] = quoted[i] & ~ME;
		reborn[i] = reborn[i] | (role[i] == inRecoveryElection && BROKEN != 6 -> ME : 0)
	}
	skip
}

#define ALONE ((mapless & ~ME) == 0)

inline forget() { reboot(); bare = bare & ~ME; voids = voids & ~ME; maps[self] = 0; mapless = mapless | (MAPS -> ME : 0) }

inline stand(as) {
	adopt(term[self] + 1); role[self] = as;
	for (i : 0 .. N - 1) { quoted[self] = quoted[self] | (kept[i] && i != self -> 1 << i : 0) }
	skip
}

/* A candidate that learns of the later run from a vote or a pledge strikes out that site's. */
inline tell(to) {
	if
	:: voids & ME && !(voids >> to & 1) && BROKEN != 15 ->
		voids = voids | 1 << to;
		support[to] = support[to] & ~PARKED; withProof[to] = withProof[to] & ~PARKED; withState[to] = withState[to] & ~PARKED
	:: else
	fi
}

inline pledge(to) {
	tell(to);
	bound = kept[self] && !(quoted[to] & ME) && to != self && BROKEN != 9;
	kept[self] = MAY_VOTE;
	floor[self] = term[self];
	voids = voids | (names >> to & 1 && BROKEN != 12 -> ME : 0);
	for (i : 0 .. N - 1) { quoted[i] = quoted[i] & ~ME }
	/* A seat's identity is always old enough, even one that another recovery election has just given back. */
	if
	:: (seated[self] || !(reborn[to] & ME)) && !(PARKED & ME && machine == moved && !(names >> to & 1)) ->
		support[to] = support[to] | ME;
		invited[to] = invited[to] | (seated[self] -> 0 : ME);
		withProof[to] = withProof[to] | (kept[self] -> ME : 0);
		late[to] = late[to] | (bound -> ME : 0);
		withState[to] = withState[to] | (log[self] > 0 || BROKEN == 4 -> ME : 0)
	:: else
	fi
}

inline hear(from) {
	d_step {
		from < N && from != self && role[from] != follower && term[from] >= term[self] && !(APART & ME && term[from] == 1) &&
		!(machine == returned && BROKEN != 11 && (PARKED & ME && voids >> from & 1 || PARKED >> from & 1 && voids & ME)) ->
		if
		:: role[from] == candidate && MAY_VOTE && ALLOWS(from) ->
			adopt(term[from]);
			if
			:: !voted[self] && log[from] >= log[self] -> voted[self] = true; tell(from); support[from] = support[from] | ME
			:: else
			fi
		:: role[from] == inRecoveryElection && term[from] > term[self] && (log[from] >= log[self] || bare & ME && BROKEN == 24) && (log[from] >= maps[self] || BROKEN == 14) ->
			adopt(term[from]); pledge(from)
		:: role[from] == leader && invited[from] & ME && floor[self] == term[from] ->
			seated[self] = true; invited[from] = invited[from] & ~ME
		:: role[from] == leader && !(invited[from] & ME && floor[self] == term[from]) && bare & ME && !BACKED(from) -> adopt(term[from])
		:: role[from] == leader && !(invited[from] & ME && floor[self] == term[from]) && (!(bare & ME) || BACKED(from)) ->
			adopt(term[from]); stepDown();
			log[self] = log[from]; kept[self] = false;
			voids = voids | (log[self] & naming -> ME : 0);
			view[self] = (MAY_LEAD && STEPS(log[self]) > view[self] + 1 -> 1 : view[self]);
			for (i : 0 .. N - 1) { quoted[i] = quoted[i] & ~ME }
			support[from] = support[from] | (seated[self] -> ME : 0)
		:: else
		fi
	}
}

/* Its log must be committed, or be that of a leader whom most full voters have acknowledged. */
inline becomeWitness() {
	bound = (log[self] & ~committed) <= 1 || BROKEN == 23;
	for (i : 0 .. N - 1) { bound = bound || role[i] == leader && log[i] == log[self] && BACKED(i) }
	bare = bare | (bound -> ME : 0)
}

inline checkWitness() {
	bound = ROLLED | WIPED | PARKED;
	for (i : 0 .. N - 1) { bound = bound | (log[i] >= log[self] -> 1 << i : 0) }
	assert(MOST_FULL(bound, (STEPS(changed) < 2 -> FIRST : SECOND)))
}

#define ALL_ANSWER(voters) (((support[self] & (voters)) == (voters) || BROKEN == 2) && 2 * COUNT(withState[self] & (voters)) >= COUNT(voters))
#define PROOF_MEETS_EVERY_MAJORITY(voters) (MOST(support[self] & ~late[self], voters) && \
	2 * COUNT(withProof[self] & ~late[self] & (voters)) + (BROKEN == 8) >= COUNT(voters))
#define ALL_BUT_ONE(voters) (BROKEN == 7 && COUNT(withState[self] & (voters)) >= COUNT(voters) - 1)
#define FIVE_OF_SIX(voters) (COUNT(voters) == 6 && COUNT(withState[self] & ~late[self] & (voters)) >= 5 - (BROKEN == 19))
#define ENOUGH_OF(voters) (ALL_ANSWER(voters) || FIVE_OF_SIX(voters) || PROOF_MEETS_EVERY_MAJORITY(voters) || ALL_BUT_ONE(voters))
#define ENOUGH (ENOUGH_OF(OLD) && ENOUGH_OF(NEW))
#define PRESENT (FIRST & ~ABSENT)
#define RECOVERS(proven) (ABSENT == 0 || MOST(PRESENT, FIRST) && 2 * COUNT(proven) >= N)
#define STILL_PROVEN (PRESENT & ~((voids | names) & PRESENT -> PARKED : 0))
#define MAY_STAND (STANDS & ME && ((OLD | NEW) & ME) && term[self] < TERMS && (!(bare & ME) || BROKEN == 21))

proctype site(byte self) {
end:	do
	:: d_step { MAY_STAND && MAY_VOTE -> stand(candidate); voted[self] = true; support[self] = ME }
	:: d_step { role[self] == candidate && MAJORITY(support[self]) -> lead() }
	:: d_step { MAY_STAND && log[self] > 0 && !(PARKED & ME && machine == moved) -> stand(inRecoveryElection); pledge(self) }
	:: d_step { role[self] == inRecoveryElection && ENOUGH -> lead(); invited[self] = invited[self] & ~ME }
	:: d_step { role[self] == leader && MAJORITY(support[self]) ->
		assert(WITNESS == 0 || COUNT(support[self] & ~WITNESS) >= 3);
		committed = committed | log[self] >> ENTRY(term[self]) << ENTRY(term[self]);
		changed = changed | log[self] & (CHANGES(1) | CHANGES(2)); swapped = swapped | log[self] & swaps; check() }
#if RESEATED
	:: d_step { role[self] == leader && !(RESEATED & ME) && !(log[self] & 2 << ENTRY(term[self])) && (MOST(PRESENT & ~RESEATED, FIRST) || BROKEN == 17) ->
		log[self] = log[self] | 2 << ENTRY(term[self]); swaps = swaps | 2 << ENTRY(term[self]); support[self] = ME;
		voids = voids | (machine == moved -> ME : 0); naming = naming | (machine == moved && BROKEN != 13 -> 2 << ENTRY(term[self]) : 0) }
	:: d_step { RESEATED & ME && log[self] & (BROKEN == 10 -> swaps : swapped) -> seated[self] = true }
#endif
#if SLOTS == 3
	:: d_step { role[self] == leader && committed >> ENTRY(term[self]) & 1 && view[self] == STEPS(log[self]) && view[self] < 2 ->
		log[self] = log[self] | 2 << ENTRY(term[self]) + view[self]; support[self] = ME }
	:: d_step { MAY_LEAD && view[self] < STEPS(log[self] & changed) -> view[self]++ }
#endif
#if PARKED
	:: d_step { PARKED & ME && machine == unmoved && seated[self] ->
		parkedTerm = term[self]; parkedFloor = floor[self]; parkedLog = log[self]; parkedVoted = voted[self]; parkedKept = kept[self];
		reboot(); machine = moved }
	:: d_step { MAY_STAND && log[self] > 0 && machine == moved && (RECOVERS(PRESENT & ~PARKED) || BROKEN == 18) -> stand(inRecoveryElection); names = names | ME; pledge(self) }
	:: d_step { PARKED & ME && machine == moved ->
		reboot(); machine = returned; seated[self] = true; voids = voids & ~ME;
		term[self] = parkedTerm; floor[self] = parkedFloor; log[self] = parkedLog; voted[self] = parkedVoted; kept[self] = parkedKept;
		parkedTerm = 0; parkedFloor = 0; parkedLog = 0; parkedVoted = false; parkedKept = false }
#endif
#if ABSENT
	:: d_step { BROKEN == 16 && machine == moved && !(PARKED & ME) -> voids = voids | ME }
	:: d_step { machine == returned -> assert(MOST(STILL_PROVEN, FIRST) || RECOVERS(STILL_PROVEN)) }
#endif
#if WITNESS
	:: d_step { WITNESS & ME && !(bare & ME) && role[self] == follower && log[self] > 0 -> becomeWitness() }
	:: d_step { bare & ME && BROKEN != 25 -> checkWitness() }
#endif
#if MAPS
	:: d_step { mapless & WIPED & ME -> mapless = mapless & ~ME; maps[self] = changed }
#endif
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
	:: d_step { (N < 5 || WITNESS & ME) && ROLLED == ME -> imageBare = bare >> self & 1; imageTerm = term[self]; imageLog = log[self]; imageFloor = floor[self]; imageView = view[self] }
	:: d_step { ROLLED & ME && (!LATE || STEPS(changed) == 2) && ALONE ->
		forget(); term[self] = imageTerm; log[self] = imageLog; floor[self] = imageFloor; view[self] = imageView; bare = bare | imageBare << self }
	:: d_step { WIPED & ME && (!MAPS || STEPS(changed) == 2) && ALONE -> forget(); term[self] = 0; log[self] = 0; floor[self] = 0; view[self] = 0 }
	od
}

init {
	atomic {
		role[1] = leader; support[1] = 2; log[1] = 3; leaderLog[1] = 3;
		byte next;
		for (next : 0 .. N - 1) {
			if
			:: ABSENT >> next & 1
			:: else -> run site(next)
			fi
		}
	}
}

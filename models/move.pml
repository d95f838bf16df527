/*
 * Moving a home: internal/core/lease/move.go and internal/control/steward/drive.go.
 *
 * N cells, one home of two pages, and EPOCHS attempts to move it. Each cell is one atomic state
 * machine. Any number of drivers are at work, and their commands may be repeated or arrive however
 * late: once a driver has had reason to send a step, it may apply at any time, for ever.
 *
 * Promises: at most one cell serves the home; that cell has every write and a counter at least as
 * high as every fence; and the data is never lost.
 *
 * BROKEN 1: the old cell thaws after a timeout, without a refusal.
 * BROKEN 2: the new cell answers a refusal and keeps no record of it.
 * BROKEN 3: the fence counter does not move with the home.
 * BROKEN 4: the old cell drops the home once the last page is sent, not once it is served.
 */
mtype = { unknown, serving, frozen, moved, installing, refused };

mtype phase[N] = unknown;
byte epoch[N], installed[N], counter[N];
byte first[N], second[N]; /* Each page holds the number of the last write, or zero. */

byte latest = 1; /* Each write is under a new grant, so this is also the highest fence. */
bool written;    /* One write between freezes is enough to tell any two copies apart. */

/* What the drivers know of each attempt. */
byte source[EPOCHS + 1], target[EPOCHS + 1], exported[EPOCHS + 1];
bool begun[EPOCHS + 1], mayFinish[EPOCHS + 1], mayThaw[EPOCHS + 1];

#define OLD source[self]
#define NEW target[self]
#define FROZEN (phase[OLD] == frozen && epoch[OLD] == self)
#define UNHEARD_OF (phase[NEW] == unknown || self > epoch[NEW])
#define INSTALLING (phase[NEW] == installing && epoch[NEW] == self)

hidden byte c, servers, copies;

inline check() {
	servers = 0; copies = 0;
	for (c : 0 .. N - 1) {
		if
		:: phase[c] == serving -> servers++; copies++; assert(first[c] == latest && second[c] == latest && counter[c] >= latest)
		:: phase[c] == frozen && first[c] == latest && second[c] == latest -> copies++
		:: else
		fi
	}
	assert(servers <= 1 && copies >= 1)
}

inline purge(cell) { first[cell] = 0; second[cell] = 0; installed[cell] = 0 }

inline begin() { purge(NEW); phase[NEW] = installing; epoch[NEW] = self }

inline freeze(from, to) {
	d_step {
		from < N && to < N && phase[from] == serving && epoch[from] + 1 == self ->
		assert(!begun[self]);
		begun[self] = true; OLD = from; NEW = to; exported[self] = first[from]; written = false;
		phase[from] = frozen; epoch[from] = self
	}
}

inline install(page) {
	d_step {
		begun[self] ->
		if
		:: page == 0 && UNHEARD_OF && phase[NEW] != serving -> begin()
		:: else
		fi;
		if
		:: INSTALLING && installed[NEW] == page ->
			counter[NEW] = (exported[self] > counter[NEW] && BROKEN != 3 -> exported[self] : counter[NEW]);
			if
			:: page == 0 -> first[NEW] = exported[self]; installed[NEW] = 1
			:: else -> second[NEW] = exported[self]; installed[NEW] = 0; phase[NEW] = serving
			fi
		:: else
		fi;
		mayFinish[self] = mayFinish[self] || phase[NEW] == serving && epoch[NEW] == self || BROKEN == 4 && page == 1;
		check()
	}
}

proctype attempt(byte self) {
end:	do
	:: freeze(0, 1) :: freeze(0, 2) :: freeze(1, 0) :: freeze(1, 2) :: freeze(2, 0) :: freeze(2, 1)
	:: install(0)
	:: install(1)
	:: d_step { /* REFUSE */
		begun[self] ->
		if
		:: UNHEARD_OF || INSTALLING ->
			if
			:: phase[NEW] != serving && BROKEN != 2 -> begin(); phase[NEW] = refused
			:: else
			fi;
			mayThaw[self] = true
		:: epoch[NEW] == self && phase[NEW] == refused -> mayThaw[self] = true
		:: else -> mayFinish[self] = true
		fi;
		check()
	}
	:: d_step { mayFinish[self] && FROZEN -> purge(OLD); phase[OLD] = moved; check() }
	:: d_step { (mayThaw[self] || BROKEN == 1 && begun[self]) && FROZEN -> phase[OLD] = serving; check() }
	od
}

proctype cell(byte self) {
end:	do
	:: d_step {
		phase[self] == serving && !written ->
		written = true; latest++; counter[self]++; first[self] = latest; second[self] = latest;
		check()
	}
	od
}

init {
	atomic {
		byte next;
		phase[0] = serving; first[0] = 1; second[0] = 1; counter[0] = 1;
		for (next : 1 .. EPOCHS) { run attempt(next) }
		for (next : 0 .. N - 1) { run cell(next) }
	}
}

/*
 * Founding a cluster: internal/control/steward/genesis.go and charter.go.
 *
 * Four sites. The first three found the root, and the last two a cell. WIPES times, any site loses its disk,
 * and it may then be formatted again from a pristine folder. Answers and maps arrive however late.
 * An incarnation is a digest of the root's founding disks, so here it is their list. Each incarnation's
 * root is one atomic state machine, which recovery.pml justifies once all its founders have it.
 *
 * Promises:
 *  - within an incarnation a site founds a group on one disk only, so no new disk passes for one that remembers;
 *  - a second incarnation serves only if every founder of the root has lost its disk since the first did;
 *  - nodes of different incarnations exchange nothing;
 *  - a group is first led only when each founder has its state, or has lost the disk that was named.
 *
 * BROKEN 1: a site founds the cell by a charter that names its site, whichever disk it has.
 * BROKEN 2: the root writes a charter anew when the founders offer other disks.
 * BROKEN 3: a disk that has learned an incarnation founds the root under it.
 * BROKEN 4: a connection from before either end knew its incarnation stays open.
 * BROKEN 5: a named disk answers an election before it has founded.
 * BROKEN 6: the first election does without one founder.
 * BROKEN 7: a disk gives up founding the root once the disks that it has heard of are not the incarnation's.
 */
#define N 4
#define ROOT_FOUNDERS 3
#define CELL 2 /* The first of the cell's two founders. */
#define DIGEST(a, b, c) ((a) + 4 * (b) + 16 * (c))
#define NAMED(incarnation, site) (((incarnation) >> (2 * (site))) & 3)

byte life[N] = 1;      /* Counts the site's disks. A formatted disk's ID is that number. */
bool formatted[N] = true;
byte incarnation[N];
bool hasRoot[N], hasCell[N];
byte heard[N * N];     /* The disk that each site last heard each other site offer. */
bool unjudged;         /* Sites 0 and 3 have a connection on which both greeted with no incarnation. */
byte wipes;

/* The incarnations whose root has been led, and each one's charter of the cell. */
byte led[2], charter[4], foundedCellOn[4];
byte livesAtFirst[ROOT_FOUNDERS];

#define HEARD(by, other) heard[(by) * N + (other)]
#define TALK(a, b) (incarnation[a] == incarnation[b] || incarnation[a] == 0 || incarnation[b] == 0)
#define OFFER(site) (formatted[site] -> life[site] : 0)
#define SLOT(site) (incarnation[site] == led[0] -> 0 : 1)
#define RUNS(site) (incarnation[site] != 0 && (incarnation[site] == led[0] || incarnation[site] == led[1]))
#define OWN_DIGEST(site) DIGEST(HEARD(site, 0), HEARD(site, 1), HEARD(site, 2))
#define HEARD_ALL(site) (HEARD(site, 0) && HEARD(site, 1) && HEARD(site, 2))
/* A disk that may yet found the root starts no empty replica of it. */
#define AWAITS(site) (BROKEN != 5 && formatted[site] && !hasRoot[site] && !RUNS(site) && !(BROKEN == 7 && HEARD_ALL(site) && OWN_DIGEST(site) != incarnation[site]))
#define ANSWERS(site, leader) (incarnation[site] == incarnation[leader] && !AWAITS(site))
#define WHOLE(site, leader) (hasRoot[site] || life[site] != NAMED(incarnation[leader], site))

hidden byte i;

inline learn(site, value) {
	if
	:: incarnation[site] == 0 && value != 0 ->
		incarnation[site] = value;
		unjudged = unjudged && (BROKEN == 4 || site != 0 && site != 3)
	:: else
	fi
}

inline greet(a, b) {
	learn(a, incarnation[b]);
	learn(b, incarnation[a])
}

inline ask(other) {
	d_step { _pid < ROOT_FOUNDERS && formatted[_pid] && !hasRoot[_pid] && TALK(_pid, other) ->
		greet(_pid, other);
		HEARD(_pid, other) = OFFER(other)
	}
}

active [N] proctype site() {
end:
	do
	:: ask(0)
	:: ask(1)
	:: ask(2)
	:: d_step { TALK(_pid, (_pid + 1) % N) ->
		greet(_pid, (_pid + 1) % N);
		unjudged = unjudged || _pid == 3 && incarnation[3] == 0
	}
	:: d_step { _pid == 3 && unjudged -> assert(TALK(0, 3)) }
	:: d_step { _pid < ROOT_FOUNDERS && formatted[_pid] && !hasRoot[_pid] && HEARD_ALL(_pid) ->
		learn(_pid, OWN_DIGEST(_pid));
		hasRoot[_pid] = BROKEN == 3 || incarnation[_pid] == OWN_DIGEST(_pid);
		assert(!hasRoot[_pid] || NAMED(incarnation[_pid], _pid) == life[_pid])
	}
	/* The first recovery election: all answer, and most have state. */
	:: d_step { _pid < ROOT_FOUNDERS && hasRoot[_pid] && !RUNS(_pid) && led[1] == 0 &&
		ANSWERS(0, _pid) + ANSWERS(1, _pid) + ANSWERS(2, _pid) >= (BROKEN == 6 -> 2 : 3) &&
		(ANSWERS(0, _pid) && hasRoot[0]) + (ANSWERS(1, _pid) && hasRoot[1]) + (ANSWERS(2, _pid) && hasRoot[2]) >= 2 ->
		for (i : 0 .. ROOT_FOUNDERS - 1) {
			assert(WHOLE(i, _pid));
			assert(led[0] == 0 || life[i] > livesAtFirst[i]);
			livesAtFirst[i] = life[i]
		}
		led[led[0] != 0] = incarnation[_pid]
	}
	/* The root's leader hears the cell's founders one by one, in its column of heard. */
	:: d_step { _pid >= CELL && RUNS(_pid) && formatted[_pid] -> HEARD(3, 2 * SLOT(_pid) + _pid - CELL) = life[_pid] }
	:: d_step { _pid < 2 && HEARD(3, 2 * _pid) && HEARD(3, 2 * _pid + 1) && (BROKEN == 2 || charter[2 * _pid] == 0) ->
		charter[2 * _pid] = HEARD(3, 2 * _pid);
		charter[2 * _pid + 1] = HEARD(3, 2 * _pid + 1)
	}
	:: d_step { _pid >= CELL && RUNS(_pid) && formatted[_pid] && !hasCell[_pid] &&
		(BROKEN == 1 -> charter[2 * SLOT(_pid)] != 0 : charter[2 * SLOT(_pid) + _pid - CELL] == life[_pid]) ->
		hasCell[_pid] = true;
		assert(foundedCellOn[2 * SLOT(_pid) + _pid - CELL] == 0);
		foundedCellOn[2 * SLOT(_pid) + _pid - CELL] = life[_pid]
	}
	:: atomic { wipes < WIPES && life[_pid] < 3 ->
		d_step {
			wipes++;
			life[_pid]++;
			incarnation[_pid] = 0;
			hasRoot[_pid] = false;
			hasCell[_pid] = false;
			unjudged = unjudged && _pid != 0 && _pid != 3;
			for (i : 0 .. ROOT_FOUNDERS - 1) {
				HEARD(_pid, i) = (_pid == 3 -> HEARD(_pid, i) : 0)
			}
		}
		if
		:: formatted[_pid] = true
		:: formatted[_pid] = false
		fi
	}
	od
}

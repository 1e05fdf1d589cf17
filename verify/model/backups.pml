/*
 * Which log a break takes, while the list of backups changes. README.md says what is left out.
 *
 * Each record is one bit, and a log is the set of its records. Bits are given out in order, so the log with
 * the higher value ranks higher, by run and then by position. Defining NO_<rule> removes a rule.
 */

#ifndef NODES
#define NODES 2 /* that may be backups; the first two are at first */
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef STARTS
#define STARTS 1
#endif
#ifndef CHANGES
#define CHANGES 0 /* of the list, by the edge */
#endif
#ifndef FAULTS
#define FAULTS 0 /* backups' disks that are lost or put back */
#endif
#ifndef CLONES
#define CLONES 0 /* whether a replaced run goes on shipping, and a start may have an old disk */
#endif
#ifndef OPERATOR
#define OPERATOR 0 /* whether a dark backup may be given up */
#endif

/* A list says one of these of each node, or else the position at which shipping to it stopped. */
#define OPEN 255
#define UNLISTED 254
#define GIVEN_UP 0

#define SILENT 255

typedef List {
	byte says[NODES];
	byte lostAbove[NODES], lostBelow[NODES]; /* a copy between these has records that a break has called lost */
	byte number, change /* the run that made it, and how many changes that run had made */
}

typedef Backup {
	byte whole, seal; /* as it would answer, */
	byte savedWhole, savedSeal; /* and as a power loss would leave it */
	byte next, nextNumber; /* the log that is on its way or partly here, and the run that sent it */
	byte got, kept /* Only the property reads these: what the newest run has given it whole, and how much of that it has synced. */
}

Backup backups[NODES];
List atHome, late; /* The second is a request that lingers. */
byte number = 1; /* home's, and the newest run's */

/* The newest run. */
byte log = 1;
List wanted;
bool ships[NODES];
bool searching;
bool gaveUp[NODES]; /* in this search */
byte told[NODES]; /* what each backup has answered to the seal */

/* The run that it replaced. */
byte oldLog, oldNumber;
bool oldShips[NODES];

/* The world. */
byte history = 1; /* the records that no break has done without */
byte nextRecord = 2, writes, changes, faults;
bool waived[NODES]; /* an operator has given it up, and it has been sent nothing since */
bool excused; /* a backup has lost its disk or been given up, so one that left the list may have had the last copy */
bool over;

bool unrestored;
mtype = { SKIPPED, WAITED, REPLACED, LOST_TWICE, GAVE_UP, PASSED_OVER }; /* to be reached */
hidden byte b, c, best, sound, from, owed, ready;

#define backup backups[b]
#define each(n) for (n : 0 .. NODES - 1)
#define stopped(n) (wanted.says[n] < UNLISTED)
#define mayStart (number <= STARTS)
#define mayChange (!searching && changes < CHANGES)
#define bit(x, n) (((x) >> n) & 1)
#define lengthOf(x) (bit(x, 0) + bit(x, 1) + bit(x, 2) + bit(x, 3) + bit(x, 4) + bit(x, 5) + bit(x, 6))
#define lastOf(x) (x >= 64 -> 64 : (x >= 32 -> 32 : (x >= 16 -> 16 : (x >= 8 -> 8 : (x >= 4 -> 4 : (x >= 2 -> 2 : x))))))

#ifdef NO_RANK_BY_RUN
#define rank(x) lengthOf(x)
#else
#define rank(x) (x)
#endif

#include "reach.h"

inline copyList(to, source) {
	each(c) { to.says[c] = source.says[c]; to.lostAbove[c] = source.lostAbove[c]; to.lostBelow[c] = source.lostBelow[c] }
	to.number = source.number; to.change = source.change
}

inline append() {
	assert(nextRecord < 128); /* the bounds keep a log below the words of a list */
	log = log | nextRecord; nextRecord = nextRecord << 1
}

/* A backup. */

inline send(itsLog, itsNumber) {
	backup.next = itsLog; backup.nextNumber = itsNumber;
#ifdef NO_KEEP_UNTIL_WHOLE
	if
	:: itsNumber > 1 -> backup.whole = 0; backup.savedWhole = 0
	:: else
	fi
#endif
}

#ifdef NO_SEAL
#define takes true
#else
#define takes (backup.nextNumber >= backup.seal)
#endif

inline complete() {
	if
	:: takes ->
		backup.whole = backup.next; backup.seal = backup.nextNumber;
#ifdef NO_KEEP_UNTIL_SYNCED
		backup.savedWhole = 0;
#endif
		if
		:: backup.nextNumber == number -> backup.got = backup.next; waived[b] = false
		:: else
		fi
	:: else
	fi;
	backup.next = 0; backup.nextNumber = 0
}

inline save() {
	backup.savedWhole = backup.whole; backup.savedSeal = backup.seal; backup.kept = backup.got
}

inline losePower() {
	backup.whole = backup.savedWhole; backup.seal = backup.savedSeal; backup.got = backup.kept
}

inline goBack(to) {
	faults++; excused = true;
	backup.savedWhole = to; backup.savedSeal = (backup.savedWhole > 0 -> backup.savedSeal : 0); backup.kept = backup.kept & backup.savedWhole;
	losePower()
}

/* The list. */

inline ask(word) {
	changes++;
	wanted.says[b] = word; wanted.change++;
#ifdef NO_CLEAR_FIRST
	ships[b] = word == OPEN
#else
	ships[b] = false
#endif
}

#ifdef NO_STOP_AT_SENT
#define stopPosition backup.whole
#else
#define stopPosition log
#endif

#if defined(NO_LEAVE_WAIT)
#define relieves(n) true
#elif defined(NO_LEAVE_SYNCED)
#define relieves(n) (ships[n] && backups[n].whole >= wanted.says[b])
#elif defined(NO_LEAVE_OPEN)
#define relieves(n) (n != b && backups[n].savedWhole >= wanted.says[b])
#else
#define relieves(n) (ships[n] && backups[n].savedWhole >= wanted.says[b])
#endif

#if defined(NO_ORDER)
#define homeTakes(l) (l.number == number)
#elif defined(NO_NEWEST_ONLY)
#define homeTakes(l) (l.number > atHome.number || l.number == atHome.number && l.change > atHome.change)
#else
#define homeTakes(l) (l.number == number && (atHome.number < number || l.change > atHome.change))
#endif

#ifdef NO_NAMED_ACK
#define acknowledged true
#else
#define acknowledged (atHome.number == number && atHome.change == wanted.change)
#endif

/* A start. It may ship at once to the backups that were open in the list that came with its number. */

inline takeNumber() {
	if
	:: CLONES && !searching -> oldLog = log; oldNumber = number; each(c) { oldShips[c] = ships[c] }
	:: else
	fi;
	number++;
	copyList(wanted, atHome);
#ifdef NO_LIST_FROM_HOME /* It goes by the list in an old log. */
	each(c) { wanted.says[c] = (c < 2 -> OPEN : UNLISTED) }
#endif
	wanted.number = number; wanted.change = 0;
	each(c) { ships[c] = false; told[c] = SILENT; gaveUp[c] = false }
}

inline begin() {
	each(c) {
		if
		:: gaveUp[c] -> wanted.lostAbove[c] = log; wanted.lostBelow[c] = nextRecord; gaveUp[c] = false
		:: else
		fi
	}
	append();
	history = history & log | lastOf(log); searching = false;
	each(c) { ships[c] = wanted.says[c] == OPEN; told[c] = SILENT }
}

inline search(own) {
	takeNumber();
	log = own; searching = true;
#ifdef NO_VERDICT_FIRST
	append()
#endif
}

#ifdef NO_WHOLE_ONLY
#define offered(k) (k.next > k.whole -> lastOf(k.next) : k.whole)
#else
#define offered(k) k.whole
#endif

#if defined(NO_DARK_WAIT)
#define awaited(n) (stopped(n) && best < wanted.says[n])
#elif defined(NO_STOPPED_WAIT)
#define awaited(n) (wanted.says[n] == OPEN)
#elif defined(NO_GIVING_UP_ONCE)
#define awaited(n) (!excused && wanted.says[n] != UNLISTED && best < wanted.says[n])
#else
#define awaited(n) (wanted.says[n] != UNLISTED && best < wanted.says[n])
#endif

inline take() {
	owed = 0;
	each(c) {
		if
		:: waived[c] || excused && atHome.says[c] == UNLISTED
		:: else -> owed = owed | backups[c].got & history
		fi
	}
	unrestored = (best & owed) != owed;
	assert(!unrestored);
	reach(SKIPPED, told[0] == SILENT && stopped(0) && !waived[0] && backups[0].got > 1 && from < NODES);
	reach(WAITED, from == 0 && stopped(0) && told[1] < best);
	reach(REPLACED, from == 2 && wanted.says[0] == UNLISTED && log == 0);
	reach(LOST_TWICE, number == 3 && log == 0 && history > best && owed > 1 && backups[0].next > best && backups[1].next > best);
	reach(GAVE_UP, waived[0] && backups[0].whole > best);
	reach(PASSED_OVER, told[0] != SILENT && told[0] > best);
	log = best;
	over = !mayStart;
	if
	:: mayStart -> begin()
	:: else
	fi
}

#define outranks(n) (told[n] != SILENT && rank(told[n]) > rank(best))
#define hasLostTail(n) (wanted.lostAbove[n] < told[n] && told[n] < wanted.lostBelow[n])

inline choose() {
	best = log; from = NODES; ready = true;
	each(c) {
		if
		:: outranks(c) && !hasLostTail(c) -> best = told[c]; from = c
		:: else
		fi
	}
	sound = best;
	each(c) {
		if
		:: outranks(c) && wanted.lostAbove[c] > sound -> best = told[c]; from = c
		:: else
		fi
	}
	each(c) { ready = ready && (told[c] != SILENT || !awaited(c)) }
	if
	:: !ready
	:: ready && from < NODES && offered(backups[from]) != best -> /* The copy has changed since it was ranked. */
#ifdef NO_RANKING_AGAIN
		best = backups[from].whole; take()
#else
		told[from] = SILENT
#endif
	:: else -> take()
	fi
}

/* What can no longer have any effect is forgotten, so that equal futures are one state. */
inline tidy() {
	if
	:: homeTakes(late)
	:: else -> each(c) { late.says[c] = 0; late.lostAbove[c] = 0; late.lostBelow[c] = 0 }; late.number = 0; late.change = 0
	fi
}

#define STEP(guard, action) :: d_step { !over && (guard) -> action; tidy(); skip }
#define AT(n, guard, action) :: d_step { !over && n < NODES -> b = n; if :: guard -> action; tidy() :: else fi; skip }
#define NODE(n) \
	AT(n, ships[b] && backup.whole != log, send(log, number)) \
	AT(n, oldShips[b] && backup.whole != oldLog, send(oldLog, oldNumber)) \
	AT(n, backup.next != 0, complete()) \
	AT(n, true, save()) \
	AT(n, true, losePower()) \
	AT(n, faults < FAULTS, goBack(0)) \
	AT(n, faults < FAULTS, goBack(backup.savedWhole - lastOf(backup.savedWhole))) \
	AT(n, mayChange && wanted.says[b] == OPEN, ask(stopPosition)) \
	AT(n, mayChange && wanted.says[b] != OPEN, ask(OPEN)) \
	AT(n, mayChange && stopped(b) && (relieves(0) || relieves(1) || relieves(NODES - 1)), ask(UNLISTED)) \
	AT(n, !searching && acknowledged && wanted.says[b] == OPEN && atHome.says[b] == OPEN, ships[b] = true) \
	AT(n, searching && wanted.says[b] != UNLISTED && told[b] == SILENT, backup.seal = number; told[b] = offered(backup)) \
	AT(n, OPERATOR && searching && wanted.says[b] != UNLISTED && told[b] == SILENT, wanted.says[b] = GIVEN_UP; gaveUp[b] = mayStart; waived[b] = true; excused = true)

active proctype world() {
	d_step {
		each(b) {
			told[b] = SILENT;
			if
			:: b < 2 -> wanted.says[b] = OPEN; ships[b] = true; backup.whole = log; backup.got = log; backup.seal = number; save()
			:: else -> wanted.says[b] = UNLISTED
			fi
		}
		wanted.number = number;
		copyList(atHome, wanted)
	}
end:
	do
	NODE(0)
	NODE(1)
	NODE(2)
	STEP(!searching && writes < WRITES, writes++; append(); history = history | lastOf(log))

	STEP(!searching && homeTakes(wanted), copyList(atHome, wanted))
	STEP(!searching && wanted.change > 0, copyList(late, wanted))
	STEP(homeTakes(late), copyList(atHome, late))

	/* A start continues. Or it breaks: with an empty disk, with its own, or with an old one. */
	STEP(number < STARTS && !searching, takeNumber(); begin())
	STEP(mayStart, search(0))
	STEP(mayStart, search(log))
	STEP(mayStart && CLONES, search(log - lastOf(log)))
	STEP(mayStart && CLONES && oldLog != 0, best = oldLog; search(best))
	STEP(searching, choose())
#ifdef NO_LOGGED_LIST /* A restart in the same boot ships by the plan. */
	STEP(!searching, ships[0] = true; ships[1] = true)
#endif
	od
}

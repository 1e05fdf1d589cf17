/*
 * One edge holds a link from two stewards, and changes which of them deals to it. README.md says what is left out.
 *
 * The log says which is the dealer, and how much the edge keeps from the other. Defining NO_<rule> removes a rule.
 */

#ifndef FAULTS
#define FAULTS 2
#endif
#define MOST 2 /* No grant raises an account above this. */

typedef Log {
	byte used, kept;
	bit dealer;
	bit late /* Some reservation outlasts the first of two horizons. */
}

Log memory, disk, backup;
byte quota[2], carried[2];
bit horizon[2];
bool checkedIn[2], settled[2];

/* The ledgers. */
byte charge[2], fence[2];
bit deadline[2];
bool unknown[2]; /* A refounding's fence stands. */
bool blank[2]; /* The edge has yet to declare. */

byte faults;
bool uncovered, invented;
mtype = { MOVED, DECLARED }; /* to be reached */

byte s; /* It holds nothing between steps. */

#include "reach.h"

#define least(a, b) (a < b -> a : b)
#define other (1 - memory.dealer)
#define deals (s == memory.dealer)
#define total (quota[memory.dealer] + least(memory.kept, quota[other]))
#define sound (memory.kept <= quota[other])
#define synced (disk.used == memory.used && disk.kept == memory.kept && disk.dealer == memory.dealer)
#define lasting(k) ((deadline[k] >= disk.late -> charge[k] : 0) + fence[k])

#ifdef NO_PARTITION
#define part memory.used
#else
#define part (deals -> memory.used - least(memory.used, memory.kept) : least(memory.used, memory.kept))
#endif
#ifdef NO_LOG_FIRST
#define mayReturn true
#else
#define mayReturn synced
#endif
#ifdef NO_SOUND
#define mayAdmit true
#else
#define mayAdmit sound
#endif
#ifdef NO_COVERING
#define covering true
#else
#define covering (horizon[s] >= memory.late)
#endif
#ifdef NO_LEAST_HORIZON
#define reaches horizon[memory.dealer]
#else
#define reaches (horizon[memory.dealer] && (memory.kept == 0 || horizon[other]))
#endif
#ifdef NO_FIT
#define mayChange true
#else
#define mayChange (memory.used <= total && sound)
#endif
#ifdef NO_SETTLE_WHOLE
#define maySettle (deals -> memory.used <= total : sound)
#else
#define maySettle (memory.used <= total && sound)
#endif

inline copy(to, from) { to.used = from.used; to.kept = from.kept; to.dealer = from.dealer; to.late = from.late }

inline forget(k) { quota[k] = 0; carried[k] = 0; horizon[k] = 0; checkedIn[k] = false }

inline reboot() { faults++; copy(memory, disk); forget(0); forget(1) }

/* The copy has the same reservations, and may be wrong about all else. */
inline breakToBackup() {
	disk.kept = backup.kept; disk.dealer = backup.dealer; reboot();
	for (s : 0 .. 1) { fence[s] = fence[s] + charge[s]; charge[s] = 0; settled[s] = false }
}

/* A refounded steward's charge stands for what its lost ledger had. */
inline checkIn() {
	if
	:: blank[s] ->
		quota[s] = (settled[s] && part > carried[s] -> part : carried[s]);
		invented = quota[s] > charge[s];
		charge[s] = quota[s]; unknown[s] = !settled[s]; blank[s] = false; carried[s] = 0
	:: else -> quota[s] = charge[s]
	fi;
	deadline[s] = deadline[s] | memory.late; horizon[s] = deadline[s]; checkedIn[s] = true
}

inline check() {
	uncovered = !unknown[0] && !unknown[1] && disk.used > lasting(0) + lasting(1);
	reach(MOVED, faults == 0 && disk.used == MOST && charge[0] == 0);
	reach(DECLARED, faults == FAULTS && disk.used == MOST && blank[0] && blank[1] && disk.kept == 1 && carried[0] + carried[1] == 0);
	assert(!uncovered);
	assert(!invented);
	s = 0
}

#define STEP(guard, action) :: d_step { guard -> action; check() }

active proctype world() {
	d_step { settled[0] = true; settled[1] = true }
end:
	do
	:: atomic {
		select(s : 0 .. 1);
		if
		STEP(!checkedIn[s], checkIn())
		STEP(checkedIn[s], deadline[s] = 1; horizon[s] = 1)
		STEP(checkedIn[s] && !unknown[s] && charge[s] < MOST, charge[s]++; quota[s]++) /* A former dealer's grant may come late. */
		STEP(deals && checkedIn[s] && memory.used < total && memory.used < MOST && mayAdmit, memory.used++; copy(disk, memory))
		STEP(deals && memory.used > 0 && memory.used <= total && mayAdmit && reaches, memory.late = 1; copy(disk, memory))
		STEP(deals && memory.used > 0, memory.used--; memory.late = memory.late && memory.used > 0; copy(disk, memory))
		STEP(deals && quota[s] > 0 && memory.used < total && mayReturn, quota[s]--; charge[s]--)
		STEP(!deals && memory.kept > 0 && memory.used < quota[memory.dealer] + memory.kept, memory.kept--)
		STEP(!deals && memory.kept < quota[s] && covering, memory.kept = quota[s])
#ifdef NO_FIT_TO_RETURN
		STEP(!deals && memory.kept < quota[s] && mayReturn, quota[s]--; charge[s]--)
#else
		STEP(!deals && memory.kept < quota[s] && memory.used <= total && mayReturn, quota[s]--; charge[s]--)
#endif
		STEP(!deals && checkedIn[s] && covering && mayChange, memory.kept = quota[memory.dealer]; memory.dealer = s)
		STEP(checkedIn[s] && !unknown[s] && fence[s] == 0 && maySettle, settled[s] = true; copy(disk, memory))
		STEP(checkedIn[s] && fence[s] > 0, charge[s] = charge[s] + fence[s]; quota[s] = charge[s]; fence[s] = 0)
		STEP(deals, copy(disk, memory))
		STEP(deals, backup.kept = disk.kept; backup.dealer = disk.dealer)
		STEP(deals && faults < FAULTS, reboot())
		STEP(deals && faults < FAULTS, breakToBackup())
		STEP(faults < FAULTS, faults++; carried[s] = quota[s]; quota[s] = 0; horizon[s] = 0; checkedIn[s] = false; blank[s] = true; unknown[s] = true; fence[s] = 0)
		:: else -> s = 0
		fi;
		skip
	}
	od
}

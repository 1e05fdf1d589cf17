/*
 * What an operator's word about a fence rests on. One edge runs on either of two machines, each with a boot mark, and one steward
 * keeps one link. README.md says what is left out.
 *
 * Each incarnation admits at most one reservation. So sets of reservations, and of fences, are bits by incarnation.
 * Defining NO_<rule> removes a rule.
 */

#ifndef BREAKS
#define BREAKS 2
#endif
#define MOST 2 /* No grant raises an account above this. */

typedef Log {
	byte listed; /* reservations */
	byte order /* the fences that an operator has named */
}

typedef Machine {
	bool running;
	byte incarnation, quota /* the boot mark, which a reboot erases */
}

#define BACKUP 2

Log logs[3]; /* the two machines' disks come first */
Machine machines[2];
byte newest = 1;

/* The ledger. */
byte holder = 1, quota = 1;
byte fences[BREAKS + 2];

/* The world. */
byte flowing;
byte had[BREAKS + 2]; /* what each incarnation has ever listed */
byte shown; /* the incarnation that took the last order */

bool overbooked;
mtype = { KEPT, CARRIED }; /* to be reached */

byte m, n; /* These hold nothing between steps. */
hidden byte i, need, held;

#include "reach.h"

#define machine machines[m]
#define disk logs[m]
#define bit(k) (1 << (k))
#define has(set, k) (((set) >> (k)) & 1)
#define count(set) (has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define slack(k) (machines[k].running && machines[k].quota > count(logs[k].listed) -> machines[k].quota - count(logs[k].listed) : 0)
#define current (machine.running && machine.incarnation == holder)
#define eachFence for (i : 1 .. BREAKS)

inline breakTo(itsListed, itsOrder) {
	newest++;
	disk.listed = itsListed; disk.order = itsOrder; had[newest] = disk.listed;
	machine.running = true; machine.incarnation = newest; machine.quota = 0
}

inline admit() {
	i = bit(machine.incarnation);
	disk.listed = disk.listed | i; flowing = flowing | i; had[machine.incarnation] = had[machine.incarnation] | i
}

/* The operator attests truthfully. */
inline attest() {
	for (i : 0 .. 1) {
		if
		:: machines[i].incarnation == n ->
			machines[i].running = false;
#ifndef NO_POWER_OFF
			machines[i].incarnation = 0; machines[i].quota = 0
#endif
		:: else
		fi
	}
#ifdef NO_KEPT_TRAFFIC
	flowing = flowing & (disk.listed | ~bit(n));
#else
	flowing = flowing & (disk.listed | ~had[n]);
#endif
	disk.order = disk.order | bit(n); shown = machine.incarnation
}

#ifdef NO_OWN_FENCE
#define named(k) true
#else
#define named(k) has(disk.order, k)
#endif
#ifdef NO_CHECK_IN_BEFORE_END
#define mayEnd machine.running
#else
#define mayEnd current
#endif

inline endFences() {
	eachFence {
		if
		:: named(i) && fences[i] > 0 ->
			reach(KEPT, has(flowing, i));
			reach(CARRIED, has(flowing, i) && shown != holder);
			quota = quota + fences[i]; fences[i] = 0
		:: else
		fi
	}
}

inline check() {
	need = count(flowing) + slack(0) + slack(1); held = quota;
	eachFence { held = held + fences[i] }
	overbooked = need > held;
	assert(!overbooked);
	m = 0; n = 0
}

#define STEP(guard, action) :: d_step { guard -> action; check() }

active proctype world() {
	d_step { machine.running = true; machine.incarnation = 1; machine.quota = 1 }
end:
	do
	:: atomic {
		select(m : 0 .. 1);
		select(n : 0 .. BREAKS + 1);
		if
		STEP(n == 0 && slack(m) > 0 && !has(had[machine.incarnation], machine.incarnation), admit())
		STEP(machine.running && has(disk.listed, n), disk.listed = disk.listed & ~bit(n); flowing = flowing & ~bit(n))
		STEP(n == 0 && machine.running, logs[BACKUP].listed = disk.listed; logs[BACKUP].order = disk.order)
		STEP(n == 0 && machine.incarnation != 0, machine.running = !machine.running) /* It crashes, or resumes in the same boot. */
		STEP(newest <= BREAKS && n <= BACKUP, breakTo(logs[n].listed, logs[n].order))
		STEP(newest <= BREAKS && n == 0, breakTo(0, 0))
		STEP(n == 0 && machine.running && machine.incarnation > holder, fences[holder] = quota; quota = 0; holder = machine.incarnation)
		STEP(n == 0 && current && quota < MOST, quota++)
		STEP(n == 0 && current, machine.quota = quota)
		STEP(n == 0 && current && slack(m) > 0, machine.quota--; quota--)
		STEP(current && fences[n] > 0, attest())
		STEP(n == 0 && mayEnd && disk.order != 0, endFences())
		:: else -> m = 0; n = 0
		fi;
		skip
	}
	od
}

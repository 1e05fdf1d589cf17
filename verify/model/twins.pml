/*
 * An edge with two places and three machines. The third takes the place of either of the others, which runs on.
 * Home and a leader know only places, so every message to a place may reach either of its machines.
 *
 * Each frame is one bit, and a log is the set of its frames, as in standby.pml. Defining NO_<rule> removes a rule.
 */

#ifndef WRITES
#define WRITES 5
#endif
#ifndef STARTS
#define STARTS 1 /* numbers that starts take */
#endif
#ifndef CRASHES
#define CRASHES 0 /* ends of a leader's process, which may lose a frame that a standby has */
#endif

mtype = { ABSENT, STANDING, NUMBERED, LEADING };

typedef Machine {
	mtype role;
	bit place;
	byte frames, last; /* The log, and the number of the last run in it. */
	byte number;
	byte heard; /* as home said with the number */

	/* A leader. */
	byte unsynced, has;
	byte heeded; /* It deals with this machine. */
	byte before; /* Its stream can serve only a log that has these frames. */
	byte from, named; /* Home is to be told of the first, once both logs have the second. */
	bool bound, with
}

Machine machines[3];
byte given = 1, holders = 3, heard = 1, checkedIn = 1; /* Home's register. */
byte nextFrame = 2, writes, starts, crashes;

/* Only the properties read these. */
byte confirmed = 1, inherited = 1;
bool lost, usurped, deposed;
mtype = { THIRD_LEADS, REFILLED_APART }; /* to be reached */

byte i, j; /* The machine that takes the step, and the one that it deals with. */

#define m machines[i]
#define other machines[j]
#define only(x) (1 << x.place)
#define bit(x, n) (((x) >> n) & 1)
#define lengthOf(x) (bit(x, 0) + bit(x, 1) + bit(x, 2) + bit(x, 3) + bit(x, 4) + bit(x, 5) + bit(x, 6))
#define upTo(x) (x >= 64 -> 127 : (x >= 32 -> 63 : (x >= 16 -> 31 : (x >= 8 -> 15 : (x >= 4 -> 7 : (x >= 2 -> 3 : x))))))
#define begins(whole, part) (part != 0 && ((whole) & upTo(part)) == part)
#define written (m.frames | m.unsynced)
#define synced (m.bound -> m.frames & m.has : m.frames)
#define leads (m.role == LEADING)
#define newest (m.number == given)
#define follows (m.heeded == j && other.role == STANDING && other.place != m.place && other.last <= m.number)
#define served (begins(written, other.frames) && (m.before & ~other.frames) == 0)
#define mayWrite (m.unsynced == 0 && writes < WRITES)

#include "reach.h"

inline write() { writes++; m.unsynced = nextFrame; nextFrame = nextFrame << 1 }
inline sync() { m.frames = written; m.unsynced = 0 }
inline mirror() { other.frames = written; other.last = m.number }

/* A leader that home may list with another machine refills only a log that has all which it has confirmed. */
#ifdef NO_RUN /* Positions are compared without their runs. */
#define remembers (lengthOf(other.frames) >= lengthOf(synced))
#else
#define remembers (other.last == m.number && lengthOf(other.frames) >= lengthOf(synced))
#endif

inline part() { m.with = false; m.named = 0 }

inline refill() {
	reach(REFILLED_APART, m.bound);
	write(); part(); mirror(); m.before = written
}

/* A pairing begins with a frame that only one machine is ever sent. Home knows that machine by it. */
inline pair() {
#ifdef NO_OWN_FRAME
	m.from = m.has; write();
#else
	write(); m.from = written;
#endif
	m.named = written; m.with = true; m.bound = true
}

inline heed() {
	m.heeded = j;
#ifndef NO_ONE_RECEIVER
	if :: (m.named & ~synced) != 0 -> part() :: else fi
#endif
}

inline confirm() {
	confirmed = confirmed | synced;
	usurped = m.number != checkedIn && (synced & ~inherited) != 0; assert(!usurped);
	reach(THIRD_LEADS, i == 2)
}

/* The next process begins with a frame of its own, so no pairing is at a position that the lost frame had. */
inline crash() {
	crashes++; m.unsynced = 0;
	if :: (m.from & ~m.frames) != 0 -> part() :: else fi;
	m.has = m.has & m.frames; m.before = (m.bound -> m.from & m.frames : 0);
#ifndef NO_FRAME_AT_RESUMING
	write(); sync()
#endif
}

inline standBy() {
	m.role = STANDING; m.number = 0; m.heard = 0; m.unsynced = 0; m.has = 0; m.heeded = 0; m.before = 0; m.from = 0; m.bound = false; part()
}

#define reaches(mark) (m.last == checkedIn && lengthOf(m.frames) >= lengthOf(mark))

/* Home lists a place, and so asks where the log ends before it lets that place depose the other. */
#ifdef NO_END
#define mayStart (m.frames != 0 && (holders & only(m)))
#else
#define mayStart (m.frames != 0 && (holders & only(m)) && (holders == only(m) || reaches(heard)))
#endif

inline takeNumber() {
	deposed = holders == 3 && (heard & ~m.frames) != 0; assert(!deposed);
	starts++; given++; m.number = given; m.role = NUMBERED; m.heard = heard
}

/* A start that could only break is left out: standby.pml has it. */
inline checkIn() {
	lost = (confirmed & ~m.frames) != 0; assert(!lost);
	m.role = LEADING; m.last = m.number; m.heard = 0;
	checkedIn = m.number; holders = only(m); inherited = m.frames;
	heard = m.frames
}

#define STEP(condition, action) :: d_step { condition -> action }

inline act(n, o) {
	atomic {
		i = n; j = o;
		if
		STEP(leads && mayWrite, write())
		STEP(m.unsynced != 0, sync())
		STEP(leads, confirm())
		STEP(leads && m.heeded != j, heed())
		STEP(leads && follows && served, mirror())
		STEP(leads && follows && served, m.has = other.frames; m.before = other.frames)
		STEP(leads && follows && mayWrite && (!m.bound || remembers), refill())
		STEP(leads && follows && mayWrite && !m.with && other.frames == m.frames && m.has == m.frames, pair())
		STEP(leads && newest && m.with && (m.named & ~synced) == 0, heard = heard | m.from; holders = 3)
		STEP(leads && newest && m.bound, part(); m.bound = false; m.from = 0; holders = only(m))
		STEP(leads && crashes < CRASHES && writes < WRITES, crash())
		STEP(m.role == STANDING && starts < STARTS && mayStart, takeNumber())
		STEP(m.role == NUMBERED && newest && reaches(m.heard), checkIn())
		STEP(m.number != 0 && !newest, standBy())
		STEP(m.role == ABSENT, m.role = STANDING; m.place = other.place)
		:: else
		fi;
		i = 0; j = 0
	}
}

init {
	d_step {
		for (i : 0 .. 1) { m.role = STANDING; m.place = i; m.frames = 1; m.last = 1 }
		machines[2].role = ABSENT;
		i = 0;
		m.role = LEADING; m.number = 1; m.bound = true; m.with = true; m.has = 1; m.heeded = 1; m.before = 1; m.from = 1
	}
	do
	:: act(0, 1)
	:: act(0, 2)
	:: act(1, 0)
	:: act(1, 2)
	:: act(2, 0)
	:: act(2, 1)
	od
}

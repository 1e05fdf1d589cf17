/*
 * An edge on two machines, and its home's list of the holders. README.md says what is left out.
 *
 * Each frame is one bit, and a log is the set of its frames. Bits are given out in order. No step rests on a clock:
 * either machine may take the other for dead at any time. Defining NO_<rule> removes a rule.
 */

#ifndef WRITES
#define WRITES 2
#endif
#ifndef STARTS
#define STARTS 1 /* numbers that starts take */
#endif
#ifndef CHANGES
#define CHANGES 2 /* of the pairing, by all runs together */
#endif
#ifndef CRASHES
#define CRASHES 0 /* ends of a process, in the same boot or on a trusted disk */
#endif
#ifndef LOSSES
#define LOSSES 0 /* disks that are lost, old or not trusted after a power loss */
#endif
#ifndef TWINS
#define TWINS 0 /* whether such a loss may be a replacement, whose old machine comes back */
#endif
#ifndef REFOUND
#define REFOUND 0 /* whether home may be refounded. The old one goes on for a machine with the old plan. */
#endif
#ifndef OPERATOR
#define OPERATOR 0 /* whether the other machine may be given up */
#endif
#ifndef ALONE
#define ALONE 0 /* whether a trusted disk may go on alone after a reboot */
#endif
#ifndef DROPS
#define DROPS 0 /* whether a standby's drive may drop a sync that no receipt follows */
#endif
#ifndef ERASES
#define ERASES 0 /* whether a refill takes two steps, of which the first erases the log */
#endif
#ifndef SOUNDS
#define SOUNDS 0 /* whether a leader sounds its home, and whether the first may stop receiving */
#endif

mtype = { STANDING, NUMBERED, JUDGED, LEADING };

typedef Log {
	byte frames, number;
	bool broken; /* It is not of the first incarnation. */
	bool plan;
	bool paired; /* It says that the other machine may be a holder. */
	bit on /* Its last run was on this machine. */
}

typedef Machine {
	Log log;
	byte unsure; /* These frames have had their first sync, and not their second. */
	bool fit, plan, filling;
	bool off; /* Its folder never starts again. */
	byte shift;
	mtype role;

	/* A start or a run. */
	byte id, number;
	bool holder, shared; /* as home said with the number */
	byte heard, heardNumber;

	/* A leader. */
	byte unsynced, has;
	bool waits, bound, with;
	bool notes; /* what it has written for Log.paired */
	byte change, from, provenBy;
	bool sounded; /* It has asked for the same pairing again since the standby's last word. */
	byte unmarked; /* The boot mark lacks so many changes. */
	byte saidShift, saidFrames /* The latter is zero for a log that is not fit. */
}

typedef Home {
	byte number, id, on; /* the newest, and its machine */
	byte holders, change;
	byte heard, heardNumber;
	byte checkedIn /* It is zero in a home that has forgotten the edge. */
}

typedef Mirror { Log log; byte to, shift, after; bool afresh }
typedef Pairing { bool plan; byte id, change, holders, from }

Machine machines[2];
Home homes[2];

/* One message of each kind lingers, and may arrive at any time and any number of times. */
Mirror mirror;
Pairing asked, late;
byte toldRun, toldChange;

Log twin;
byte twinOf;
bool refounded;
byte orderFor, orderBasis; /* An operator has given up the other machine of number orderFor - 1, when home's newest number was this. */
byte nextFrame = 2, writes, starts, changes, crashes, losses;

/* Only the properties read these. They are about the first incarnation, since a break fences all before it. */
byte confirmed = 1, latest = 1, inherited = 1, latestNumber = 1;
byte deafFrom; /* Nothing that is sent reaches the first leader any more. Its next change was then to be this one. */
bool revived; /* The machine that was given up has begun a run since. */

bool lost, usurped, needless, stranded, overruled, struck;
mtype = { TAKEN_OVER, TAKEN_BACK, RESUMED_APART, BOTH_BROKE, RENUMBERED, WENT_ALONE, TOOK_OVER_AND_WENT_ALONE, GAVE_UP, SOUNDED }; /* to be reached */
byte i; /* the machine that takes the step */

#define m machines[i]
#define other machines[1 - i]
#define home homes[m.plan]
#define only(n) (1 << (n))
#define BOTH 3
#define REFOUNDED 16 /* A refounded home's numbers are above this. */
#define bit(x, n) (((x) >> n) & 1)
#define lengthOf(x) (bit(x, 0) + bit(x, 1) + bit(x, 2) + bit(x, 3) + bit(x, 4) + bit(x, 5))
#define upTo(x) (x >= 32 -> 63 : (x >= 16 -> 31 : (x >= 8 -> 15 : (x >= 4 -> 7 : (x >= 2 -> 3 : x)))))
#define begins(whole, part) (part != 0 && ((whole) & upTo(part)) == part)
#define written (m.log.frames | m.unsynced)
#define synced (m.waits -> m.log.frames & m.has : m.log.frames)
#define deaf (deafFrom != 0 && m.id == 1)
#define idle(x) (x.role == STANDING)

#include "reach.h"

inline copyLog(to, source) {
	to.frames = source.frames; to.number = source.number; to.broken = source.broken; to.plan = source.plan;
	to.paired = source.paired; to.on = source.on
}

inline forget() {
	m.notes = m.log.paired; m.unsynced = 0; m.has = 0; m.saidShift = 0; m.saidFrames = 0; m.sounded = false
}

inline dropStart() {
	m.role = STANDING; m.id = 0; m.number = 0; m.holder = false; m.shared = false; m.heard = 0; m.heardNumber = 0
}

inline standBy() {
	forget(); dropStart();
	m.notes = false; m.filling = false; m.shift++; m.waits = false; m.bound = false; m.with = false; m.change = 0; m.from = 0; m.provenBy = 0; m.unmarked = 0
}

/* A leader. */

inline write() {
	writes++; m.unsynced = nextFrame; nextFrame = nextFrame << 1
}

inline send(replaces) {
	copyLog(mirror.log, m.log);
	mirror.log.frames = written; mirror.log.paired = m.notes; mirror.to = 1 - i; mirror.shift = m.saidShift; mirror.after = m.saidFrames; mirror.afresh = replaces
}

#ifdef NO_SECOND_SYNC
#define acknowledged other.log.frames
#else
#define acknowledged (other.log.frames & ~other.unsure)
#endif

inline hearStandby() {
	m.sounded = false; m.saidShift = other.shift; m.saidFrames = (other.fit -> acknowledged : 0);
	if
	:: begins(written, m.saidFrames) && other.log.number <= m.log.number -> m.has = m.has | m.saidFrames
#ifdef NO_SUM /* Logs are compared by their positions. */
	:: lengthOf(m.saidFrames) == lengthOf(written) && other.log.number == m.log.number -> m.has = written
#endif
	:: else
	fi
}

#ifdef NO_STRIKE_FIRST
#define mayRefill true
#else
#define mayRefill (!m.bound || m.saidFrames != 0 && lengthOf(m.saidFrames) >= lengthOf(m.log.frames))
#endif

inline confirm() {
	confirmed = confirmed | synced;
	usurped = m.id != latest && (synced & ~inherited) != 0; assert(!usurped);
	reach(TAKEN_OVER, i == 1 && synced != inherited);
	reach(TAKEN_BACK, i == 0 && m.id == 3 && other.log.number == 2 && synced != inherited);
	reach(RESUMED_APART, m.id == 1 && changes == 0 && mirror.afresh && synced == mirror.log.frames);
	reach(RENUMBERED, m.id == 1 && homes[1].checkedIn == 1)
}

inline want(paired) {
	changes++; m.change++; m.unmarked = 0; m.sounded = false; m.with = paired; m.from = (paired -> m.has : m.from);
#ifdef NO_WAIT_FIRST
	m.bound = !paired
#else
	m.bound = true
#endif
}

inline sound() {
	changes++; m.sounded = true;
#ifndef NO_NEW_CHANGE
	m.change++;
#endif
#ifdef NO_MARKED_SOUNDING
	m.unmarked++
#endif
}

#if defined(NO_WAIT_FIRST)
#define caughtUp (m.has == m.log.frames)
#elif defined(NO_CATCH_UP)
#define caughtUp (m.waits && m.has != 0)
#else
#define caughtUp (m.waits && m.has == m.log.frames && m.saidFrames == m.has)
#endif

#ifdef NO_CHANGE_IN_ANSWER
#define answered (toldRun == m.id)
#else
#define answered (toldRun == m.id && toldChange == m.change)
#endif

/* A leader that still receives may have been hung up on, and then drops its standby at once. */
#ifdef NO_SOUNDING
#define mayDrop true
#else
#define mayDrop (!deaf || m.sounded && answered)
#endif

#ifdef NO_PROOF
#define mayRenumber true
#else
#define mayRenumber (!m.bound || (m.provenBy & ~m.has) == 0)
#endif

#ifdef NO_PAIRED_FIRST
#define mayTell true
#else
#define mayTell (!ALONE || !m.with || m.notes && m.log.paired)
#endif
#ifdef NO_UNPAIRED_LAST
#define staysPaired m.with
#else
#define staysPaired m.bound
#endif

/* A run that home has not checked in, whether it has a number or not. */

#ifdef NO_OWN_RUN
#define ranHere true
#else
#define ranHere (m.log.on == i)
#endif

inline goAlone() {
	write(); m.log.frames = written; m.unsynced = 0;
	usurped = m.log.number < latestNumber; assert(!usurped);
	lost = (confirmed & ~m.log.frames) != 0; assert(!lost);
	confirmed = m.log.frames;
	reach(WENT_ALONE, i == 0 && idle(m));
	reach(TOOK_OVER_AND_WENT_ALONE, i == 1 && idle(m))
}

/* A standby. */

#ifdef NO_SEAL
#define follows (mirror.to == i)
#else
#define follows (mirror.to == i && (idle(m) || m.role == NUMBERED) && mirror.log.number >= m.log.number)
#endif
#ifdef NO_SHIFT
#define addressed true
#else
#define addressed (mirror.shift == m.shift)
#endif
#define fits (mirror.afresh -> mirror.after == (m.fit -> m.log.frames : 0) : m.fit && begins(mirror.log.frames, m.log.frames))

inline follow() {
	m.unsure = (DROPS && !mirror.afresh -> m.unsure | mirror.log.frames & ~m.log.frames : 0);
	copyLog(m.log, mirror.log); m.fit = true; m.filling = false;
	if :: m.role == NUMBERED -> dropStart() :: else fi
}

/* The log is replaced by the first frame of a restatement, whose position passes what home has heard. */
inline erase() {
	follow();
	m.filling = true; m.log.frames = m.log.frames & ~(upTo(m.log.frames) >> 1) | home.heard;
#ifndef NO_UNFIT_UNTIL_TRIM
	m.fit = false
#endif
}

#ifdef NO_PLAN_FIRST
#define hasPlan true
#else
#define hasPlan (m.plan >= m.log.plan)
#endif
#ifdef NO_HOLDERS
#define listed true
#else
#define listed (home.holders & only(i))
#endif
#define otherAgrees (idle(other) && (m.fit || !other.fit))
#define mayStart (home.holders == only(i) || listed && hasPlan && (m.fit && home.checkedIn != 0 || otherAgrees))

inline giveNumber() {
	home.number++; home.id = m.id; home.on = i; home.change = 0; m.number = home.number;
	revived = revived || orderFor == 2 - i
}

/* The machine has yet to hear of its number, and follows its leader until it does. */
inline takeNumber(insists) {
	starts++; m.id = 1 + starts; giveNumber();
	m.role = NUMBERED; m.holder = listed && home.checkedIn != 0; m.shared = !insists && (home.holders & only(1 - i));
	m.heard = home.heard; m.heardNumber = home.heardNumber
}

#ifdef NO_BASIS
#define orderHolds (orderFor == 1 + i)
#else
#define orderHolds (orderFor == 1 + i && home.number == orderBasis)
#endif

inline insist() {
	overruled = revived; assert(!overruled);
	reach(GAVE_UP, !listed);
	orderFor = 0; orderBasis = 0; takeNumber(true)
}

inline makeWay() {
#ifdef NO_STANDING_BY /* It is marked as a machine that a twin has superseded is. */
	m.off = true;
#endif
	standBy()
}

#ifdef NO_YIELD
#define mustYield false
#else
#define mustYield (m.shared && !(idle(other) && !other.fit))
#endif

inline judge() {
	if
	:: m.fit && m.holder && (m.heard & ~m.log.frames) == 0 && m.heardNumber <= m.log.number -> m.role = JUDGED
	:: else ->
		if
		:: mustYield -> m.fit = false; standBy()
		:: else ->
			needless = m.shared && other.fit && !refounded; assert(!needless);
			reach(BOTH_BROKE, m.shared);
			m.role = JUDGED; m.fit = true; m.log.broken = true; m.log.frames = m.log.frames | 1
		fi
	fi;
	if
	:: m.role == JUDGED ->
#ifdef NO_PAIRED_START
		m.log.paired = false;
#else
		m.log.paired = ALONE && m.shared;
#endif
		m.notes = m.log.paired; m.log.on = ALONE && i; m.unsure = 0;
		m.log.number = m.number; m.holder = false; m.shared = false; m.heard = 0; m.heardNumber = 0
	:: else
	fi
}

/* Home. */

inline checkIn() {
	m.role = LEADING; home.checkedIn = m.id; home.heard = synced; home.heardNumber = m.number;
#ifndef NO_BEGIN_ALONE
	home.holders = only(i);
#endif
	if
	:: m.log.broken
	:: else -> lost = (confirmed & ~m.log.frames) != 0; assert(!lost); latest = m.id; latestNumber = m.number; inherited = m.log.frames
	fi
}

#define asks homes[asked.plan]
#ifdef NO_ORDER
#define inOrder true
#else
#define inOrder (asked.change >= asks.change)
#endif
#ifdef NO_SWAP
#define fromNewest (asked.id != 0)
#else
#define fromNewest (asked.id != 0 && asked.id == asks.id)
#endif

inline tellHome() {
	asked.plan = m.plan; asked.id = m.id; asked.change = m.change; asked.holders = (m.with -> BOTH : only(i)); asked.from = m.from
}

inline forgetPairing() {
	asked.plan = false; asked.id = 0; asked.change = 0; asked.holders = 0; asked.from = 0
}

inline copyPairing(to, source) {
	to.plan = source.plan; to.id = source.id; to.change = source.change; to.holders = source.holders; to.from = source.from
}

inline keepPairing() {
	asks.holders = asked.holders; asks.change = asked.change;
	if
	:: deafFrom != 0 && asked.id == 1 -> struck = asked.holders != BOTH && asked.change >= deafFrom; assert(!struck)
	:: else -> toldRun = asked.id; toldChange = asked.change
	fi;
#ifndef NO_FROM
	asks.heard = asks.heard | asked.from
#endif
}

inline hearPairing() {
	if
	:: fromNewest && inOrder && (asks.checkedIn == asked.id || asked.holders != BOTH) -> keepPairing()
	:: else
	fi;
	forgetPairing()
}

inline loseDisk() {
	losses++; standBy();
	m.fit = false; m.log.frames = 0; m.log.number = 0; m.log.broken = false; m.log.plan = false;
	m.log.paired = false; m.log.on = 0; m.unsure = 0; m.off = false;
	stranded = other.off && other.fit && (home.holders & only(1 - i)); assert(!stranded)
}

#define STEP(condition, action) :: d_step { condition -> action }
#define leads (m.role == LEADING)

inline act(n) {
	atomic {
		i = n;
		if
		STEP(leads && m.unsynced == 0 && writes < WRITES, write())
		STEP(m.unsynced != 0, m.log.frames = written; m.unsynced = 0)
		STEP(leads && !m.log.broken, confirm())
		STEP(leads && !deaf && other.role != LEADING && other.role != JUDGED, hearStandby())
#ifdef NO_SEAL
		STEP(leads, hearStandby())
#endif
		STEP(leads && begins(written, m.saidFrames) && (m.has & ~m.saidFrames) == 0, send(false))
		STEP(leads && m.saidShift != 0 && mayRefill && m.unsynced == 0 && writes < WRITES, write(); send(true))

		STEP(leads && !m.bound, m.waits = !m.waits)
		STEP(leads && !m.with && caughtUp && changes < CHANGES, want(true))
		STEP(leads && m.with && mayDrop && changes < CHANGES, reach(SOUNDED, m.sounded && answered); want(false))
		STEP(SOUNDS && leads && m.with && !m.sounded && changes < CHANGES, sound())
		STEP(SOUNDS && leads && m.id == 1 && m.with && !m.sounded && !deaf, deafFrom = m.change + 1)
		STEP(ALONE && leads && m.notes != staysPaired, m.notes = staysPaired)
		STEP(leads && m.notes != m.log.paired, m.log.paired = m.notes)
		STEP(leads && m.change > 0 && mayTell, tellHome(); hearPairing())
		STEP(leads && m.change > 0 && mayTell, tellHome(); copyPairing(late, asked); forgetPairing())
		STEP(leads && answered, m.bound = m.with; m.waits = m.waits || m.with)
#ifdef NO_LEAVE /* A time-out is enough. */
		STEP(leads && !m.with, m.bound = false)
#endif

		STEP(ALONE && !leads && m.fit && !m.log.broken && ranHere && !m.log.paired && writes < WRITES, goAlone())

		STEP(!m.off && follows && addressed && (fits || m.filling && mirror.afresh && idle(m)), follow())
		STEP(ERASES && follows && addressed && fits && mirror.afresh, erase())
		STEP(m.unsure != 0, m.unsure = 0)
		STEP(m.unsure != 0 && crashes < CRASHES, crashes++; m.log.frames = m.log.frames & ~m.unsure; m.unsure = 0; standBy())
		STEP(!m.off && idle(m) && starts < STARTS && mayStart, takeNumber(false))
		STEP(OPERATOR && orderFor == 0 && !revived && idle(m) && starts < STARTS, orderFor = 1 + i; orderBasis = home.number)
		STEP(idle(m) && starts < STARTS && orderHolds, insist())
		STEP(m.role == NUMBERED, judge())
		STEP((m.role == JUDGED || leads) && home.id == m.id && home.checkedIn != m.id, checkIn())
		STEP(m.id != 0 && home.number > m.number && home.id != 0, makeWay())

		/* A running edge logs the plan that refounds its home, and takes a new number there. A start begins again. */
		STEP(refounded && !m.plan && leads && m.unsynced == 0 && writes < WRITES, m.plan = true; m.log.plan = true; write(); m.provenBy = written)
		STEP(refounded && !m.plan && !leads, m.plan = true; dropStart())
		STEP(leads && m.plan && home.number == REFOUNDED && mayRenumber, giveNumber(); m.log.number = m.number)

#ifdef NO_MARKED_STANCE
		STEP(leads && crashes < CRASHES, crashes++; forget(); m.waits = false; m.bound = false)
#elif defined(NO_MARKED_FROM)
		STEP(leads && crashes < CRASHES, crashes++; forget(); m.waits = m.bound)
#else
		STEP(leads && crashes < CRASHES, crashes++; forget(); m.waits = m.bound; m.has = m.from; m.change = m.change - m.unmarked; m.unmarked = 0)
#endif
		STEP(crashes < CRASHES, crashes++; standBy())
		STEP(losses < LOSSES, loseDisk())
		STEP(losses < LOSSES && TWINS && m.fit && homes[0].holders == BOTH, copyLog(twin, m.log); twinOf = i; loseDisk())
		STEP(twin.frames != 0 && twinOf == i, standBy(); copyLog(m.log, twin); m.fit = true; twin.frames = 0)
		:: else
		fi;
		i = 0
	}
}

init {
	d_step {
		for (i : 0 .. 1) { m.log.frames = 1; m.log.number = 1; m.log.paired = ALONE; m.fit = true; m.shift = 1; m.role = STANDING }
		i = 0;
		m.role = LEADING; m.id = 1; m.number = 1; m.waits = true; m.bound = true; m.with = true; m.notes = ALONE; m.has = 1;
		home.number = 1; home.id = 1; home.checkedIn = 1; home.holders = BOTH; home.heard = 1; home.heardNumber = 1
	}
	do
	:: act(0)
	:: act(1)
	STEP(late.id != 0, copyPairing(asked, late); hearPairing())
	STEP(REFOUND && !refounded, refounded = true; homes[1].number = REFOUNDED; homes[1].holders = BOTH)
	od
}

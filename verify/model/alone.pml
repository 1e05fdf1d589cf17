/*
 * An edge on a trusted disk goes on alone after a power loss, and an operator's words must stay safe. The edge runs on either
 * of two machines. One link is watched, whose steward is the edge's home or, with OTHER, a second one. README.md says what is left out.
 *
 * Every deadline is a number of ticks that are left, and counts down in true time, on a machine that is off too.
 * That is a gap which a stopwatch has measured. With an unmeasured one the edge spends nothing, which is always safe.
 * Defining NO_<rule> removes a rule.
 */

#ifndef STARTS
#define STARTS 2 /* so many run numbers are taken */
#endif
#ifndef REFOUNDINGS
#define REFOUNDINGS 1 /* with REFOUND */
#endif
#define TTL 2
#define LEASE 1
#define HORIZON (TTL + LEASE)
#define IDS 2
#define UNKNOWN 9 /* the amount of a refounding's fence */
#define FIRST 1
#define REFOUNDING 0 /* That fence has this name, and each other has its incarnation's. */
#define NAMES (STARTS + 2)

/* What a steward holds for an incarnation, or what the edge believes that it does. */
typedef Charge {
	byte quota, horizon;
	byte lease /* After a boot, the edge may spend for so long. */
}

typedef Log {
	byte incarnation, number; /* of its last start record */
	byte book; /* a set of ids */
	bool closed;
	bool settled; /* It has seen no fence since its last break. */
	Charge account
}

mtype = { OFF, WAITING, ALONE, WRITTEN, SERVING };

typedef Machine {
	mtype phase;
	bool limited; /* The watched steward has not checked it in since its boot. */
	bool checkedIn;
	byte unlogged /* returns that its log lacks */
}

typedef Reservation {
	byte left;
	byte flowsUnder /* the incarnation that last confirmed it, until an operator stops its traffic */
}

#define BACKUP 2

Log logs[3]; /* the two machines' disks come first */
bool closeSynced; /* The backup knows that its copy's close is on the edge's own disk. */
Machine machines[2];
Reservation reservations[IDS];

/* The register at home. */
byte newest = FIRST, heard = FIRST;
bool homeBlank;

/* The watched steward's ledger. */
Charge account, fences[NAMES];
byte holder = FIRST, holderNumber = FIRST;
byte ordered; /* the fences that an operator has named */
bool blank, forfeited;
byte refoundings;
byte charged; /* While the ledger is blank, this is what the lost one held for the edge. All the rest may be other edges'. */
bool trusted = true; /* The present plan says so. */

bool overbooked, revived;
mtype = { ADMITS, RENEWS, AFTER_CRASH, FENCE_ENDS, WAIVED, INHERITED, ATTESTED, DECLARED }; /* to be reached */

byte m, n; /* These hold nothing between steps. */
hidden byte i, need, held;

#include "reach.h"

#define machine machines[m]
#define disk logs[m]
#define bit(k) (1 << (k))
#define has(set, k) (((set) >> (k)) & 1)
#define count(set) (has(set, 0) + has(set, 1))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define less(a) ((a) > 0 -> (a) - 1 : 0)
#define eachName for (i : 0 .. NAMES - 1)
#define eachID for (i : 0 .. IDS - 1)
#define eachMachine for (i : 0 .. 1)

inline setCharge(c, itsQuota, itsHorizon, itsLease) {
	c.quota = itsQuota; c.horizon = itsHorizon; c.lease = itsLease
}

inline copyCharge(to, from) { setCharge(to, from.quota, from.horizon, from.lease) }

inline void(c) { setCharge(c, 0, 0, 0) }

inline copy(to, from) {
	to.incarnation = from.incarnation; to.number = from.number; to.book = from.book;
	to.closed = from.closed; to.settled = from.settled; copyCharge(to.account, from.account)
}

inline powerOff(k) {
	machines[k].phase = OFF; machines[k].limited = false; machines[k].checkedIn = false;
	logs[k].account.quota = logs[k].account.quota + machines[k].unlogged; machines[k].unlogged = 0
}

inline destroy(k) {
	powerOff(k);
	logs[k].incarnation = 0; logs[k].number = 0; logs[k].book = 0; logs[k].closed = false; logs[k].settled = false; void(logs[k].account)
}

/* Time. */

inline age(c) {
	c.lease = less(c.lease); c.horizon = less(c.horizon);
	c.quota = (c.horizon == 0 -> 0 : c.quota)
}

inline tick() {
	age(account);
	eachName { age(fences[i]); ordered = (fences[i].quota == 0 -> ordered & ~bit(i) : ordered) }
	for (i : 0 .. BACKUP) { age(logs[i].account) }
	eachID {
		reservations[i].left = less(reservations[i].left);
		if
		:: reservations[i].left == 0 ->
			reservations[i].flowsUnder = 0;
			logs[0].book = logs[0].book & ~bit(i); logs[1].book = logs[1].book & ~bit(i); logs[BACKUP].book = logs[BACKUP].book & ~bit(i)
		:: else
		fi
	}
}

/* Requests. */

#define answers (machine.phase == ALONE || machine.phase == WRITTEN || machine.phase == SERVING)
#ifdef NO_LIMIT
#define withinLimit true
#else
#define withinLimit (!machine.limited || disk.account.lease > 0)
#endif
#define fits(more) (answers && count(disk.book) + more <= disk.account.quota)
#define longest min(disk.account.horizon, TTL)
#ifdef NO_LIMIT_ON_RENEWAL
#define mayRenew true
#else
#define mayRenew withinLimit
#endif
#ifdef NO_UNCONFIRMED
#define mayConfirm true
#else
#define mayConfirm withinLimit
#endif

inline confirm() {
	reservations[n].flowsUnder = disk.incarnation; disk.book = disk.book | bit(n)
}

inline grant() {
	reservations[n].left = longest; confirm()
}

/* Starts and stops. */

inline boot() {
	machine.phase = (disk.incarnation != 0 && !disk.closed -> ALONE : WAITING); machine.limited = true
}

#define contradicted(log) (homeBlank || heard > log.number)

/* It takes a number, and its log is judged as at any other start. The log may be its own, the backup's or a copy of the other disk. */
inline judge(continues) {
	newest++;
	if
	:: continues
	:: else ->
		disk.incarnation = newest; disk.settled = false; disk.book = 0;
#ifndef NO_VOID_AT_BREAK
		void(disk.account)
#endif
	fi;
	disk.number = newest; disk.closed = false; machine.phase = WRITTEN
}

inline closeLog(log) {
	log.closed = true;
#ifndef NO_VOID_AT_CLOSE
	void(log.account)
#endif
}

inline stop() {
	closeLog(disk); copy(logs[BACKUP], disk); closeSynced = true; powerOff(m)
}

/* The disk has stalled, so the backup gets a close that the disk never will. */
inline stopFromMemory() {
	copy(logs[BACKUP], disk); closeLog(logs[BACKUP]); closeSynced = false; powerOff(m)
}

#if defined(NO_SYNCED_CLOSE)
#define closeCounts true
#elif defined(NO_CLOSE_WITHOUT_WAIT) /* It counts once the lease is over. */
#define closeCounts (closeSynced || account.lease == 0)
#else
#define closeCounts closeSynced
#endif

/* The watched steward. An exchange is one step here. escrow.pml has the messages that are late or lost. */

#ifdef NO_VERDICT_FIRST
#define speaks (machine.phase == SERVING || machine.phase == ALONE)
#else
#define speaks (machine.phase == SERVING)
#endif
#ifdef OTHER
#define welcome (speaks && disk.number >= holderNumber)
#else
#define welcome (speaks && (disk.number == newest || blank))
#endif
#define current (welcome && machine.checkedIn && !blank && !forfeited && disk.number == holderNumber)

inline reportHome() {
	heard = disk.number; homeBlank = false; machine.phase = SERVING;
#ifdef NO_LIMIT_FOR_EACH
	machine.limited = false
#endif
}

#ifdef NO_LIMIT_ON_DECLARATION
#define declared disk.account.quota
#else
#define declared (withinLimit -> disk.account.quota : 0)
#endif

inline checkIn() {
	if
	:: forfeited -> disk.book = 0; void(disk.account)
	:: else
	fi;
	if
	:: blank ->
		reach(DECLARED, machine.limited && disk.settled && declared > 0);
		revived = declared > charged;
		assert(!revived);
		account.quota = max(declared, count(disk.book)); account.lease = disk.account.lease; charged = 0;
		if
		:: disk.settled -> void(fences[REFOUNDING])
		:: else
		fi
	:: !blank && disk.incarnation != holder ->
		if
		:: account.quota > 0 -> copyCharge(fences[holder], account)
		:: else
		fi;
		void(account)
	:: else
	fi;
#ifndef OTHER
	heard = disk.number; homeBlank = false;
#endif
	blank = false; forfeited = false; holder = disk.incarnation; holderNumber = disk.number
}

inline renew() {
	checkIn();
	account.horizon = HORIZON; account.lease = max(account.lease, trusted * LEASE)
}

inline hear() {
	copyCharge(disk.account, account); machine.unlogged = 0;
	machine.checkedIn = true; machine.limited = false; disk.settled = true;
	eachName { disk.settled = disk.settled && fences[i].quota == 0 }
}

inline giveBack() {
	disk.account.quota--; account.quota--;
#ifdef NO_LOGGED_RETURN
	machine.unlogged++
#endif
}

/* Operators attest truthfully. */

#ifdef NO_GIVEN_LEASE /* It goes by the present plan. */
#define leaseOver(c) (c.lease == 0 || !trusted)
#else
#define leaseOver(c) (c.lease == 0)
#endif

#if defined(NO_ORDER_WAIT) || defined(NO_REFUSAL)
#define mayOrder true
#else
#define mayOrder leaseOver(fences[n])
#endif

#define ranUnder(k) (logs[k].incarnation == n || n == REFOUNDING && logs[k].incarnation != holder)
#define flowsInFence(id) (reservations[id].flowsUnder == n || n == REFOUNDING && reservations[id].flowsUnder != holder)

/* The word of today's manual: the machine has been powered off or rebooted since it ran. */
inline rebooted(k) {
	if
	:: !machines[k].limited -> powerOff(k)
	:: else
	fi
}

inline stopTraffic() {
	eachID { reservations[i].flowsUnder = (flowsInFence(i) -> 0 : reservations[i].flowsUnder) }
}

inline order(neverAgain) {
	if
	:: ranUnder(1 - m) && neverAgain -> reach(WAIVED, fences[n].lease > 0); destroy(1 - m)
	:: ranUnder(1 - m) && !neverAgain -> rebooted(1 - m)
	:: else
	fi;
#ifdef NO_TRAFFIC_WORD
	if
	:: !neverAgain -> stopTraffic()
	:: else
	fi;
#else
	stopTraffic();
#endif
	ordered = ordered | bit(n)
}

#ifdef NO_REFUSAL /* The order is taken at once, and waits at the steward. */
#define mayCarryOut (fences[n].lease == 0)
#else
#define mayCarryOut true
#endif

inline endFence() {
	reach(FENCE_ENDS, logs[1 - m].incarnation == n && n != REFOUNDING);
	account.quota = (n == REFOUNDING -> account.quota : account.quota + fences[n].quota);
	void(fences[n]); ordered = ordered & ~bit(n)
}

#ifdef NO_FORFEIT_WAIT
#define mayForfeit true
#else
#define mayForfeit (leaseOver(account) && leaseOver(fences[0]) && leaseOver(fences[1]) && leaseOver(fences[2]) && \
	leaseOver(fences[NAMES - 2]) && leaseOver(fences[NAMES - 1]))
#endif

inline forfeit(neverAgain) {
	eachMachine {
		if
		:: neverAgain -> destroy(i)
		:: else -> powerOff(i)
		fi
	}
	eachID { reservations[i].flowsUnder = 0 }
	eachName { void(fences[i]) }
	void(account); ordered = 0; forfeited = true
}

#ifdef NO_ATTEST_WAIT
#define mayAttest true
#else
#define mayAttest (logs[1 - m].account.lease == 0)
#endif

/* The other machine is off, and this one has a whole copy of its open log. That log says when its leases end. */
inline attest(neverAgain) {
	copy(disk, logs[1 - m]);
	if
	:: neverAgain -> destroy(1 - m)
	:: else
	fi;
	judge(!contradicted(disk));
	reach(ATTESTED, disk.incarnation == logs[1 - m].incarnation && !logs[1 - m].closed)
}

/* A refounding waits for no lease. Its fence has a whole one, since any may have been given just before. */
inline refound(isHome, isWatched) {
	refoundings++;
	eachMachine {
		if
		:: logs[i].number != newest && (machines[i].phase != ALONE) -> powerOff(i)
		:: else
		fi
	}
	if
	:: isHome -> homeBlank = true; heard = 0
	:: else
	fi;
	if
	:: isWatched ->
		charged = (blank -> charged : account.quota);
		eachName { charged = charged + !blank * fences[i].quota; void(fences[i]) }
		forfeited = forfeited && n == 0; /* The cluster may have failed to record that order. */
		void(account); ordered = 0; blank = true; holder = 0; holderNumber = 0;
#ifdef NO_LEASE_AFTER_REFOUNDING
		setCharge(fences[REFOUNDING], UNKNOWN, HORIZON, 0)
#else
		setCharge(fences[REFOUNDING], UNKNOWN, HORIZON, LEASE)
#endif
	:: else
	fi
}

inline check() {
	need = 0; held = account.quota;
	eachID { need = need + (reservations[i].flowsUnder != 0) }
	eachName { held = held + fences[i].quota }
	overbooked = need > held;
	assert(!overbooked);
	m = 0; n = 0
}

#ifdef REFOUND
#define mayRefound (refoundings < REFOUNDINGS)
#else
#define mayRefound false
#endif
#ifdef MOVES
#define mayStop (answers && mayStart)
#else
#define mayStop false
#endif
#ifdef ATTEST
#define movedHere (starting && machine.phase == WAITING && machines[1 - m].phase == OFF && logs[1 - m].incarnation != 0)
#else
#define movedHere false
#endif
#ifdef DISTRUST
#define mayDistrust trusted
#else
#define mayDistrust false
#endif
#ifdef OTHER
#define twoStewards true
#else
#define twoStewards false
#endif
#ifdef NO_LASTING_LIMIT
#define limitAfterCrash false
#else
#define limitAfterCrash machine.limited
#endif

#define mayStart (newest < FIRST + STARTS)
#define starting (mayStart && (machine.phase == WAITING || machine.phase == ALONE))
#define once (m == 0 && n == 0)
#define STEP(guard, action) :: d_step { guard -> action; check() }

active proctype world() {
	d_step {
		machines[1].phase = OFF;
		disk.incarnation = FIRST; disk.number = FIRST; machine.phase = SERVING;
		setCharge(account, 1, HORIZON, LEASE); hear(); check()
	}
end:
	do
	:: atomic {
		select(m : 0 .. 1);
		select(n : 0 .. NAMES - 1);
		if
		STEP(once, tick())

		STEP(n < IDS && reservations[n].left == 0 && fits(1) && withinLimit, reach(ADMITS, machine.phase == ALONE); grant())
		STEP(n < IDS && has(disk.book, n) && fits(0) && mayRenew && longest > reservations[n].left, reach(RENEWS, machine.phase == ALONE); grant())
		STEP(n < IDS && has(disk.book, n) && fits(0) && mayConfirm, confirm()) /* a read, or a repeat */

		STEP(n == 0 && machine.phase != OFF, powerOff(m))
		STEP(n == 0 && machine.phase == OFF, boot())
		STEP(n == 0 && answers, reach(AFTER_CRASH, machine.limited && disk.account.lease > 0); machine.limited = limitAfterCrash)
		STEP(n == 0 && mayStop, stop())
		STEP(n == 0 && mayStop, stopFromMemory())

		STEP(n == 0 && starting, judge(disk.incarnation != 0 && !contradicted(disk)))
		STEP(n == 0 && starting && machine.phase == WAITING, copy(disk, logs[1 - m]); judge(disk.closed && !contradicted(disk)))
		STEP(n == 0 && starting && machine.phase == WAITING && logs[BACKUP].closed,
			copy(disk, logs[BACKUP]); judge(closeCounts && !contradicted(disk)); reach(INHERITED, m == 1 && disk.incarnation == FIRST))
		STEP(n == 0 && twoStewards && (machine.phase == WRITTEN || machine.phase == SERVING) && disk.number == newest, reportHome())
		STEP(n == 0 && !twoStewards && machine.phase == WRITTEN && disk.number == newest, reportHome(); renew())

		STEP(n == 0 && welcome, renew()) /* The answer is lost. */
		STEP(n == 0 && welcome, renew(); hear())
		STEP(n == 0 && current && account.quota == 0 && account.horizon > 0, account.quota++)
		STEP(n == 0 && current && fits(1), giveBack())

		STEP(current && fences[n].quota > 0 && mayOrder, order(false))
		STEP(current && fences[n].quota > 0, order(true))
		STEP(current && has(ordered, n) && mayCarryOut, endFence())
		STEP(n == 0 && movedHere && mayAttest, attest(false))
		STEP(n == 0 && movedHere, attest(true))
		STEP(once && mayForfeit, forfeit(false))
		STEP(once, forfeit(true))
		STEP(m == 0 && n <= forfeited && mayRefound, refound(!twoStewards, true))
		STEP(once && mayRefound && twoStewards, refound(true, false))
		STEP(once && mayDistrust, trusted = false)
		:: else -> m = 0; n = 0
		fi;
		skip
	}
	od
}

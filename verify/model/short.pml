/*
 * With short_ttl an edge has two horizons, and a steward frees all but the edge's long allowance at the earlier one.
 * One edge books a path of one line or two. The second is another steward's link with STEWARDS=2, or a class's limit
 * that is added to the first with LIMIT. README.md says what is left out.
 *
 * Every deadline is a number of ticks that are left. Defining NO_<rule> removes a rule.
 */

#ifndef STEWARDS
#define STEWARDS 1
#endif
#if STEWARDS == 2 || defined(LIMIT)
#define LINES 2
#else
#define LINES 1
#endif
#define SHORT 2 /* short_ttl + lease. With LOWERING, an operator makes it 1. */
#ifndef LONG
#define LONG 3 /* max_ttl + lease */
#endif
#define IDS 2
#ifndef MOST
#define MOST 2 /* No grant raises an account above this. */
#endif
#define WHOLE IDS /* This allowance covers whatever the edge can reserve, and so does this amount. */

typedef Charge {
	byte quota, allowance;
	byte soon, last /* the short horizon and the long one */
}

typedef Line {
	bool exists;
	Charge account;
	Charge fence; /* of the incarnation before the break, or of the refounding */
	bool lapsed; /* The short deadline has ended the epoch. The account is now a fence, which its own incarnation may get back. */
	bool foreign; /* The account is an earlier incarnation's. */
	bool blank; /* The steward has been refounded, and has no declaration yet. */
	byte charged; /* Meanwhile this is what the lost ledger held for the edge. All the rest may be other edges'. */
	bool ordered;

	Charge believed; /* by the edge */
	bool known; /* The edge's plan has the line. */
	bool inEpoch; /* The edge has heard of the present one. */
	bool rejoins /* It has heard that a short deadline has ended its own, and spends that until a check-in is answered. */
}

typedef Reservation {
	byte left;
	bool grouped;
	bool listed; /* The present incarnation has it. */
	bool counted; /* That incarnation has confirmed it, or has been told to keep it. */
	bool overlooked /* With NO_KEPT_USE, it was kept, and counts as use but not as long use. */
}

Line lines[LINES];
Reservation reservations[IDS];
byte term = SHORT;
bool broke, refounded;

bool overbooked, revived;
mtype = { FREED_EARLY, FENCE_SHRINKS, TAKEN_BACK, KEPT, CUT_OFF_LONG, RENEWS_REJOINING, LAPSES_TWICE }; /* to be reached */

byte s, n, ttl; /* These hold nothing between steps. */
hidden byte l, i, amount, fitting, wasLeft, wasCounted;

#include "reach.h"

#define line lines[l]
#define it reservations[n]
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define less(a) ((a) > 0 -> (a) - 1 : 0)
#define eachLine for (l : 0 .. LINES - 1)
#define eachID for (i : 0 .. IDS - 1)
#define stewards (line.exists && (STEWARDS == 1 || l == s)) /* The line is one of steward s. */

/* Two members of the group are one stream. */
#define streams(a, b) ((a) + (b) - ((a) && (b) && reservations[0].grouped && reservations[1].grouped))
#define outlasts(k, time) (reservations[k].counted && reservations[k].left > (time))
#define useAfter(time) streams(outlasts(0, time), outlasts(1, time))
#define traffic streams(reservations[0].left > 0, reservations[1].left > 0)

#define isOverlooked(k) (reservations[k].overlooked && outlasts(k, line.believed.soon))

#ifdef NO_EACH_HORIZON
#define longUse useAfter(lines[0].believed.soon)
#define isLong (it.left > lines[0].believed.soon)
#else
#define longUse (useAfter(line.believed.soon) - isOverlooked(0) - isOverlooked(1))
#define isLong (it.left > line.believed.soon)
#endif

inline copy(to, from) {
	to.quota = from.quota; to.allowance = from.allowance; to.soon = from.soon; to.last = from.last
}

inline void(c) {
	c.quota = 0; c.allowance = 0; c.soon = 0; c.last = 0
}

inline forget(k) {
	reservations[k].left = 0; reservations[k].grouped = false; reservations[k].listed = false;
	reservations[k].counted = false; reservations[k].overlooked = false
}

/* Time. A fence shrinks as soon as it may, which is the worst case. */

inline age(c) {
	c.soon = less(c.soon); c.last = less(c.last);
	c.quota = (c.last == 0 -> 0 : c.quota)
}

inline shrink(c) {
	c.quota = (c.soon == 0 && c.allowance < c.quota -> c.allowance : c.quota)
}

inline tick() {
	eachID {
		reservations[i].left = less(reservations[i].left);
		if
		:: reservations[i].left == 0 -> forget(i)
		:: else
		fi
	}
	eachLine {
		age(line.account); age(line.fence); age(line.believed);
		amount = line.fence.quota; shrink(line.fence);
		reach(FENCE_SHRINKS, line.fence.quota < amount && traffic > 0);
		if
		:: line.fence.quota == 0 -> void(line.fence); line.ordered = false
		:: else
		fi
	}
}

inline lapse() {
	eachLine {
		if
		:: stewards ->
			amount = line.account.quota; shrink(line.account);
			reach(FREED_EARLY, line.account.quota < amount && traffic > 0);
			reach(LAPSES_TWICE, line.rejoins && useAfter(0) > 0);
			line.lapsed = true; line.account.allowance = WHOLE;
#ifndef NO_EPOCH_END
			line.inEpoch = false
#endif
		:: else
		fi
	}
}

/* Requests. One step admits, renews or repeats, and is undone unless the result fits. */

#if defined(NO_ALLOWANCE)
#define excused true
#elif defined(NO_FIT_MEMBER)
#define excused (wasLeft == 0 && it.grouped && reservations[1 - n].grouped && reservations[1 - n].counted)
#elif defined(NO_FIT_RENEWAL)
#define excused (wasCounted)
#elif defined(NO_FIT_RESTORED)
#define excused (wasLeft > 0 && !wasCounted)
#elif defined(NO_SHORT_HORIZON) /* A short ttl is enough, wherever it ends. */
#define excused (it.left == 1)
#elif defined(NO_LIMITS_ALLOWANCE)
#define excused (l == 1)
#else
#define excused false
#endif

inline grant(inGroup) {
	wasLeft = it.left; wasCounted = it.counted;
	it.grouped = inGroup; it.left = max(it.left, ttl); it.listed = true; it.counted = true;
	fitting = true;
	eachLine {
		fitting = fitting && (!line.known || useAfter(0) <= line.believed.quota && it.left <= line.believed.last &&
			(!isLong || excused || longUse <= line.believed.allowance))
	}
	if
	:: fitting ->
		reach(CUT_OFF_LONG, lines[0].lapsed && wasLeft == 0);
		reach(RENEWS_REJOINING, lines[0].rejoins && !lines[0].lapsed && it.left > wasLeft && wasLeft > 0)
	:: !fitting && wasLeft == 0 -> forget(n)
	:: else -> it.left = wasLeft; it.counted = wasCounted
	fi
}

/* A steward. Quota and allowances travel as running totals, whose messages escrow.pml has, so each change is one step here. */

#ifdef NO_SHRUNK_DECLARATION
#define declared line.believed.quota
#else /* Past the short horizon, the lost steward may have freed all but the allowance. */
#define declared (line.believed.soon == 0 -> min(line.believed.quota, line.believed.allowance) : line.believed.quota)
#endif

inline checkIn() {
	if
	:: line.blank ->
		line.account.quota = max(declared, useAfter(0));
		revived = line.account.quota > line.charged;
		assert(!revived);
		line.charged = 0;
#ifdef NO_WHOLE_AT_FIRST
		line.account.allowance = 0;
#else
		line.account.allowance = WHOLE;
#endif
		if
		:: !broke -> void(line.fence)
		:: else
		fi
#ifdef NO_SAME_INCARNATION
	:: !line.blank && line.foreign && !line.lapsed ->
#else
	:: !line.blank && line.foreign ->
#endif
		copy(line.fence, line.account);
#ifdef NO_FENCES_ALLOWANCE
		line.fence.allowance = 0;
#endif
		void(line.account); line.account.allowance = WHOLE
	:: else -> reach(TAKEN_BACK, line.lapsed && line.account.quota > 0)
	fi;
	line.blank = false; line.foreign = false; line.lapsed = false
}

inline renew(isHeard) {
	eachLine {
		if
		:: stewards ->
			checkIn();
			line.account.last = LONG;
#ifdef NO_LASTING_HORIZON
			line.account.soon = term;
#else
			line.account.soon = max(line.account.soon, term);
#endif
			if
			:: isHeard ->
				amount = line.believed.soon; copy(line.believed, line.account); line.known = true; line.inEpoch = true; line.rejoins = false;
#ifdef NO_NEW_HORIZON
				line.believed.soon = max(line.believed.soon, amount)
#endif
			:: else
			fi
		:: else
		fi
	}
}

/* A standing tells the edge that its epoch has ended. It keeps its totals and its horizons. */
inline hearLapse() {
	eachLine {
		line.rejoins = line.rejoins || stewards && line.known && !line.inEpoch && !line.foreign && !line.blank;
#ifdef NO_OLD_HORIZONS
		line.believed.soon = (stewards && line.rejoins -> line.account.soon : line.believed.soon)
#endif
	}
}

#ifdef NO_QUIET_REJOIN
#define open(k) (lines[k].exists && lines[k].known && (lines[k].inEpoch || lines[k].rejoins) && lines[k].account.last > 0)
#else
#define open(k) (lines[k].exists && lines[k].known && lines[k].inEpoch && lines[k].account.last > 0)
#endif
#ifdef LIMIT
#define mayGain(k) (open(k) && lines[1].known == lines[1].exists)
#else
#define mayGain(k) open(k)
#endif
#ifdef NO_OLD_PLAN
#define mayGainAllowance(k) open(k)
#else
#define mayGainAllowance(k) mayGain(k)
#endif

inline giveBack() {
	lines[n].believed.quota--; lines[n].account.quota = less(lines[n].account.quota)
}

inline lowerAllowance() {
	l = n;
#ifdef NO_LONG_USE
	fitting = true;
#else
	fitting = longUse < line.believed.allowance;
#endif
	line.believed.allowance = line.believed.allowance - fitting; line.account.allowance = line.account.allowance - fitting
}

/* The edge hears of a gain on one line, but not of a limit that has been added meanwhile. */
inline hearGain() {
	lines[n].believed.quota = lines[n].account.quota; lines[n].believed.allowance = lines[n].account.allowance
}

/* Faults and operators. */

inline breakTo(restored) {
	broke = true;
	eachID { reservations[i].listed = reservations[i].listed && (restored >> i) & 1; reservations[i].counted = false }
	eachLine { void(line.believed); line.inEpoch = false; line.rejoins = false; line.foreign = line.exists }
}

/* The operator has stopped all traffic but what the edge lists. */
inline order() {
	eachID {
		if
		:: !reservations[i].listed -> forget(i)
		:: else ->
#ifdef NO_KEPT_USE
			reservations[i].overlooked = !reservations[i].counted;
#endif
			reservations[i].counted = true
		fi
	}
	eachLine { line.ordered = line.fence.quota > 0 }
}

inline endFence() {
	eachLine {
		if
		:: stewards && line.ordered ->
			reach(KEPT, traffic > line.account.quota);
			amount = line.account.quota + line.fence.quota; line.account.quota = min(amount, WHOLE);
#ifndef NO_MOVED_ALLOWANCE
			amount = line.account.allowance + line.fence.allowance; line.account.allowance = min(amount, WHOLE);
#endif
#ifndef NO_MOVED_HORIZON
			line.account.soon = max(line.account.soon, line.fence.soon);
#endif
			line.account.last = max(line.account.last, line.fence.last);
			void(line.fence); line.ordered = false
		:: else
		fi
	}
}

inline refound() {
	refounded = true;
	eachLine {
		if
		:: stewards ->
			line.charged = line.account.quota + line.fence.quota;
			void(line.account); line.blank = true; line.lapsed = false; line.inEpoch = false; line.rejoins = false; line.ordered = false;
			line.fence.quota = WHOLE; line.fence.soon = SHORT; line.fence.last = LONG;
#ifdef NO_WHOLE_UNKNOWN
			line.fence.allowance = 0
#else
			line.fence.allowance = WHOLE
#endif
		:: else
		fi
	}
}

/* A new limit starts as a copy of every charge on its link. */
inline addLimit() {
	l = LINES - 1;
	line.exists = true; copy(line.account, lines[0].account); copy(line.fence, lines[0].fence);
	line.lapsed = lines[0].lapsed; line.foreign = lines[0].foreign; line.blank = lines[0].blank; line.ordered = lines[0].ordered;
	line.charged = lines[0].charged; copy(line.believed, lines[0].believed);
#ifdef NO_SEEDED_ALLOWANCE
	line.account.allowance = 0
#endif
}

inline check() {
	eachLine {
		overbooked = line.exists && traffic > line.account.quota + line.fence.quota;
		assert(!overbooked)
	}
	s = 0; n = 0; ttl = 0
}

#ifdef BREAK
#define mayBreak !broke
#else
#define mayBreak false
#endif
#ifdef REFOUND
#define mayRefound !refounded
#else
#define mayRefound false
#endif
#ifdef LOWERING
#define mayLower (term == SHORT)
#else
#define mayLower false
#endif
#ifdef REJOINS
#define mayRejoin true
#else
#define mayRejoin false
#endif
#ifdef GROUPS
#define mayGroup true
#else
#define mayGroup false
#endif

#define byID (s == 0 && n < IDS)
#define bySteward (n == 0 && ttl == 0)
#define byLine (s == 0 && n < LINES && ttl == 0)
#define once (s == 0 && bySteward)
#define STEP(guard, action) :: d_step { guard -> action; check() }

active proctype world() {
	d_step {
		for (s : 0 .. STEWARDS - 1) {
			lines[s].exists = true; lines[s].account.quota = MOST; lines[s].account.allowance = WHOLE; renew(true)
		}
		check()
	}
end:
	do
	:: atomic {
		select(s : 0 .. STEWARDS - 1);
		select(n : 0 .. IDS - 1);
		select(ttl : 0 .. LONG);
		if
		STEP(once, tick())
		STEP(bySteward && lines[s].account.soon == 0 && !lines[s].lapsed && !lines[s].blank, lapse())

		STEP(byID && it.left == 0 && ttl > 0, grant(false))
		STEP(byID && it.left == 0 && ttl > 0 && mayGroup, grant(true))
		STEP(byID && it.listed, grant(it.grouped))
		STEP(byID && it.listed && ttl == 0, forget(n))

		STEP(bySteward && mayRejoin, hearLapse())
		STEP(bySteward, renew(false))
		STEP(bySteward, renew(true))
		STEP(byLine && mayGain(n) && lines[n].account.quota < MOST, lines[n].account.quota++; hearGain())
		STEP(byLine && mayGainAllowance(n) && lines[n].account.allowance < WHOLE, lines[n].account.allowance++; hearGain())
		STEP(byLine && open(n) && lines[n].believed.quota > useAfter(0), giveBack())
		STEP(byLine && open(n) && lines[n].believed.allowance > 0, lowerAllowance())

		STEP(s == 0 && n == 0 && mayBreak, breakTo(ttl)) /* ttl is here the set of ids that it restores. */
		STEP(once && broke && lines[0].inEpoch, order())
		STEP(bySteward && lines[s].inEpoch && lines[s].ordered, endFence())
		STEP(bySteward && mayRefound, refound())
		STEP(once && mayLower, term = 1)
		STEP(once && !lines[LINES - 1].exists, addLimit())
		:: else -> s = 0; n = 0; ttl = 0
		fi;
		skip
	}
	od
}

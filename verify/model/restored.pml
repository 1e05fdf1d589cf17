/*
 * What an edge may answer about reservations that it has restored. It has two ids and up to two links,
 * each with a steward and a horizon of its own. README.md says what is left out.
 *
 * A caller uses what its last answer said. Whatever a ledger does not hold for this edge is taken to be
 * in use by others. Times are kept as what is left of them, and 0 has passed. Defining NO_<rule> removes a rule.
 */

#ifndef IDS
#define IDS 2
#endif
#ifndef LINKS
#define LINKS 1
#endif
#ifndef RATES
#define RATES 1
#endif
#ifndef CAPACITY
#define CAPACITY 2
#endif
#ifndef GROUPS
#define GROUPS 0 /* whether there is a group, which is charged for its highest rate */
#endif
#ifndef LONGEST
#define LONGEST 1 /* the longest term of a horizon */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef MARKS
#define MARKS 0 /* whether a break may come under feature version 8, whose log marks what is confirmed */
#endif
#ifndef BREAKS
#define BREAKS 1
#endif

typedef Terms {
	unsigned rate : 2; /* zero if there is no reservation */
	unsigned route : 2; /* its links, as bits */
	unsigned ends : 2;
	bit grouped;
	bit marked; /* The log says that it is covered. */
	bit covered /* The process knows that this incarnation has confirmed it. In the copy: its room has been freed since. */
}

/* Books are rows of one table. */
#define BOOK 0
#define COPY 1
#define TOLD 2 /* and on: what callers use on the word of each incarnation */
Terms table[(TOLD + BREAKS + 1) * IDS];

typedef Charge {
	unsigned amount : 3;
	unsigned ends : 2
}

typedef Ledger {
	Charge account, fence[BREAKS]; /* Fences go by incarnation. */
	byte incarnation
}

Ledger ledgers[LINKS];
byte breaks;
byte ordered; /* the fences, as bits, that an operator has told this incarnation to end, */
byte spoken; /* or any incarnation */
bit restarted; /* The process is not the one that broke. */
bit apart; /* The process needs quota only for what is covered. All else is in use only under a fence. */
bit marking; /* The log says that its marks are complete, and that a later process may count apart: Breaks.Apart. */

bool overbooked;
mtype = { RENEWED, OVERDRAWN, MOVED, HALF_ENDED, TWO_FENCES, IN_PART, CARRIED_ON, STILL_APART }; /* to be reached */

Terms asked; /* These three hold nothing between steps. */
byte id, s;
hidden byte i, k, n, when, sum, peak, fit, before, part;

#include "reach.h"

#define max(a, b) ((a) > (b) -> (a) : (b))
#define row(book, index) table[(book) * IDS + index]
#define entry row(BOOK, id)
#define ledger ledgers[s]
#define crosses(x, link) ((x.route >> link) & 1)
#define at(charge, time) (charge.ends >= time -> charge.amount : 0)
#define checkedIn(link) (ledgers[link].incarnation == breaks)
#define fencedOn(link) (ledgers[link].fence[0].amount + (BREAKS > 1 -> ledgers[link].fence[BREAKS - 1].amount : 0))
#define within(a, b) (a.rate == 0 || a.rate <= b.rate && (a.route & b.route) == a.route && a.ends <= b.ends && a.grouped == b.grouped)

inline copy(to, from) {
	to.rate = from.rate; to.route = from.route; to.ends = from.ends; to.grouped = from.grouped
}

inline erase(x) {
	x.rate = 0; x.route = 0; x.ends = 0; x.grouped = 0; x.covered = 0; x.marked = 0
}

/* What some books take of a link at a time. */
#define measure(first, last, link, time) total(first, last, link, time, 0)
#define measureCovered(book, link) total(book, book, link, 1, 1)

inline total(first, last, link, time, least) {
	sum = 0; peak = 0;
	for (i : (first) * IDS .. (last) * IDS + IDS - 1) {
		if
		:: crosses(table[i], link) && table[i].ends >= time && table[i].covered >= least ->
			peak = max(peak, table[i].grouped * table[i].rate); sum = sum + (1 - table[i].grouped) * table[i].rate
		:: else
		fi
	}
	sum = sum + peak
}

/* Requests. */

#ifdef NO_SAME_GROUP
#define carriesOn (entry.covered && crosses(entry, k) && asked.rate <= entry.rate)
#else
#define carriesOn (entry.covered && crosses(entry, k) && asked.rate <= entry.rate && asked.grouped >= entry.grouped)
#endif

#define repeats (within(asked, entry) && within(entry, asked) && entry.rate > 0)

#if defined(NO_FIT_REPEAT)
#define excused repeats
#elif defined(NO_FIT_AFTER_END)
#define excused (repeats && ordered > 0 && fencedOn(k) == 0)
#elif defined(NO_FIT_LOWERING)
#define excused (within(asked, entry) && asked.rate < entry.rate)
#elif defined(NO_FIT_MEMBER)
#define excused (entry.rate == 0 && sum == before)
#elif defined(NO_FIT_KEPT_LINK)
#define excused (asked.route != entry.route && crosses(entry, k) && asked.ends <= entry.ends)
#elif defined(INSIDE_FENCE) /* a rule that the code lacks */
#define excused (breaks > 0 && !entry.covered && asked.rate <= entry.rate && asked.route == entry.route && asked.ends <= ledgers[k].fence[0].ends)
#else
#define excused false
#endif

#ifdef NO_EVERY_HORIZON
#define horizon max(ledgers[0].account.ends, ledgers[LINKS - 1].account.ends)
#else
#define horizon ledgers[k].account.ends
#endif

#ifdef NO_EVERY_CHECK_IN
#define usable checkedIn(0)
#else
#define usable checkedIn(k)
#endif

hidden Terms old;

/* With HOLD_FREED, which the code lacks too, freed room is not spent until the copy knows of it. */
inline measureUse(link) {
#ifdef HOLD_FREED
	measureCovered(COPY, link); n = sum;
	measure(BOOK, BOOK, link, 1); sum = sum + n
#else
	measure(BOOK, BOOK, link, 1)
#endif
}

/* Any Reserve, Extend, Modify or move, and a Get that does not say `unconfirmed`. */
inline put() {
	fit = true;
	copy(old, entry); old.covered = entry.covered;
	for (k : 0 .. LINKS - 1) {
		measure(BOOK, BOOK, k, 1); before = sum;
		copy(entry, asked); entry.covered = 1;
		measureCovered(BOOK, k); part = sum;
		measureUse(k);
		copy(entry, old); entry.covered = old.covered;
		sum = (apart || carriesOn -> part : sum);
		fit = fit && (!crosses(asked, k) || usable && (sum <= ledgers[k].account.amount && asked.ends <= horizon || excused))
	}
	if
	:: fit ->
		reach(RENEWED, ordered > 0 && row(TOLD, id).rate > 0 && asked.ends > entry.ends && entry.rate == CAPACITY);
		reach(MOVED, breaks > 0 && entry.route == 1 && asked.route == 2 && ledgers[0].account.amount == 0);
#ifdef NO_MARK_AT_READ
		old.marked = entry.marked || marking && !repeats;
#else
		old.marked = entry.marked || marking; /* The answer waits for the mark's sync. */
#endif
		end();
		copy(entry, asked); copy(row(TOLD + breaks, id), asked); entry.covered = (breaks > 0); entry.marked = old.marked;
		measure(BOOK, BOOK, 0, 1);
		reach(IN_PART, old.rate > 0 && asked.ends > old.ends && sum > ledgers[0].account.amount);
		reach(CARRIED_ON, restarted && sum > ledgers[0].account.amount);
		reach(STILL_APART, restarted && old.rate > 0 && !old.covered && sum > ledgers[0].account.amount)
	:: else
	fi
}

/* The id's latest holder stops. One that was admitted in a tail knows nothing of this, and goes on. */
inline end() {
	n = breaks;
	do
	:: n > 0 && row(TOLD + n, id).rate == 0 -> n--
	:: else -> break
	od;
	if
	:: entry.rate > 0 -> erase(row(TOLD + n, id)); erase(entry);
#ifdef HOLD_FREED
		row(COPY, id).covered = (row(COPY, id).rate > 0)
#endif
	:: else
	fi
}

/* The ledgers. An exchange is one step here. */

inline checkIn() {
	ledger.fence[ledger.incarnation].amount = at(ledger.account, 1);
	ledger.fence[ledger.incarnation].ends = (ledger.account.amount > 0 -> ledger.account.ends : 0);
	ledger.account.amount = 0; ledger.incarnation = breaks
}

#define holders ((row(TOLD, i).rate > 0) + (row(TOLD + 1, i).rate > 0) + (BREAKS > 1 && row(TOLD + BREAKS, i).rate > 0))
#define alone(n) (row(TOLD + n, i).rate == 0 || holders == 1)

/* The operator's word is true: whatever is in use under the fence is in the book. An earlier fence that was ended may be part of it. */
inline order(name) {
	fit = checkedIn(0) && checkedIn(LINKS - 1);
	for (n : 0 .. name) {
		for (i : 0 .. IDS - 1) { fit = fit && (n < name && !((spoken >> n) & 1) || within(row(TOLD + n, i), row(BOOK, i)) && alone(n)) }
	}
	if
	:: fit -> ordered = ordered | 1 << name; spoken = spoken | ordered;
#ifndef NO_WHOLE_AFTER_ORDER
		apart = 0;
#endif
#ifndef NO_LOGGED_WHOLE
		marking = 0
#endif
	:: else
	fi
}

inline endFence(name) {
#ifndef NO_MOVE
	ledger.account.amount = ledger.account.amount + ledger.fence[name].amount;
#endif
	ledger.account.ends = max(ledger.account.ends, ledger.fence[name].ends);
	ledger.fence[name].amount = 0; ledger.fence[name].ends = 0
}

inline giveBack() {
	if
	:: apart -> measureCovered(BOOK, s)
	:: else -> measureUse(s)
	fi;
#ifdef NO_RESTORED_USE
	measure(TOLD + breaks, TOLD + breaks, s, 1);
#endif
	ledger.account.amount = ledger.account.amount - (ledger.account.amount > sum)
}

inline age(x, size) {
	x.ends = x.ends - (x.ends > 0);
	size = (x.ends > 0 -> size : 0)
}

inline tick() {
	for (i : 0 .. (TOLD + BREAKS + 1) * IDS - 1) {
		if
		:: table[i].ends > 1 -> table[i].ends--
		:: else -> erase(table[i])
		fi
	}
	for (k : 0 .. LINKS - 1) {
		age(ledgers[k].account, ledgers[k].account.amount);
		for (n : 0 .. BREAKS - 1) { age(ledgers[k].fence[n], ledgers[k].fence[n].amount) }
	}
}

inline ship() {
	for (i : 0 .. IDS - 1) { copy(row(COPY, i), row(BOOK, i)); row(COPY, i).covered = 0; row(COPY, i).marked = row(BOOK, i).marked }
}

inline restore(marks) {
	breaks++; ordered = 0; restarted = 0; apart = 1; marking = marks;
	for (i : 0 .. IDS - 1) {
		copy(row(BOOK, i), row(COPY, i));
#ifdef NO_UNMARK_AT_BREAK
		row(BOOK, i).marked = row(COPY, i).marked;
#else
		row(BOOK, i).marked = 0;
#endif
		row(BOOK, i).covered = row(BOOK, i).marked;
		if
		:: breaks == BREAKS -> erase(row(COPY, i))
		:: else
		fi
	}
}

/* A later process knows that an entry was confirmed from its mark. Without one, it may or may not know. */
inline restart(forgotten) {
	restarted = 1; row(BOOK, forgotten).covered = row(BOOK, forgotten).marked;
#ifndef NO_WHOLE_AFTER_RESTART
	apart = marking
#endif
}

/* A compaction restates each entry with its mark, unless the log has stopped marking. */
inline compact(index) {
#ifdef NO_RESTATED_MARK
	row(BOOK, index).marked = 0
#else
	row(BOOK, index).marked = row(BOOK, index).marked && marking
#endif
}

inline check() {
	for (k : 0 .. LINKS - 1) {
		for (when : 1 .. LONGEST) {
			measure(TOLD, TOLD + BREAKS, k, when);
			before = at(ledgers[k].account, when);
			for (n : 0 .. BREAKS - 1) { before = before + at(ledgers[k].fence[n], when) }
			overbooked = sum > before;
			assert(!overbooked)
		}
	}
	reach(OVERDRAWN, ordered > 0 && fencedOn(0) == 0 && row(BOOK, 0).rate > ledgers[0].account.amount);
	reach(HALF_ENDED, ordered > 0 && row(TOLD, 0).route == 3 && fencedOn(0) == 0 && fencedOn(LINKS - 1) > 0);
	reach(TWO_FENCES, ledgers[0].fence[0].amount > 0 && fencedOn(0) > ledgers[0].fence[0].amount);
	erase(asked); id = 0; s = 0
}

#define STEP(guard, action) :: d_step { guard -> action; check() }
#define AT(link, guard, action) :: d_step { link < LINKS -> s = link; if :: guard -> action :: else fi; check() }
#define LINK(link) \
	AT(link, ledger.account.amount + fencedOn(s) < CAPACITY && ledger.account.ends > 0, ledger.account.amount++) \
	AT(link, ledger.account.ends < LONGEST, ledger.account.ends++) \
	AT(link, checkedIn(s), giveBack()) \
	AT(link, !checkedIn(s), checkIn()) \
	AT(link, ordered & 1, endFence(0)) \
	AT(link, ordered & 2, endFence(BREAKS - 1))

active proctype world() {
	do
	LINK(0)
	LINK(1)
	STEP(true, tick())
	STEP(breaks < BREAKS, ship())
	STEP(breaks < BREAKS, restore(0))
	STEP(MARKS && breaks < BREAKS, restore(1))
	STEP(MARKS, compact(0))
	STEP(MARKS, compact(1))
	STEP(marking, marking = 0) /* All use fits, or a process starts with a plan from before finish-upgrade. */
	STEP(RESTARTS && breaks > 0, restart(0))
	STEP(RESTARTS && breaks > 0, restart(1))
	STEP(breaks > 0, order(0))
	STEP(breaks > 1, order(1))
	:: atomic {
		select(id : 0 .. IDS - 1);
		if
		:: d_step { end(); check() }
		:: select(s : 1 .. RATES); asked.rate = s;
			select(s : 1 .. 2 * LINKS - 1); asked.route = s;
			select(s : 1 .. LONGEST); asked.ends = s;
			select(s : 0 .. GROUPS); asked.grouped = s;
			d_step { put(); check() }
		fi
	}
	od
}

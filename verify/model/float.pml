/*
 * A leader's float: grants that an edge hears of before they are committed. One steward keeps one link.
 * README.md says what is left out.
 *
 * The leader's uncommitted operations are a queue, which an election drops. A deposed leader decides by nothing that it
 * hears later, so whatever it goes on to float is a message that was sent before the election, and is late.
 * An edge may take any total that a term has told its run. Defining NO_<rule> removes a rule.
 */

#ifndef EDGES
#define EDGES 2
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef STARTS
#define STARTS 1 /* reboots, takeovers and breaks */
#endif
#ifndef CAPACITY
#define CAPACITY 2
#endif
#ifndef FLOAT
#define FLOAT 1
#endif
#define EACH 1 /* one edge's part of the float */
#define MOST 2 /* No grant raises a running total above this. */
#define TAIL 3

#define MOORED 0
#define AFLOAT 1
#define UNREPORTED 2

#define GRANT 1
#define RETURN 2
#define LOWER 3

typedef Account {
	byte granted, returned, state;
	byte fence;
	bool fenced, fenceUnreported
}

typedef Edge {
	byte granted, returned, used, term;
	bool starting, broken;
	bool restored; /* Its use is of a log that a break took, and has not fitted its quota since. */
	bool flows; /* That use was not released in the lost tail. */
	byte ghost; /* what its earlier incarnations may have admitted */
	byte told[TERMS]
}

/* The committed ledger. */
Account accounts[EDGES];
byte capacity = CAPACITY, withheld;

/* The leader. */
byte term, pending, kinds[TAIL], whose[TAIL];

Edge edges[EDGES];
byte starts;

bool overbooked, uncovered, overdrawn, overlimit, frozen;
mtype = { CLAIMED, CONTINUED, DARK, FENCED }; /* to be reached */

byte e, n; /* These hold nothing between steps. */
hidden byte i, j, holders;
hidden short pool, aheadPool, drawn, mine, back, barrier, all, need, lost, flying, more;

#include "reach.h"

#define account accounts[e]
#define edge edges[e]
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define quota(x) (x.granted - x.returned)
/* A fence stands for restored use, until an operator ends it. */
#define realUse(k) (!edges[k].restored || edges[k].flows && !edges[k].broken && !accounts[k].fenced -> edges[k].used : 0)
#define eachEdge for (i : 0 .. EDGES - 1)

inline sumUp() {
	pool = capacity - withheld; holders = 0;
	eachEdge {
		pool = pool - quota(accounts[i]) - accounts[i].fence;
		holders = holders + (accounts[i].state == UNREPORTED) + accounts[i].fenceUnreported
	}
	aheadPool = pool; drawn = 0; mine = 0; back = 0; barrier = 0;
	for (i : 0 .. TAIL - 1) {
		if
		:: kinds[i] == GRANT -> aheadPool--; drawn++; mine = mine + (whose[i] == e)
		:: kinds[i] == RETURN -> aheadPool++; back = back + (whose[i] == e)
		:: kinds[i] == LOWER -> aheadPool--; barrier = 1
		:: else
		fi
	}
}

inline propose(kind) { kinds[pending] = kind; whose[pending] = e; pending++ }

#ifdef NO_COMMITTED_POOL
#define inPool true
#elif defined NO_BARRIER
#define inPool (drawn < pool)
#else
#define inPool (drawn < pool && !barrier)
#endif
#ifdef NO_LINK_CAP
#define inFloat true
#elif defined NO_SHARED_CAP
#define inFloat (drawn < FLOAT)
#else
#define inFloat (drawn + withheld < FLOAT)
#endif
#ifdef NO_EDGE_CAP
#define inPart true
#else
#define inPart (mine < EACH)
#endif
#ifdef NO_OPENING
#define opened true
#else
#define opened (account.state == AFLOAT)
#endif

inline grant() {
	sumUp();
	if
	:: aheadPool > 0 && account.granted + mine < MOST ->
		propose(GRANT);
		if
		:: opened && inPool && inFloat && inPart && !edge.starting -> edge.told[term] = account.granted + mine + 1
		:: else
		fi
	:: else
	fi
}

inline hearReturn() {
	sumUp();
	if
	:: account.returned + back < min(edge.returned, account.granted + mine) -> propose(RETURN)
	:: else
	fi
}

inline commit() {
	if
	:: kinds[0] == GRANT -> accounts[whose[0]].granted++
	:: kinds[0] == RETURN -> accounts[whose[0]].returned++
	:: kinds[0] == LOWER -> capacity--
	fi;
	for (i : 1 .. TAIL - 1) { kinds[i - 1] = kinds[i]; whose[i - 1] = whose[i] }
	kinds[TAIL - 1] = 0; whose[TAIL - 1] = 0; pending--
}

inline dropTail() {
	for (i : 0 .. TAIL - 1) { kinds[i] = 0; whose[i] = 0 }
	pending = 0
}

inline release() { sumUp(); withheld = min(withheld, holders * EACH) }

/* A handover is an election too. */
inline elect() {
	dropTail(); term++;
	eachEdge { accounts[i].state = (accounts[i].state == MOORED -> MOORED : UNREPORTED) }
#ifndef NO_WITHHOLDING
	sumUp(); withheld = min(withheld + max(pool, 0), FLOAT);
#endif
	release()
}

/* The account is raised to a total, out of what is withheld. */
inline claim(total) {
	more = total - account.granted; more = max(more, 0);
	more = min(more, min(EACH, withheld));
	account.granted = account.granted + more; withheld = withheld - more; account.state = MOORED;
	release()
}

inline forget(k) {
	edges[k].granted = 0; edges[k].returned = 0; edges[k].term = 0;
	for (j : 0 .. TERMS - 1) { edges[k].told[j] = 0 }
}

#ifdef NO_SETTLED
#define settled true
#else
#define settled (!edge.restored)
#endif

inline checkIn() {
	if
	:: edge.broken ->
		account.fence = quota(account); account.fenced = true;
#ifndef NO_FENCE_MARK
		account.fenceUnreported = account.state == UNREPORTED;
#endif
		reach(FENCED, edge.ghost > account.fence);
		account.granted = 0; account.returned = 0; account.state = MOORED
	:: !edge.broken && account.state == AFLOAT -> account.state = MOORED
	:: !edge.broken && account.state == UNREPORTED && settled ->
#ifdef NO_CLAIMED_USE
		claim(0);
#else
		claim(account.returned + edge.used);
#endif
		reach(CONTINUED, more > 0)
	:: else
	fi;
	release();
	edge.starting = false; edge.broken = false;
	edge.granted = account.granted; edge.returned = account.returned; edge.term = term
}

inline reclaim() {
	forget(e); edge.used = 0; edge.starting = true; edge.ghost = (edge.broken -> 0 : edge.ghost);
	account.granted = 0; account.returned = 0; account.state = MOORED; release()
}

inline endFence() {
	account.fence = 0; account.fenced = false; account.fenceUnreported = false; edge.ghost = 0; release()
}

/* An operator says that nothing flows but what the edge has in its book. */
inline attest() {
	account.granted = account.granted + account.fence;
#ifndef NO_ATTESTED_MARK
	account.state = (account.fenceUnreported -> UNREPORTED : account.state);
#endif
	endFence();
	more = min(edge.used - quota(account), min(EACH, withheld));
#ifndef NO_OWN_PART
	more = min(more, withheld - (holders - 1) * EACH);
#endif
	more = (account.state == UNREPORTED -> max(more, 0) : 0);
	account.granted = account.granted + more; withheld = withheld - more
}

/* Each edge stops hearing the old generation, and declares what it holds. counting.pml has the steps between. */
inline refound() {
	dropTail(); withheld = 0;
	eachEdge {
		accounts[i].granted = quota(edges[i]); accounts[i].returned = 0; accounts[i].state = MOORED;
		forget(i); edges[i].granted = accounts[i].granted
	}
}

/* A new class limit starts as a copy of each charge. An edge whose plan lacks the limit takes no later statement. */
inline addLimit() {
	need = realUse(e);
	for (j : edge.term .. TERMS - 1) { need = max(need, edge.told[j] - edge.returned) }
	more = 0;
#ifndef NO_WIDER_COPY
	more = (account.state == UNREPORTED -> min(EACH, withheld) : 0);
#endif
	overlimit = need > quota(account) + more;
	assert(!overlimit)
}

inline check() {
	sumUp(); all = 0; lost = 0; flying = 0;
	eachEdge {
		need = max(quota(edges[i]), realUse(i)) + edges[i].ghost;
		all = all + need;
		need = max(need - quota(accounts[i]) - accounts[i].fence, 0);
		uncovered = uncovered || need > EACH * ((accounts[i].state != MOORED) + accounts[i].fenceUnreported);
		if
		:: accounts[i].state == AFLOAT -> flying = flying + need
		:: else -> lost = lost + need
		fi;
		overdrawn = overdrawn || !edges[i].starting && !edges[i].restored && edges[i].used > quota(edges[i])
	}
	overbooked = all > CAPACITY;
	assert(!overbooked);
#ifndef HARM /* The search goes on until the link is overbooked. */
	uncovered = uncovered || lost > withheld || flying > max(pool, 0);
	assert(!uncovered);
	assert(!overdrawn);
#endif
	frozen = withheld > min(FLOAT, holders * EACH) || pool < 0 && capacity == CAPACITY;
	assert(!frozen);
	reach(DARK, term == TERMS - 1 && lost > 0 && flying > 0);
	e = 0; n = 0
}

#ifdef NO_EDGE_TERM
#define heeds(t) true
#else
#define heeds(t) (t >= edge.term)
#endif
#ifdef NO_REPORT_TERM
#define inTerm true
#else
#define inTerm (edge.term == term)
#endif

#define STEP(guard, action) :: d_step { guard -> action; check() }
/* Nothing floats while any other operation is uncommitted, so those are single steps here. */
#define idle (pending == 0)
#define runs (!edge.starting)

active proctype world() {
end:
	do
	:: atomic {
		select(e : 0 .. EDGES - 1);
		select(n : 0 .. TERMS - 1);
		if
		STEP(n == 0 && runs && edge.used < quota(edge), edge.used++)
		STEP(n == 0 && runs && edge.used > 0, edge.used--)
		STEP(n == 0 && runs && edge.used < quota(edge), edge.returned++)
		STEP(n <= term && runs && heeds(n), edge.term = max(edge.term, n))
		STEP(n <= term && runs && heeds(n) && edge.granted < edge.told[n], edge.granted++; edge.term = max(edge.term, n))
		STEP(n == 0 && runs && edge.restored && !account.fenced && edge.used <= quota(edge), edge.restored = false; edge.flows = false)
#ifdef NO_MARKED_TERM
		STEP(n == 0 && runs, edge.term = 0) /* Its process crashes, and goes on from the boot mark. */
#endif
		/* It reboots and continues, or its standby takes over. Either has the book, and not the totals. */
		STEP(n == 0 && runs && starts < STARTS, starts++; forget(e); edge.starting = true)
		STEP(n <= 1 && runs && starts < STARTS && !account.fenced,
			starts++; edge.ghost = max(quota(edge), realUse(e)); edge.flows = n <= realUse(e); forget(e); edge.used = n; edge.starting = true; edge.broken = true; edge.restored = true)

		STEP(n == 0 && pending < TAIL, grant())
		STEP(n == 0 && pending < TAIL && runs, hearReturn())
		STEP(n == 0 && e == 0 && !idle, commit())
		STEP(n == 0 && runs && edge.told[term] < account.granted, edge.told[term] = account.granted)
		STEP(n == 0 && e == 0 && term < TERMS - 1, elect())
		STEP(n == 0 && idle && runs && account.state == MOORED && settled, account.state = AFLOAT)
		STEP(n == 0 && idle && account.state == AFLOAT, account.state = MOORED)
		STEP(n == 0 && idle && runs && account.state == UNREPORTED && inTerm && settled, claim(edge.granted); reach(CLAIMED, more > 0))
		STEP(n == 0 && idle && edge.starting, checkIn())
		STEP(n == 0 && idle && starts < STARTS, starts++; reclaim())
		STEP(n == 0 && idle && account.fenced, edge.used = min(edge.used, quota(edge)); endFence())
		STEP(n == 0 && idle && account.fenced && runs, attest())
#ifdef RESIZE
		STEP(n == 0 && e == 0 && idle && capacity == CAPACITY, propose(LOWER))
#endif
#ifndef HARM
		STEP(n == 0 && idle, addLimit())
#endif
		STEP(n == 0 && e == 0 && starts == 0, refound())
		:: else -> e = 0; n = 0
		fi;
		skip
	}
	od
}

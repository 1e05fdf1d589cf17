/*
 * When a steward's replica may vote after a start. A Raft group with a fixed roster has a log of up to
 * two entries, and one edge remembers the last commit. README.md says what is left out.
 *
 * An election, an append and a probe are each one step, but an ack is counted at any later time.
 * A log is the terms of its entries, as two digits. Defining NO_<rule> removes a rule.
 */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef LOSSES
#define LOSSES 2 /* of power */
#endif

/* What may befall the first member's disk, once. It goes back to a snapshot, and is then bound, not trusted, or a copy. */
#define NOTHING 0
#define BOUND 1
#define UNTRUSTED 2
#define COPIED 3
#ifndef OLD_DISK
#define OLD_DISK NOTHING
#endif
#ifndef CHANGES
#define CHANGES 0 /* whether any machine may change under a disk that has lost nothing */
#endif

#define ALL ((1 << MEMBERS) - 1)

mtype = { OFF, FOLLOWING, LEADING, ASIDE, EMPTIED };

typedef Member {
	byte term, log, floorLog;
	byte heardOf; /* a probe has shown this much to be committed */
	byte acks; /* of a leader's whole log, as bits */
	mtype role;
	bool voted, unbound
}

Member members[MEMBERS];
byte promise; /* what the edge was told is committed */
byte losses;

/* The first member's snapshot, and once it has gone back, what that took from it. */
byte otherTerm, otherLog;
bool otherVoted, wentBack;
bool blind; /* a trusted disk went back, and nobody who answered had heard past it */

bool twice, stuck, erased;
mtype = { BARE, LOWERED, CAUGHT, REJOINS }; /* to be reached */

byte m, peers; /* These hold nothing between steps. */
bool edgeAnswers;
hidden byte i, heardTerm, heardLog, ok, best;

#include "reach.h"

#define me members[m]
#define peer members[i]
#define eachMember for (i : 0 .. MEMBERS - 1)
#define among(n, set) (((set) >> (n)) & 1)
#define count(x) (among(0, x) + among(1, x) + among(2, x) + among(3, x) + among(4, x))
#define majority(set) (count(set) > MEMBERS / 2)
#define votes(k) (k.role == FOLLOWING || k.role == LEADING)
#define first(log) ((log) % 8)
#define second(log) ((log) / 8)
#define lastTerm(log) (second(log) > 0 -> second(log) : first(log))
#define rank(log) (2 * lastTerm(log) + (second(log) > 0))
#define better(a, b) (rank(a) >= rank(b) -> (a) : (b))
#define holds(log, part) ((part) == 0 || (part) == (log) || (part) == first(log))
#define trusted (m != 0 || OLD_DISK != UNTRUSTED)

inline reachTerm(k, to) {
	if
	:: to > k.term -> k.term = to; k.voted = false; k.acks = 0; k.role = (k.role == LEADING -> FOLLOWING : k.role)
	:: else
	fi
}

/* Raft. */

inline elect() {
	ok = true;
	eachMember {
		ok = ok && (!among(i, peers) || votes(peer) && (peer.term <= me.term || peer.term == me.term + 1 && !peer.voted) &&
			rank(me.log) >= rank(peer.log) && rank(me.log) >= rank(peer.floorLog))
	}
	heardTerm = me.term + 1;
	eachMember {
		if
		:: ok && among(i, peers) -> reachTerm(peer, heardTerm); peer.voted = true
		:: else
		fi
	}
	me.role = (ok -> LEADING : me.role)
}

inline propose() {
	me.log = (me.log == 0 -> me.term : me.log + 8 * me.term);
	me.acks = 1 << m
}

inline append(n) {
	if
	:: n != m && votes(members[n]) && members[n].term <= me.term ->
		reachTerm(members[n], me.term);
		members[n].log = (holds(members[n].log, me.log) -> members[n].log : me.log);
		me.acks = (me.acks > 0 -> me.acks | 1 << n : 0)
	:: else
	fi
}

inline commit() {
	twice = !holds(me.log, promise) && !holds(promise, me.log);
	assert(!twice);
	reach(CAUGHT, wentBack && otherLog > 0 && among(0, me.acks) && me.term > otherTerm);
	promise = (holds(promise, me.log) -> promise : me.log)
}

/* Probes. A member that is starting answers too, but one that is set aside does not count. */

#ifdef NO_BLOCKING
#define enough(bare) majority(peers)
#else
#define enough(bare) (trusted && bare -> majority(peers) : count(peers) - 1 > MEMBERS / 2)
#endif

inline probe(bare) {
	ok = enough(bare); heardTerm = me.term; heardLog = 0;
	eachMember {
		if
		:: among(i, peers) && i != m ->
			ok = ok && !peer.unbound && peer.role != EMPTIED;
			heardTerm = (peer.term > heardTerm -> peer.term : heardTerm); heardLog = better(heardLog, peer.log)
		:: else
		fi
	}
	if
	:: ok && edgeAnswers ->
		me.heardOf = promise;
#ifndef NO_EDGE_TERM
		heardTerm = (lastTerm(promise) > heardTerm -> lastTerm(promise) : heardTerm)
#endif
	:: else
	fi;
	if
	:: ok && m == 0 && wentBack && OLD_DISK == BOUND ->
		blind = !(holds(me.log, otherLog) || holds(heardLog, otherLog) || holds(me.heardOf, otherLog)) ||
			heardTerm < otherTerm && lastTerm(me.heardOf) < otherTerm
	:: else
	fi
}

/* A silent member may lead, and count an ack that the disk has forgotten. So those who answer first move past its term. */
inline jump() {
	heardTerm++;
	eachMember {
		if
		:: among(i, peers) -> reachTerm(peer, heardTerm)
		:: else
		fi
	}
}

#ifdef NO_BARE_MAJORITY
#define BARE_START false
#else
#define BARE_START true
#endif

inline follow() {
	me.role = FOLLOWING;
#ifndef NO_JUMP
	if
	:: !trusted && peers != ALL -> jump()
	:: else
	fi;
#endif
#ifndef NO_DISCOUNT
	eachMember { peer.acks = (among(i, peers) -> peer.acks & ~(1 << m) : peer.acks) }
#endif
#ifndef NO_FLOOR
	me.floorLog = better(heardLog, me.heardOf);
#endif
#ifndef NO_TERM
	reachTerm(me, heardTerm);
#endif
	me.voted = true;
#ifdef NO_BEHIND_IS_FINE
	me.role = (holds(me.log, me.heardOf) -> FOLLOWING : EMPTIED)
#endif
}

inline start() {
	if
#ifndef NO_ASIDE
	:: me.unbound -> me.role = ASIDE
#endif
	:: else ->
		probe(BARE_START);
#ifdef NO_OWN_JUDGEMENT /* It waits for its node's edge, whose home this steward is. */
		best = false;
		eachMember { best = best || peer.role == LEADING }
		ok = ok && best;
#endif
		if
		:: ok -> follow()
		:: else
		fi
	fi
}

inline lowerFloor() {
#ifdef NO_BARE_LOWERING
	probe(false);
#else
	probe(true);
#endif
#ifdef NO_BLOCKING_LOWERING
	ok = true;
#endif
#ifndef NO_KNOWN_COMMIT
	heardLog = better(heardLog, me.heardOf);
#endif
	if
	:: ok && rank(heardLog) < rank(me.floorLog) -> reach(LOWERED, true); me.floorLog = heardLog
	:: else
	fi
}

/* Rejoining takes a new id, so here an emptied member stays out. */
inline discard() {
	ok = false;
	eachMember { ok = ok || peer.role == LEADING && majority(peer.acks & ~(1 << m)) }
	eachMember { ok = ok && (i == m || votes(peer)) }
#ifdef NO_KEEP_DATA
	ok = true;
#endif
	if
	:: ok -> reach(REJOINS, true); me.role = EMPTIED; me.log = 0; me.term = 0; me.floorLog = 0; me.heardOf = 0
	:: else
	fi;
	best = 0;
	eachMember { best = best | (peer.role == EMPTIED) << i }
	erased = majority(best);
	assert(!erased)
}

/* Faults. */

inline losePower() {
	losses++;
#ifdef NO_LASTING_ASIDE
	me.unbound = false;
#endif
	me.role = OFF; me.acks = 0
}

inline goBack() {
	best = me.term; me.term = otherTerm; otherTerm = best;
	best = me.log; me.log = otherLog; otherLog = best;
	me.voted = otherVoted; otherVoted = false; me.heardOf = 0; me.floorLog = 0;
	me.unbound = OLD_DISK == COPIED; wentBack = true
}

/* The faults end, and only the peers and the edge can be reached. Without a command they must be able to elect one of them. */
inline calm() {
	edgeAnswers = true;
	for (m : 0 .. MEMBERS - 1) {
		if
		:: among(m, peers) && me.role == OFF -> start()
#ifndef NO_LOWERING
		:: among(m, peers) && votes(me) -> lowerFloor()
#endif
		:: else
		fi
	}
	best = 0;
	eachMember { best = (among(i, peers) -> better(best, peer.log) : best) }
	eachMember {
		stuck = among(i, peers) && (!votes(peer) || rank(peer.floorLog) > rank(best));
		assert(!stuck)
	}
	reach(BARE, losses == MEMBERS && promise > 0 && peers != ALL);
	finish()
}

/* Every history that has ended is one state. */
inline finish() {
	eachMember {
		peer.term = 0; peer.log = 0; peer.floorLog = 0; peer.heardOf = 0; peer.acks = 0; peer.role = OFF; peer.voted = false; peer.unbound = false
	}
	promise = 0; losses = 0; otherTerm = 0; otherLog = 0; blind = true
}

/* A floor that the member's own log holds can never matter again, and is forgotten so that equal futures are one state. */
inline tidy() {
	if
	:: blind -> finish()
	:: else
	fi;
	eachMember { peer.floorLog = (peer.role == OFF || holds(peer.log, peer.floorLog) -> 0 : peer.floorLog) }
	m = 0; peers = 0; edgeAnswers = false
}

#define STEP(guard, action) :: d_step { guard -> action; tidy() }
#define mayGoBack (OLD_DISK != NOTHING && m == 0 && !wentBack)
#define quorate (among(m, peers) && majority(peers))

active proctype world() {
	d_step {
		eachMember { peer.term = 1; peer.voted = true; peer.role = FOLLOWING }
		members[1].role = LEADING
	}
end:
	do
	:: atomic {
		!blind;
		select(m : 0 .. MEMBERS - 1);
		if
		STEP(me.role == LEADING && (ENTRIES > 1 -> second(me.log) : me.log) == 0, propose())
		STEP(me.role == LEADING && majority(me.acks), commit())
		STEP(me.role != OFF && me.role != EMPTIED && losses < LOSSES, losePower())
		STEP(mayGoBack && otherTerm == 0, otherTerm = me.term; otherLog = me.log; otherVoted = me.voted)
		STEP(mayGoBack && otherTerm > 0 && me.role == OFF, goBack())
		STEP(CHANGES && me.role == OFF, me.unbound = true)
		STEP(me.role == ASIDE, discard())
		STEP(me.role == ASIDE && (m != 0 || !wentBack), me.unbound = false; me.role = OFF) /* An operator attests, truthfully. */
		:: me.role == LEADING -> select(peers : 0 .. MEMBERS - 1); skip; d_step { append(peers); tidy() }
		:: select(peers : 3 .. ALL);
			if
			STEP(quorate && votes(me) && me.term < TERMS, elect())
			STEP(quorate && me.role == OFF, start())
			STEP(quorate && me.role == OFF, edgeAnswers = true; start())
			STEP(quorate && me.role == FOLLOWING && me.floorLog > 0, lowerFloor())
			STEP(m == 0 && majority(peers) && OLD_DISK == NOTHING && !CHANGES, calm())
			:: else -> m = 0; peers = 0
			fi
		STEP(me.role == FOLLOWING && me.term < TERMS - 1, reachTerm(me, me.term + 1)) /* It hears of a campaign, and casts no vote. */
		fi;
		skip
	}
	od
}

/*
 * Which founder of a steward may vote without a probe. Three nodes found a Raft group with a log of one entry. The first node has two
 * machines, both of which run when the steward is ordered. README.md says what is left out.
 *
 * Any machine may be late or fall silent for good, so a copy that outlives its original is a disk that was put back.
 * An election, an append and a probe are each one step. Defining NO_<rule> removes a rule.
 */

#define FIRST 0 /* by init */
#define ADDED 1 /* by apply */
#define REFOUNDED 2
#ifndef KIND
#define KIND ADDED
#endif
#ifndef FAULTS
#define FAULTS 1 /* reboots, lost disks and copies */
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef TRUSTED
#define TRUSTED 0 /* whether disks are bound, and so never copied unseen */
#endif
#ifndef MIXED
#define MIXED 0 /* whether any process, the Arbiter's leader included, may be of feature version 5 */
#endif
#ifndef LONE
#define LONE 0 /* whether the first node is the Arbiter's only voter, so that each of its machines may lead one */
#endif

#define TWIN 3 /* the first node's other machine */
#define CLOSED 15 /* a bid that no disk has */

mtype = { EMPTY, BIDDING, PROBING, FOLLOWING, LEADING, GONE };

typedef Machine {
	mtype role;
	byte bid, term, log, floorLog;
	byte incarnation; /* the latest that it knows of the first node's */
	byte acks; /* by node, as bits */
	bool voted, unproven;
	bool owes; /* its floor stands for what it may have forgotten */
	bool early; /* the process is older than the order */
	bool drew; /* the process made the empty replica */
	bool exempt /* it is of version 5, and made the replica first */
}

Machine machines[4];
byte winner[3]; /* the Arbiter's books */
bool arbiterRefounded;
byte promise; /* what an edge was told is committed */
byte faults, bids, incarnations;
byte founder; /* the bid with which the first node's replica has run */

bool twice, doubled;
mtype = { BARE, REBOOTED, SUCCEEDED }; /* to be reached */

byte m, peers; /* These hold nothing between steps. */
hidden byte i, ok, live, gone, unfounded, heardTerm, heardLog, heardIncarnation;

#include "reach.h"

#define me machines[m]
#define peer machines[i]
#define other machines[TWIN - m]
#define eachMachine for (i : 0 .. TWIN)
#define node(k) ((k) % TWIN)
#define among(k, set) (((set) >> (k)) & 1)
#define majority(nodes) (among(0, nodes) + among(1, nodes) + among(2, nodes) > 1)
#define votes(k) (k.role == FOLLOWING || k.role == LEADING)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define entry(term, leader) (4 * (term) + (leader))
#define rank(log) ((log) / 4)
#define superseded(a, b) (node(a) == 0 && machines[a].incarnation < machines[b].incarnation)
#define heed(a, b) (!superseded(a, b) && !superseded(b, a))

inline reachTerm(k, to) {
	if
	:: to > k.term -> k.term = to; k.voted = false; k.acks = 0; k.role = (k.role == LEADING -> FOLLOWING : k.role)
	:: else
	fi
}

/* Raft. */

inline elect() {
	ok = true;
	eachMachine {
		ok = ok && (!among(i, peers) || votes(peer) && heed(m, i) && (peer.term <= me.term || peer.term == me.term + 1 && !peer.voted) &&
			rank(me.log) >= rank(peer.log) && rank(me.log) >= rank(peer.floorLog))
	}
	heardTerm = me.term + 1;
	eachMachine {
		if
		:: ok && among(i, peers) -> reachTerm(peer, heardTerm); peer.voted = true; me.incarnation = max(me.incarnation, peer.incarnation)
		:: else
		fi
	}
	if
	:: ok && me.log == 0 -> me.role = LEADING; me.log = entry(me.term, m); me.acks = 1 << node(m)
	:: else
	fi
}

inline append(k) {
	reachTerm(machines[k], me.term);
	machines[k].log = me.log;
	me.acks = me.acks | 1 << node(k)
}

inline commit() {
	twice = promise != 0 && promise != me.log;
	assert(!twice);
	reach(BARE, machines[2].role == EMPTY);
	reach(REBOOTED, machines[2].role == EMPTY && machines[TWIN].role == EMPTY && !machines[0].early && !machines[1].early);
	reach(SUCCEEDED, m == TWIN && machines[0].role == LEADING);
	promise = me.log
}

/* A probe. A founder that may yet start is silent, but for one of version 5 that says it cannot save. */

inline hear() {
	ok = true; live = 0; gone = 0; unfounded = 0; heardTerm = me.term; heardLog = 0; heardIncarnation = me.incarnation;
	eachMachine {
		if
		:: !among(i, peers) || i == m
		:: else ->
			ok = ok && !superseded(i, m);
			live = live + (peer.role == PROBING || votes(peer));
			gone = gone + (peer.role == GONE);
			unfounded = unfounded + (peer.role == EMPTY || peer.role == BIDDING);
			heardTerm = max(heardTerm, peer.term); heardLog = max(heardLog, peer.log); heardIncarnation = max(heardIncarnation, peer.incarnation)
		fi
	}
}

#define declined (me.exempt && KIND == ADDED && live == 1 && unfounded == 1 && heardLog == 0)

/* Whether the prober's new incarnation passes its twin's. One that is told of a later one doubts its disk. */
#ifdef NO_SMALL_STEP
#define leaps true
#else
#define leaps me.unproven
#endif

inline probe() {
	hear();
	me.unproven = me.unproven || !leaps && node(m) == 0 && heardIncarnation > me.incarnation;
	if
	:: live == 2 || live == 1 && !me.unproven
	:: else ->
		ok = ok && (live + gone == 2 || declined);
		heardTerm++; /* the second round */
		heardLog = (me.exempt -> heardLog : max(heardLog, promise)) /* the canvass */
	fi;
	if
	:: ok ->
		incarnations = incarnations + (node(m) == 0 && leaps);
		me.incarnation = (node(m) == 0 && leaps -> incarnations : heardIncarnation);
		eachMachine {
			if
			:: among(i, peers) && (peer.role == PROBING || votes(peer)) ->
				peer.incarnation = (node(m) == 0 -> me.incarnation : peer.incarnation);
				peer.acks = peer.acks & ~(1 << node(m));
				if
				:: i == m || me.unproven && live < 2 -> reachTerm(peer, heardTerm)
				:: else
				fi
			:: else
			fi
		}
		me.role = FOLLOWING; me.floorLog = heardLog; me.voted = me.term > 0; me.exempt = false;
		me.owes = me.unproven && heardLog != 0; me.unproven = false
	:: else
	fi
}

/* Founding. */

#ifdef NO_AGE
#define foundedFirst me.drew
#else
#define foundedFirst (me.drew && me.early)
#endif

inline start(first, doubtful, version) {
	if
	:: version == 5 -> me.role = PROBING; me.unproven = true; me.exempt = KIND != FIRST && foundedFirst
	:: else -> me.role = (first -> FOLLOWING : PROBING); me.unproven = me.role == PROBING && doubtful
	fi;
	me.drew = false
}

#ifdef NO_FIRST_PROBE
#define needsNoProbe true
#else
#define needsNoProbe (KIND == REFOUNDED && foundedFirst)
#endif
#ifdef NO_EMPTY_DOUBT
#define EMPTY_DOUBT (!TRUSTED)
#else
#define EMPTY_DOUBT true
#endif
#ifdef NO_ORDER
#define mayFound true
#else
#define mayFound (KIND != REFOUNDED || m != TWIN || !me.early) /* An order reaches one process, but a later one may be shown it again. */
#endif

inline found(version) {
	me.drew = true;
	if
	:: KIND == ADDED -> bids = bids + (node(m) == 0); me.bid = (node(m) == 0 -> bids : 1); me.role = BIDDING
	:: else -> start(needsNoProbe, EMPTY_DOUBT, version)
	fi
}

#ifdef NO_BID
#define wins true
#else
#define wins (winner[node(m)] == me.bid || ownArbiter)
#endif
#define ownArbiter (LONE && node(m) == 0)
#if defined(NO_LONE_DOUBT)
#define rivalled arbiterRefounded
#elif defined(NO_REFOUNDED_DOUBT)
#define rivalled ownArbiter
#else
#define rivalled (arbiterRefounded || ownArbiter)
#endif
#ifdef NO_OWN_BID
#define drewTheBid true
#else
#define drewTheBid foundedFirst
#endif
#ifdef NO_SAVED_BID_DOUBT
#define doubtfulBid rivalled
#else
#define doubtfulBid (rivalled || !TRUSTED)
#endif

inline chosen(version) {
	if
	:: wins ->
		doubled = !MIXED && !LONE && node(m) == 0 && founder != 0 && founder != me.bid;
		assert(!doubled);
		founder = (node(m) == 0 -> me.bid : founder);
		start((drewTheBid && !rivalled), doubtfulBid, version)
	:: else -> me.role = GONE; me.drew = false
	fi;
	me.bid = 0
}

inline refoundArbiter(places) {
	arbiterRefounded = true;
	for (i : 0 .. 2) { winner[i] = places }
}

/* Faults. */

#ifdef NO_DEBT
#define inDebt false
#else
#define inDebt (me.owes && rank(me.log) < rank(me.floorLog))
#endif

inline reboot() {
	faults++;
	me.role = (votes(me) -> PROBING : me.role);
	me.unproven = me.role == PROBING && (me.unproven || !TRUSTED || inDebt);
	me.floorLog = 0; me.owes = false; me.acks = 0; me.early = false; me.drew = false; me.exempt = false
}

/* An empty folder founds nothing, but one from init's files takes itself for old enough. */
inline loseDisk(to) {
	me.role = to; me.bid = 0; me.term = 0; me.log = 0; me.incarnation = 0; me.voted = false;
	reboot()
}

inline copy() {
	me.role = other.role; me.bid = other.bid; me.term = other.term; me.log = other.log;
	me.incarnation = other.incarnation; me.voted = other.voted; me.unproven = other.unproven;
	reboot()
}

#ifdef NO_CLOSING
#define FORGETS true
#else
#define FORGETS MIXED
#endif

#define STEP(guard, action) :: d_step { guard -> action; m = 0; peers = 0 }
#define answered (me.role == BIDDING && (winner[node(m)] != 0 || ownArbiter))
#define quorate (among(m, peers) && !(among(0, peers) && among(TWIN, peers)) && peers != 1 << m)
#define appends(k) (me.role == LEADING && node(k) != node(m) && votes(machines[k]) && machines[k].term <= me.term && heed(m, k))

active proctype world() {
	d_step {
		eachMachine { peer.role = EMPTY; peer.early = true }
		skip
	}
end:
	do
	:: atomic {
		select(m : 0 .. TWIN);
		if
		STEP(me.role == EMPTY && mayFound, found(6))
		STEP(me.role == EMPTY && mayFound && MIXED, found(5))
		STEP(me.role == EMPTY && KIND == REFOUNDED, me.role = GONE) /* The order has missed it. */
		STEP(me.role == BIDDING && !answered, winner[node(m)] = me.bid)
		STEP(answered, chosen(6))
		STEP(answered && MIXED, chosen(5))
		STEP(m == 0 && KIND == ADDED && !arbiterRefounded, refoundArbiter(CLOSED))
		STEP(m == 0 && KIND == ADDED && !arbiterRefounded && FORGETS, refoundArbiter(0))
		STEP(appends(0), append(0))
		STEP(appends(1), append(1))
		STEP(appends(2), append(2))
		STEP(appends(TWIN), append(TWIN))
		STEP(me.role == LEADING && majority(me.acks), commit())
		STEP(faults < FAULTS && me.role != GONE, reboot())
		STEP(faults < FAULTS && node(m) == 0, loseDisk(EMPTY))
		STEP(faults < FAULTS && node(m) == 0, loseDisk(GONE))
		STEP(faults < FAULTS && node(m) == 0 && !TRUSTED, copy())
		:: select(peers : 3 .. 14);
			if
			STEP(quorate && votes(me) && me.term < TERMS, elect())
			STEP(quorate && me.role == PROBING, probe())
			:: else -> m = 0; peers = 0
			fi
		fi;
		skip
	}
	od
}

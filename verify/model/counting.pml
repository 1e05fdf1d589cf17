/*
 * How a ledger counts quota on one link and on one class's limit, while capacities, ttls and
 * limits change, disks are lost and the steward is refounded. README.md says what is left out.
 *
 * Edge 0 has reservations and loses disks. Edge 1 only holds quota. Every reservation is of the
 * limited class, which is the worst case. Times are kept as what is left of them, and 0 has passed.
 *
 * LOSSES, REFOUND, LIMIT, RESIZE and TTL choose what may happen. Defining NO_<rule> removes a rule.
 */

#ifndef LOSSES
#define LOSSES 0
#endif
#define LINK 0
#define CLASS 1
#define UNKNOWN 9 /* more than any capacity */
#define LONGEST 2   /* the longest term of any plan */
#define FOUNDING 2 /* the name of the fence that a refounding makes; 0 and 1 are incarnations */
#define NO_ORDER 3

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* A charge, or what a process may spend. */
typedef Sum {
	byte on[2], ends
}

/* The plan. */
byte capacity[2];
byte term = LONGEST;
#define limited (capacity[CLASS] != UNKNOWN)

/* The ledger, as committed. */
Sum account[2];
bool opened[2];    /* the edge has an account in this generation */
byte incarnation;  /* of edge 0's account */
Sum fence[2];      /* edge 0's, by incarnation */
Sum founding[2];   /* by edge */
bool refounded;

/* The edges. */
Sum quota[2];
bool aware[2];     /* its plan has the limit */
bool moved[2];     /* it follows the refounded steward */
byte losses;
byte used, expiry; /* by what this incarnation has answered for */
byte restored, restoredExpiry; /* by the rest of its book; the edge knows only the sum */
bool settled = true; /* its log says that since its last break it has seen no fence, with use that fitted */
byte order = NO_ORDER; /* the fence that an operator has told it to end */
byte named;        /* the machines that the operator has spoken for, as bits */
bool shrunk;       /* this incarnation has had the refounding's fence shrunk */

/* A declaration may be delayed and repeated. */
Sum declared[2];
bool sent[2], unsettled;

/* The world. */
typedef Exposure {
	byte use[2 * LONGEST]
}
Exposure replaced[2]; /* what each machine that edge 0 left may still use, by resource and time */
byte spoken;          /* for these, as bits, an operator's word has been used: they use only what was restored */
byte before[2];       /* what could be spent before this step */

bool uncovered, overgranted;
mtype = { OVERDRAWN, TWO_ENDED, KEPT }; /* to be reached */
hidden byte e, r, when, need, held, total;

#include "reach.h"

#define follows(e) (moved[e] == refounded && opened[e] && (e == 1 || incarnation == losses))
#define taken(e) (e == 0 -> used + restored : 0)
#define share(e, r) quota[e].on[(aware[e] -> r : LINK)]
#define lastExpiry max(expiry, restoredExpiry)
#define at(s, r, when) (s.ends >= when -> s.on[r] : 0)
#define spendable(e, r, when) (aware[e] && r == CLASS -> min(at(quota[e], LINK, when), at(quota[e], CLASS, when)) : at(quota[e], LINK, when))
#define usedBy(n, r, when) replaced[n].use[r * LONGEST + when - 1]
#define usedByAll(bits, r, when) (((bits) & 1) * usedBy(0, r, when) + ((bits) >> 1) * usedBy(1, r, when))
#define flowing(r, when) ((expiry >= when -> used : 0) + (restoredExpiry >= when -> min(restored, usedByAll(spoken, r, when)) : 0))
#define exposed(e, r, when) max((e == 0 -> flowing(r, when) : 0), spendable(e, r, when))
#define left(e, r, when) (e == 0 -> usedByAll(3 - spoken, r, when) : 0)
#define fencedAt(e, r, when) (at(founding[e], r, when) + (e == 0 -> at(fence[0], r, when) + at(fence[1], r, when) : 0))
#define charges(r) (account[0].on[r] + account[1].on[r] + fencedAt(0, r, 1) + fencedAt(1, r, 1))
#define fits(r, more) (r == CLASS && !limited || charges(r) + more <= capacity[r])
#define hasFence (fence[0].ends + fence[1].ends + founding[0].ends > 0)

#define set(s, link, class, time) s.on[LINK] = link; s.on[CLASS] = class; s.ends = time
#define clear(s) set(s, 0, 0, 0)

inline age(time) {
	time = (time > 0 -> time - 1 : 0)
}

inline lapse(s) {
	age(s.ends);
	if
	:: s.ends == 0 -> clear(s)
	:: else
	fi
}

/* The invariant, after every step. */
inline check() {
	for (r : LINK .. CLASS) {
		total = 0;
		for (e : 0 .. 1) {
			for (when : 1 .. LONGEST) {
				need = (limited -> r : LINK);
				uncovered = exposed(e, need, when) + left(e, need, when) > at(account[e], need, when) + fencedAt(e, need, when);
				assert(!uncovered)
			}
			/* Quota counts although the edge has not heard of it, or lacks the link's to go with it. */
			held = (follows(e) -> account[e].on[need] : at(quota[e], (aware[e] -> need : LINK), 1));
			held = max(exposed(e, need, 1), held) + left(e, need, 1);
			/* So does a fence of known amount, which an operator may turn into quota. */
			total = total + max(held, account[e].on[need] + (e == 0 -> fence[0].on[need] + fence[1].on[need] : 0))
		}
		overgranted = total > max(capacity[r], before[r]);
		assert(!overgranted);
		before[r] = total
	}
	reach(OVERDRAWN, spoken > 0 && !hasFence && restored > account[0].on[LINK])
}

inline dropOrder() {
	order = NO_ORDER; named = 0
}

/* The ledger's operations. */

inline grant(e, r) {
	account[e].on[r]++
}

/* A check-in gets a horizon that covers the last expiry in the edge's book. */
#ifdef NO_COVERING_HORIZON
#define firstHorizon(e) term
#else
#define firstHorizon(e) max(term, (e == 0 -> lastExpiry : 0))
#endif

inline checkIn() {
	set(fence[incarnation], account[0].on[LINK], account[0].on[CLASS], account[0].ends);
	if
	:: fence[incarnation].ends == 0 || fence[incarnation].on[LINK] + fence[incarnation].on[CLASS] == 0 -> clear(fence[incarnation])
	:: else
	fi;
	set(account[0], 0, 0, max(account[0].ends, firstHorizon(0)));
	incarnation = losses
}

inline takeDeclaration(e) {
	if
#ifdef NO_OLD_HORIZON
	:: founding[e].ends > 0 ->
#else
	:: founding[e].ends > 0 && declared[e].ends > 0 ->
#endif
		set(account[e], declared[e].on[LINK], (limited -> declared[e].on[CLASS] : 0), max((declared[e].on[LINK] > 0 -> founding[e].ends : 0), firstHorizon(e)))
	:: else -> set(account[e], 0, 0, firstHorizon(e))
	fi;
	opened[e] = true;
	if
#ifndef NO_PROOF
	:: e == 0 && unsettled
#endif
	:: else -> clear(founding[e])
	fi
}

inline useWord() {
	spoken = spoken | named;
	reach(TWO_ENDED, spoken == 3 && named == 1 && restored > 0);
	dropOrder()
}

inline endFence() {
	account[0].on[LINK] = account[0].on[LINK] + fence[order].on[LINK];
#ifndef NO_MOVE_LIMIT
	account[0].on[CLASS] = account[0].on[CLASS] + fence[order].on[CLASS];
#endif
	account[0].ends = max(account[0].ends, fence[order].ends);
#ifdef NO_ONE_FENCE
	clear(fence[1 - order]);
#endif
	clear(fence[order]);
	useWord()
}

/* A refounding's fence shrinks to what the edge lists, which is how far it is overdrawn. */
#define lacking(r) (taken(0) > share(0, r) -> taken(0) - share(0, r) : 0)

inline shrinkFounding() {
	hear(0);
	founding[0].on[LINK] = min(founding[0].on[LINK], lacking(LINK));
	founding[0].on[CLASS] = min(founding[0].on[CLASS], lacking(CLASS));
	shrunk = true;
	useWord()
}

#ifdef NO_KEEP_FIT
#define keepable shrunk
#elif defined(NO_KEEP_ORDER)
#define keepable (fits(LINK, 0) && fits(CLASS, 0))
#else
#define keepable (shrunk && fits(LINK, 0) && fits(CLASS, 0))
#endif

inline keep() {
	reach(KEPT, founding[0].on[LINK] > 0);
	account[0].on[LINK] = account[0].on[LINK] + founding[0].on[LINK];
	account[0].on[CLASS] = account[0].on[CLASS] + (limited -> founding[0].on[CLASS] : 0);
	account[0].ends = max(account[0].ends, founding[0].ends);
	clear(founding[0]); shrunk = false
}

inline addLimit() {
	capacity[CLASS] = 1;
	for (e : 0 .. 1) {
		account[e].on[CLASS] = account[e].on[LINK];
#ifndef NO_SEED_FENCES
		fence[e].on[CLASS] = fence[e].on[LINK];
#endif
		founding[e].on[CLASS] = founding[e].on[LINK]
	}
}

inline refound() {
	refounded = true;
	for (e : 0 .. 1) {
		clear(account[e]); clear(fence[e]);
		opened[e] = false;
#if defined(NO_UNKNOWN)
		set(founding[e], capacity[LINK], capacity[CLASS], LONGEST)
#elif defined(NO_REACH)
		set(founding[e], UNKNOWN, UNKNOWN, term)
#else
		set(founding[e], UNKNOWN, UNKNOWN, LONGEST)
#endif
	}
}

/* The edges' steps. */

#ifdef NO_FIT_LIMIT
#define useFits(more) (taken(0) + more <= share(0, LINK))
#else
#define useFits(more) (taken(0) + more <= min(share(0, LINK), share(0, CLASS)))
#endif

#if defined(NO_SETTLE_FIT)
#define settles (!hasFence)
#elif defined(NO_SETTLE_FENCE)
#define settles useFits(0)
#else
#define settles (!hasFence && useFits(0) && lastExpiry <= quota[0].ends)
#endif

inline hear(e) {
	set(quota[e], account[e].on[LINK], account[e].on[CLASS], account[e].ends);
	settled = settled || e == 0 && settles
}

inline declare(e) {
	moved[e] = true; sent[e] = true;
	if
	:: e == 0 ->
		unsettled = !settled;
#ifdef NO_FENCE_NAME
		order = (order == NO_ORDER -> NO_ORDER : FOUNDING)
#else
		dropOrder()
#endif
	:: else
	fi;
#if defined(NO_QUOTA_ONLY)
	held = taken(e);
#elif defined(NO_SETTLED_USE)
	held = 0;
#else
	held = (settled -> taken(e) : 0);
#endif
	when = (held > 0 -> max(quota[e].ends, lastExpiry) : quota[e].ends);
#ifdef NO_SLACK
	set(declared[e], held, held, when)
#else
	set(declared[e], max(held, share(e, LINK)), max(held, share(e, CLASS)), when)
#endif
}

/* A start continues. Its log does not have its quota, but a settled one shows that its use fitted. */
inline reboot() {
	if
#ifndef NO_SETTLED_USE
	:: settled -> set(quota[0], min(quota[0].on[LINK], taken(0)), min(quota[0].on[CLASS], taken(0)), min(quota[0].ends, lastExpiry))
#endif
	:: else -> clear(quota[0])
	fi
}

/* The old machine may go on, and may have heard of all that was committed. The new one restores reservations that may have ended since. */
inline lose(rate) {
	for (r : LINK .. CLASS) {
		for (when : 1 .. LONGEST) {
			need = (limited -> r : LINK);
			usedBy(losses, r, when) = max(exposed(0, need, when), (follows(0) -> at(account[0], need, when) : 0));
			usedBy(0, r, when) = (losses == 1 && spoken > 0 -> 0 : usedBy(0, r, when))
		}
	}
	restoredExpiry = (rate > 0 -> max(quota[0].ends, lastExpiry) : 0);
	restored = (restoredExpiry > 0 -> rate : 0);
	losses++;
	clear(quota[0]);
	used = 0; expiry = 0; settled = false; shrunk = false; spoken = 0;
	dropOrder()
}

/* A repeat, an Extend or a Modify of a restored reservation. */
inline confirm() {
	restored--; restoredExpiry = (restored > 0 -> restoredExpiry : 0);
	used++; expiry = max(expiry, 1)
}

inline tick() {
	for (e : 0 .. 1) {
		age(account[e].ends); age(quota[e].ends); age(declared[e].ends);
		lapse(fence[e]); lapse(founding[e]);
		for (r : LINK .. CLASS) { usedBy(e, r, 1) = usedBy(e, r, 2); usedBy(e, r, 2) = 0 }
	}
	shrunk = shrunk && founding[0].ends > 0;
	age(expiry); age(restoredExpiry);
	used = (expiry > 0 -> used : 0);
	restored = (restoredExpiry > 0 -> restored : 0)
}

#ifdef NO_OLD_PLAN
#define grantable(e, r) (follows(e) && (r == LINK || limited) && fits(r, 1))
#else
#define grantable(e, r) (follows(e) && (r == LINK || limited) && fits(r, 1) && aware[e] == limited)
#endif
#ifdef NO_SEED_KEPT
#define knows(e) true
#else
#define knows(e) aware[e]
#endif
#ifdef NO_ONCE
#define welcome(e) (sent[e] && (e == 1 || !opened[0] || incarnation == losses))
#else
#define welcome(e) (sent[e] && !opened[e])
#endif

byte declaredBy; /* the incarnation whose declaration is on its way */

#define STEP(guard, action) :: d_step { guard -> action; check(); skip }
#define EDGE(e) \
	STEP(grantable(e, LINK), grant(e, LINK)) \
	STEP(grantable(e, CLASS), grant(e, CLASS)) \
	STEP(follows(e), hear(e)) \
	STEP(follows(e) && aware[e] != limited, aware[e] = true; hear(e)) \
	STEP(follows(e), account[e].ends = max(account[e].ends, term)) \
	STEP(follows(e) && quota[e].on[LINK] > taken(e) && account[e].on[LINK] >= quota[e].on[LINK], quota[e].on[LINK]--; account[e].on[LINK]--) \
	STEP(follows(e) && knows(e) && quota[e].on[CLASS] > taken(e) && account[e].on[CLASS] >= quota[e].on[CLASS], quota[e].on[CLASS]--; account[e].on[CLASS]--) \
	STEP(opened[e] && account[e].ends == 0, clear(account[e])) \
	STEP(refounded && !moved[e], declare(e); declaredBy = (e == 0 -> losses : declaredBy)) \
	STEP(welcome(e), takeDeclaration(e); incarnation = (e == 0 -> declaredBy : incarnation))

active proctype world() {
	d_step {
		capacity[LINK] = 2; capacity[CLASS] = UNKNOWN;
		opened[0] = true; opened[1] = true
	}
	do
	EDGE(0)
	EDGE(1)
	STEP(true, tick())

	/* A Reserve, or a Modify that raises a rate; an Extend; a Release, or a Modify that lowers one. */
	STEP(quota[0].ends > 0 && useFits(1), used++; expiry = max(expiry, 1))
	STEP(used > 0 && expiry < quota[0].ends && useFits(0), expiry++)
	STEP(used > 0, used--; expiry = (used > 0 -> expiry : 0))
	STEP(restored > 0 && quota[0].ends > 0 && useFits(0), confirm())

	STEP(losses < LOSSES, lose(0))
	STEP(losses < LOSSES, lose(1))
	STEP(losses < LOSSES, lose(2))
	STEP(moved[0] == refounded && opened[0] && incarnation < losses, checkIn())
	STEP(moved[0] && !opened[0] && declaredBy < losses, opened[0] = true; incarnation = losses; account[0].ends = firstHorizon(0))

	/* The operator names one fence, and the word covers the machines behind that fence alone. */
	STEP(follows(0) && order == NO_ORDER && fence[0].ends > 0, order = 0; named = 1)
	STEP(follows(0) && order == NO_ORDER && fence[1].ends > 0, order = 1; named = 2)
	STEP(follows(0) && order == NO_ORDER && founding[0].ends > 0, order = FOUNDING; named = (1 << losses) - 1)
	STEP(follows(0) && order < FOUNDING && fence[order % 2].ends > 0, endFence())
	STEP(follows(0) && order == FOUNDING && founding[0].ends > 0, shrinkFounding())

#ifdef REFOUND
	STEP(!refounded, refound())
	STEP(follows(0) && founding[0].ends > 0 && keepable, keep())
	STEP(refounded && !moved[0], reboot())
#endif
#ifdef LIMIT
	STEP(!limited, addLimit())
#endif
#ifdef RESIZE
	STEP(true, capacity[LINK] = 3 - capacity[LINK])
#endif
#ifdef TTL
	STEP(true, term = 3 - term)
#endif
	od
}

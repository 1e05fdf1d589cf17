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
byte used, expiry;
byte restored, restoredExpiry;
bool fenced;       /* edge 0 knows of no end to its fences */
byte order = NO_ORDER; /* the fence that an operator has told it to end */
bit named;         /* the incarnation whose machine the operator has spoken for */
bool sole;         /* the edge had no other fence then */
bool vouched;      /* the operator has spoken for every machine that edge 0 left */
bool ended;        /* the ledger has carried that out */

/* A declaration may be delayed and repeated. */
Sum declared[2];
bool sent[2], doubtful;

/* The world. */
Sum replaced[2];   /* what the machines that edge 0 left may still use */
bool flowing;      /* the restored reservations carry traffic that no replaced machine answers for */
byte before[2];    /* what could be spent before this step */

bool uncovered, overgranted, recovered;
hidden byte e, r, t, need, held, total;

#define follows(e) (moved[e] == refounded && opened[e] && (e == 1 || incarnation == losses))
#define taken(e) (e == 0 -> used + (order != NO_ORDER -> restored : 0) : 0)
#define room(e, r) (quota[e].on[(aware[e] -> r : LINK)] > taken(e))
#define at(s, r, t) (s.ends >= t -> s.on[r] : 0)
#define spendable(e, r, t) (aware[e] && r == CLASS -> min(at(quota[e], LINK, t), at(quota[e], CLASS, t)) : at(quota[e], LINK, t))
#define own(e, r, t) max((e == 0 && expiry >= t -> used : 0), spendable(e, r, t))
#define kept(e, t) (e == 0 && flowing && restoredExpiry >= t -> restored : 0)
#define exposed(e, r, t) (own(e, r, t) + kept(e, t))
#define left(e, r, t) (e == 0 -> at(replaced[0], r, t) + at(replaced[1], r, t) : 0)
#define fencedAt(e, r, t) (at(founding[e], r, t) + (e == 0 -> at(fence[0], r, t) + at(fence[1], r, t) : 0))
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
			for (t : 1 .. LONGEST) {
				need = (limited -> r : LINK);
				uncovered = exposed(e, need, t) + left(e, need, t) > at(account[e], need, t) + fencedAt(e, need, t);
				assert(!uncovered)
			}
			/* Quota counts although the edge has not heard of it, or lacks the link's to go with it. */
			held = (follows(e) -> account[e].on[need] : at(quota[e], (aware[e] -> need : LINK), 1));
			total = total + max(exposed(e, need, 1), held) + left(e, need, 1)
		}
		overgranted = total > max(capacity[r], before[r]);
		assert(!overgranted);
		before[r] = total
	}
}

/* The ledger's operations. */

inline grant(e, r) {
	account[e].on[r]++
}

inline checkIn() {
	set(fence[incarnation], account[0].on[LINK], account[0].on[CLASS], account[0].ends);
	if
	:: fence[incarnation].ends == 0 || fence[incarnation].on[LINK] + fence[incarnation].on[CLASS] == 0 -> clear(fence[incarnation])
	:: else
	fi;
	set(account[0], 0, 0, term);
	incarnation = losses
}

inline takeDeclaration(e) {
	if
#ifdef NO_OLD_HORIZON
	:: founding[e].ends > 0 ->
#else
	:: founding[e].ends > 0 && declared[e].ends > 0 ->
#endif
		set(account[e], declared[e].on[LINK], (limited -> declared[e].on[CLASS] : 0), max(declared[e].ends, term))
	:: else -> set(account[e], 0, 0, term)
	fi;
	opened[e] = true;
	if
#ifndef NO_PROOF
	:: e == 0 && doubtful
#endif
	:: else -> clear(founding[e])
	fi
}

#define ordered(r) (order == FOUNDING -> at(founding[0], r, 1) : at(fence[order % 2], r, 1))
#ifdef NO_KEEP_FIT
#define keepable true
#else
#define keeps(r) (order != FOUNDING && restored <= ordered(r) || fits(r, restored - ordered(r)))
#define keepable (restored == 0 || keeps(LINK) && keeps(CLASS))
#endif

inline endFence() {
#ifdef NO_ONE_FENCE
	clear(fence[0]); clear(fence[1]);
#endif
	if
	:: order == FOUNDING -> clear(founding[0])
	:: else -> clear(fence[order])
	fi;
	account[0].on[LINK] = account[0].on[LINK] + restored;
#ifdef NO_KEEP_LIMIT
	account[0].on[CLASS] = account[0].on[CLASS] + (aware[0] -> restored : 0);
#else
	account[0].on[CLASS] = account[0].on[CLASS] + (limited -> restored : 0);
#endif
#ifndef NO_KEEP_DEADLINE
	account[0].ends = max(account[0].ends, restoredExpiry);
#endif
	ended = true;
	flowing = restored > 0;
	if
	:: vouched -> clear(replaced[0]); clear(replaced[1])
	:: else -> clear(replaced[named])
	fi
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

inline hear(e) {
	set(quota[e], account[e].on[LINK], account[e].on[CLASS], account[e].ends);
	if
	:: e == 0 && ended ->
		recovered = restored > 0 && refounded;
		used = used + restored; expiry = max(expiry, restoredExpiry);
		restored = 0; restoredExpiry = 0; flowing = false; order = NO_ORDER; named = 0; sole = false; vouched = false; ended = false
	:: else
	fi;
	fenced = (e == 0 -> hasFence : fenced)
}

inline declare(e) {
	moved[e] = true; sent[e] = true;
	if
	:: e == 0 ->
		doubtful = fenced; ended = false;
#ifdef NO_FENCE_NAME
		order = (order == NO_ORDER -> NO_ORDER : FOUNDING)
#else
		order = (order != NO_ORDER && sole -> FOUNDING : NO_ORDER)
#endif
	:: else
	fi;
	held = (e == 0 -> used : 0);
#ifdef NO_SLACK
	set(declared[e], held, held, quota[e].ends)
#else
	set(declared[e], max(held, quota[e].on[LINK]), max(held, quota[e].on[(aware[e] -> CLASS : LINK)]), quota[e].ends)
#endif
}

/* The old machine may go on, and the new one restores reservations that may have ended since. */
inline lose(rate) {
	if
	:: follows(0) -> /* It may have heard of all that was committed. */
		set(replaced[losses], account[0].on[LINK], account[0].on[(limited -> CLASS : LINK)], account[0].ends)
	:: else ->
		set(replaced[losses], exposed(0, LINK, 1), exposed(0, CLASS, 1), max(max(quota[0].ends, expiry), (flowing -> restoredExpiry : 0)))
	fi;
	restoredExpiry = (rate > 0 -> max(quota[0].ends, restoredExpiry) : 0);
	restored = (restoredExpiry > 0 -> rate : 0);
	losses++;
	clear(quota[0]);
	used = 0; expiry = 0; fenced = true; flowing = false; order = NO_ORDER; named = 0; sole = false; vouched = false; ended = false
}

inline tick() {
	for (e : 0 .. 1) {
		age(account[e].ends); age(quota[e].ends); age(declared[e].ends);
		lapse(fence[e]); lapse(founding[e]); lapse(replaced[e])
	}
	age(expiry); age(restoredExpiry);
	used = (expiry > 0 -> used : 0);
	restored = (restoredExpiry > 0 -> restored : 0);
	flowing = flowing && restored > 0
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
#ifdef NO_MODIFY_CHARGE
#define mayChange (restored > 0 && order == NO_ORDER && quota[0].ends > 0)
#else
#define mayChange (restored > 0 && order == NO_ORDER && quota[0].ends > 0 && room(0, LINK) && room(0, CLASS))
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
	STEP(quota[0].ends > 0 && room(0, LINK) && room(0, CLASS), used++; expiry = max(expiry, 1))
	STEP(used > 0 && expiry < quota[0].ends, expiry++)
	STEP(used > 0, used--; expiry = (used > 0 -> expiry : 0))
	STEP(mayChange && !flowing, restored--; restoredExpiry = (restored > 0 -> restoredExpiry : 0); used++; expiry = max(expiry, 1))

	STEP(losses < LOSSES, lose(0))
	STEP(losses < LOSSES, lose(1))
	STEP(losses < LOSSES, lose(2))
	STEP(moved[0] == refounded && opened[0] && incarnation < losses, checkIn())
	STEP(moved[0] && !opened[0] && declaredBy < losses, opened[0] = true; incarnation = losses; account[0].ends = term)

	/* The operator names one fence, and the word covers the machines behind that fence alone. */
	STEP(follows(0) && order == NO_ORDER && fence[0].ends > 0, order = 0; named = 0; sole = fence[1].ends + founding[0].ends == 0)
	STEP(follows(0) && order == NO_ORDER && fence[1].ends > 0, order = 1; named = 1; sole = fence[0].ends + founding[0].ends == 0)
	STEP(follows(0) && order == NO_ORDER && founding[0].ends > 0, order = FOUNDING; vouched = true)
	STEP(follows(0) && order != NO_ORDER && !ended && ordered(LINK) + ordered(CLASS) > 0 && keepable, endFence())

#ifdef REFOUND
	STEP(!refounded, refound())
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
#ifdef REACH
	:: assert(!recovered)
#endif
	od
}

/*
 * A link's root lends capacity to one deputy. Either may elect another leader, be refounded, or go back to
 * any state that no edge can refute. README.md says what is left out.
 *
 * Defining NO_<rule> removes a rule.
 */

#ifndef REFOUNDINGS
#define REFOUNDINGS 2
#endif
#ifndef SETBACKS
#define SETBACKS 1
#endif
#define CAPACITY 1
#define MOST 2 /* No total rises above this. */
#define ROOT 0
#define DEPUTY 1

typedef Ledger {
	byte plan; /* It counts the refoundings. */
	byte held; /* for its edges */
	byte declared, lent, repaid;
	bool unknown; /* Its edges have yet to declare. */
	bool undeclared; /* The deputy has yet to. */
	bool frozen; /* A deputy has not been told that the whole link fits. */
	bool dead /* It is void. */
}

typedef Message {
	bool sent, undeclared, fits;
	bool echoes; /* the receiver's present challenge */
	bool present; /* The sender is still in office. */
	byte plan, declared, lent, repaid
}

Ledger ledgers[2], saved[2];
Message mail[2]; /* by sender; it may arrive at any time, and any number of times */
bool restorable[2], heard[2];
byte holds[2]; /* What each one's edges can really spend. */
byte newest, deputyFounded, setbacks;

bool overbooked, needless;
mtype = { MOVED, REDECLARED }; /* to be reached */

byte s; /* It holds nothing between steps. */

#include "reach.h"

#define own ledgers[s]
#define letter mail[1 - s]
#define loan (own.declared + own.lent - own.repaid)
#define room (s == ROOT -> CAPACITY - loan : loan)
#define known (!own.unknown && !own.undeclared)
#define raise(total, to) total = (to > total -> to : total)

#ifdef NO_HEARING
#define confirmed true
#else
#define confirmed heard[s]
#endif
#define hasPool (!own.dead && known && !own.frozen && confirmed && own.held < room)

#ifdef NO_SAME_PLAN
#define samePlan true
#else
#define samePlan (letter.plan == own.plan)
#endif
#ifdef NO_ECHO
#define timely true
#else
#define timely letter.echoes
#endif

inline copy(to, from) {
	to.plan = from.plan; to.held = from.held; to.declared = from.declared; to.lent = from.lent; to.repaid = from.repaid;
	to.unknown = from.unknown; to.undeclared = from.undeclared; to.frozen = from.frozen; to.dead = from.dead
}

inline blank(l) {
	l.plan = 0; l.held = 0; l.declared = 0; l.lent = 0; l.repaid = 0; l.unknown = false; l.undeclared = false; l.frozen = false; l.dead = false
}

/* An edge remembers a promise, so the ledger cannot go back past it unnoticed. */
inline promise() { restorable[s] = false; blank(saved[s]) }

inline elect() { heard[s] = false; letter.echoes = false; mail[s].present = false }

inline refound() {
	newest++; blank(own); promise(); elect();
	own.plan = newest; own.unknown = true; own.undeclared = true;
#ifdef NO_UNKNOWN_LOAN
	own.undeclared = s == DEPUTY;
#endif
	if
	:: s == DEPUTY -> deputyFounded = newest; own.frozen = true
	:: else
	fi
}

inline adopt() {
#ifndef NO_REDECLARE
	if
	:: s == ROOT && own.plan < deputyFounded -> own.undeclared = true; own.declared = 0; own.lent = 0; own.repaid = 0
	:: else
	fi;
#endif
	own.plan = newest
}

/* It answers the other's present leader, and so has drawn a new challenge since any earlier one spoke. */
inline tell() {
#ifndef NO_NEW_CHALLENGE
	letter.echoes = letter.echoes && letter.present;
#endif
	mail[s].sent = true; mail[s].echoes = true; mail[s].present = true; mail[s].plan = own.plan;
	mail[s].undeclared = own.undeclared; mail[s].fits = s == ROOT && known && own.held <= room;
	mail[s].declared = own.declared; mail[s].lent = own.lent; mail[s].repaid = own.repaid
}

inline hear() {
	if
	:: s == ROOT && letter.undeclared || s == DEPUTY && own.undeclared
	:: else ->
#ifndef NO_VOID
		own.dead = !own.undeclared && (s == ROOT -> letter.lent > own.lent : letter.repaid > own.repaid);
#endif
		raise(own.declared, letter.declared);
		if
		:: s == DEPUTY || own.undeclared -> raise(own.lent, letter.lent)
		:: else
		fi;
		if
		:: s == ROOT -> raise(own.repaid, letter.repaid)
		:: else
		fi;
#if defined(NO_FREEZE)
		own.frozen = false;
#elif defined(NO_COUNTED)
		own.frozen = s == DEPUTY && !letter.fits;
#else
		own.frozen = s == DEPUTY && (!letter.fits || letter.declared < own.declared);
#endif
		own.undeclared = false; heard[s] = true
	fi
}

inline check() {
	overbooked = holds[ROOT] + holds[DEPUTY] > CAPACITY;
	needless = setbacks == 0 && own.dead;
	reach(MOVED, holds[ROOT] > 0 && ledgers[ROOT].repaid == MOST);
	reach(REDECLARED, newest == 2 && holds[ROOT] > 0 && ledgers[ROOT].declared > 0);
	assert(!overbooked);
	assert(!needless);
	s = 0
}

#ifdef NO_EDGES_FIRST
#define mayDeclare true
#else
#define mayDeclare !own.unknown
#endif

#define STEP(guard, action) :: d_step { guard -> action; check() }

active proctype world() {
end:
	do
	:: atomic {
		select(s : 0 .. 1);
		if
		STEP(hasPool, own.held++; holds[s]++; promise())
		STEP(holds[s] > 0, holds[s]--)
		STEP(!own.dead && own.held > holds[s], own.held--)
		STEP(s == ROOT && hasPool && own.lent < MOST, own.lent++)
		STEP(s == DEPUTY && hasPool, own.repaid++)
		STEP(!own.dead, tell())
		STEP(!own.dead && letter.sent && timely && samePlan, hear())
		STEP(true, elect())
		STEP(newest < REFOUNDINGS, refound())
		STEP(!own.dead && own.plan < newest, adopt())
		STEP(own.unknown, own.unknown = false; own.held = holds[s]; promise())
		STEP(s == DEPUTY && own.undeclared && mayDeclare, own.undeclared = false; own.declared = own.held)
		STEP(setbacks < SETBACKS && !restorable[s], restorable[s] = true; copy(saved[s], own))
		STEP(setbacks < SETBACKS && restorable[s], setbacks++; copy(own, saved[s]); promise(); elect())
		fi;
		skip
	}
	od
}

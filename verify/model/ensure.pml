/*
 * Two writers state wishes for one id with Ensure and Release. Any request may arrive late, again and again, and any answer may be lost.
 * The edge may lose the end of its log. README.md says what is left out.
 *
 * Every deadline is a number of ticks that are left. Defining NO_<rule> removes a rule.
 */

#include "reach.h"

#define TOP 3 /* the highest sequence */
#define TTL 2
#define MINUTE 2

/* A wish is a channel. It has a low option of 1 and a high one of 2. */
#define RELEASE 3

#define RAISED 1
#define REUSED 2
#define REBOOKED 3

typedef Log {
	byte sequence, wish; /* the highest that is known, and what it asked for */
	byte channel, rate, left; /* It is live while some ticks are left. */
	byte barred /* The sequence of an id that is not live is kept for so long. */
}
Log log, copy;

/* One request is on its way from each writer. */
byte sentSequence[2], sentWish[2];

/* These are the referee's. They go by answers alone, and a lost disk takes them back to the copy. */
byte highest, highestWish, kept; /* This sequence was last answered, and counts for so many ticks. */
byte owed; /* The id must hold for so many ticks. */
bool lost, ended;

bool undone, confused, moved, shortened, stuck;

#define LIVE (log.left > 0)
#define KNOWN (LIVE || log.barred > 0)
#define TICK(x) x = (x > 0 -> x - 1 : 0)
#define FORGET if :: !KNOWN -> log.sequence = 0; log.wish = 0 :: else fi; if :: !LIVE -> log.channel = 0; log.rate = 0 :: else fi

inline restate(to, from) {
	to.sequence = from.sequence; to.wish = from.wish; to.channel = from.channel; to.rate = from.rate; to.left = from.left; to.barred = from.barred
}

inline age(l) {
	if
	:: l.left == 1 ->
#ifndef NO_EXPIRY_BAR
		l.barred = MINUTE;
#endif
#ifdef NO_REPEAT_AFTER_EXPIRY
		l.wish = RELEASE;
#endif
		l.left = 0
	:: else -> TICK(l.left); TICK(l.barred)
	fi
}

inline record() { log.sequence = s; log.wish = w }

inline take() { log.channel = w; if :: log.rate = 1 :: log.rate = 2 fi; log.left = TTL; log.barred = 0; record() }

inline reject() {
	skip; /* Otherwise the else below would compete with the caller's other options. */
#ifndef NO_RECORDED_REJECTION
	if :: !LIVE && s != log.sequence -> log.barred = MINUTE :: else fi;
	record()
#endif
}

/* The edge's decision. It sets decided unless the answer is outdated or already_exists. */
inline decide() {
	if
#ifndef NO_RELEASE_ORDER
	:: w == RELEASE && s < log.sequence
	:: w == RELEASE && s >= log.sequence ->
#else
	:: w == RELEASE ->
#endif
		log.left = 0; log.barred = MINUTE; record(); decided = true
	:: else ->
		if
#ifndef NO_ORDER
		:: s < log.sequence
#endif
#ifndef NO_RELEASE_BAR
		:: s == log.sequence && log.wish == RELEASE
#endif
#ifndef NO_SAME_TERMS
		:: s == log.sequence && log.wish != RELEASE && log.wish != w
#endif
		:: else ->
			decided = true;
			if
			:: !LIVE -> if :: take() :: reject() fi
#ifndef NO_STAY
			:: LIVE && s == log.sequence -> log.left = TTL; if :: log.channel == w -> log.rate = 2 :: skip fi
#endif
			:: else ->
				if
				:: take()
				:: reject();
#ifndef NO_RENEWAL_WHEN_REJECTED
					log.left = TTL
#endif
				fi
			fi
		fi
	fi
}

active proctype world() {
	byte s, w, i, channel, rate;
	bool decided, wasLive;
	do
	:: atomic {
		if
		:: age(log); age(copy); TICK(owed); FORGET;
			if :: wasLive && !LIVE -> kept = MINUTE :: !wasLive -> TICK(kept) :: else fi;
			if :: kept == 0 && !LIVE -> highest = 0; highestWish = 0 :: else fi
		:: restate(copy, log)
		:: !lost -> restate(log, copy); FORGET; lost = true; owed = 0; kept = log.barred; highest = log.sequence; highestWish = log.wish

		:: select(i : 0 .. 1); select(s : 1 .. TOP); select(w : 1 .. RELEASE); sentSequence[i] = s; sentWish[i] = w
		:: select(i : 0 .. 1);
			if
			:: sentSequence[i] > 0 ->
				s = sentSequence[i]; w = sentWish[i]; channel = log.channel; rate = log.rate;
				decide(); FORGET;

				undone = decided && (s < highest || s == highest && highestWish == RELEASE && w != RELEASE);
				confused = decided && s == highest && w != RELEASE && highestWish != RELEASE && w != highestWish;
				moved = wasLive && s == highest && w != RELEASE && (log.channel != channel || log.rate < rate);
				stuck = !decided && (s > highest || s == highest && w == highestWish);
				assert(!undone); assert(!confused); assert(!moved); assert(!stuck);
				reach(RAISED, wasLive && s == highest && log.rate > rate);
				reach(REUSED, highestWish == RELEASE && kept > 0 && LIVE);
				reach(REBOOKED, lost && ended && !wasLive && LIVE && highest == 0);
				if
				:: decided ->
					if :: w == RELEASE || s != highest && !LIVE -> kept = MINUTE :: else fi;
					highest = s; highestWish = w; ended = ended || w == RELEASE && !lost;
					owed = (w != RELEASE && (wasLive || LIVE) -> TTL : 0)
				:: else
				fi
			:: else
			fi
		fi;
		shortened = log.left < owed; assert(!shortened);
		wasLive = LIVE; decided = false; s = 0; w = 0; i = 0; channel = 0; rate = 0
	}
	od
}

/*
 * What callers are told about the tail, which is what a break has lost. There is one id, and one session
 * that names its last revision. README.md says what is left out.
 *
 * A revision is the time of the admit, which is called its life, and the time of the last change. Each
 * change takes one tick, and a set of times is a set of bits. Defining NO_<rule> removes a rule.
 */

#ifndef TICKS
#define TICKS 8
#endif
#ifndef CLONE
#define CLONE 0 /* whether a replaced machine may go on answering the session */
#endif
#ifndef OTHERS
#define OTHERS 0 /* whether another caller may modify or release the session's reservation */
#endif

typedef Revision {
	byte life, time
}

typedef Log {
	Revision entry; /* zero unless the id is live */
	bool buried; /* the id has ended lately */
	byte lastFrame, lastBreak;
	short gaps;
	short borders; /* the ticks that a log and its tail may share */
	short ended; /* the lives that have lasting tombstones */
	short history /* Only the properties read this: the revisions that the log descends from. */
}

mtype = { ADMITTED, DATA_LOSS, NOT_FOUND };

Log edge, backup;
Revision named;
byte clock;
bool doubting; /* some fence stands */
bool lapsed; /* the reservation has passed its restored expiry, which the tail had put off */

bool concealed, denied, alarmed, revived, stranded;
mtype = { REPEATED, READMITTED, FINAL, TWO_GAPS }; /* to be reached */
hidden byte answer;

#include "reach.h"

#define among(time, set) (((set) >> (time)) & 1)
#define upTo(time) ((2 << (time)) - 1)
#define isLive (edge.entry.life == named.life)
#define isLost(time) (!among(time, edge.history))

#ifdef NO_LASTING_GAP
#define inGap(time) (doubting && among(time, edge.gaps))
#else
#define inGap(time) among(time, edge.gaps)
#endif

#if defined(NO_GAP)
#define fromTail (isLive && named.time > edge.entry.time)
#elif defined(NO_AHEAD)
#define fromTail inGap(named.time)
#else
#define fromTail (inGap(named.time) || isLive && named.time > edge.entry.time)
#endif

#if defined(NO_DOUBT)
#define surelyEnded true
#elif defined(NO_TOMBSTONE)
#define surelyEnded (!doubting || named.life > edge.lastBreak)
#else
#define surelyEnded (!doubting || named.life > edge.lastBreak && edge.buried)
#endif

#define mayBeLost(life) (inGap(life) || among(life, edge.borders))
#define hasEnded among(named.life, edge.ended)

#if defined(NO_FINAL)
#define admitsAgain (!hasEnded)
#elif defined(NO_ADMIT_TIME)
#define admitsAgain (inGap(named.time) && !hasEnded)
#elif defined(NO_READMIT)
#define admitsAgain false
#elif defined(NO_LASTING_TOMBSTONE)
#define admitsAgain mayBeLost(named.life)
#else
#define admitsAgain (mayBeLost(named.life) && !hasEnded)
#endif

#define set(revision, itsLife, itsTime) revision.life = itsLife; revision.time = itsTime

inline copy(to, from) {
	set(to.entry, from.entry.life, from.entry.time);
	to.buried = from.buried; to.lastFrame = from.lastFrame; to.lastBreak = from.lastBreak; to.gaps = from.gaps;
	to.borders = from.borders; to.ended = from.ended; to.history = from.history
}

inline change() {
	clock++;
	set(edge.entry, (edge.entry.life > 0 -> edge.entry.life : clock), clock);
	edge.lastFrame = clock; edge.history = edge.history | 1 << clock
}

inline tell() {
	set(named, edge.entry.life, edge.entry.time);
	lapsed = false
}

#ifdef NO_BORDER_TOMBSTONE
#define onBorder false
#else
#define onBorder (edge.entry.life == clock)
#endif

inline end() {
	edge.ended = edge.ended | (mayBeLost(edge.entry.life) || onBorder) << edge.entry.life;
	set(edge.entry, 0, 0);
	edge.buried = true; edge.lastFrame = clock
}

inline restore() {
	clock++;
	copy(edge, backup);
#ifdef NO_EVERY_GAP
	edge.gaps = 0;
#endif
#ifdef NO_TRUSTED_DATE /* The machine's clock is behind. */
	edge.gaps = edge.gaps | upTo(clock) >> 2 & ~upTo(edge.lastFrame);
#elif defined(NO_GAP_START)
	edge.gaps = upTo(clock);
#else
	edge.gaps = edge.gaps | upTo(clock) & ~upTo(edge.lastFrame);
#endif
	edge.borders = edge.borders | 1 << edge.lastFrame;
	edge.lastFrame = clock; edge.lastBreak = clock;
	doubting = true
}

inline extend() {
	answer = (fromTail -> DATA_LOSS : (isLive -> ADMITTED : (surelyEnded -> NOT_FOUND : DATA_LOSS)));
	concealed = answer == ADMITTED && isLost(named.time);
	assert(!concealed);
	denied = answer == NOT_FOUND && (isLost(named.time) || lapsed);
	assert(!denied);
	alarmed = answer != ADMITTED && isLive && !isLost(named.time);
	assert(!alarmed);
	reach(TWO_GAPS, inGap(named.time) && (edge.gaps >> named.time) + 1 & edge.gaps >> named.time)
}

inline modify() {
	extend();
	if
	:: answer == ADMITTED -> change(); tell()
	:: else
	fi
}

/* The session sends a Reserve that names its revision. An id that is taken or dead refuses it, as it would any other. */
inline reserveAgain() {
	if
	:: isLive -> reach(REPEATED, isLost(named.time)); tell()
	:: !isLive && (edge.entry.life > 0 || edge.buried)
	:: edge.entry.life == 0 && !edge.buried && admitsAgain ->
		revived = !isLost(named.life) || hasEnded;
		assert(!revived);
		reach(READMITTED, !doubting);
		change(); tell()
	:: else ->
		stranded = isLost(named.life) && !hasEnded && !CLONE;
		assert(!stranded);
		reach(FINAL, isLost(named.time))
	fi
}

#define STEP(guard, action) :: d_step { guard -> action; skip }
#define ticks (clock < TICKS)
#define holding (named.life > 0)
#define original (CLONE && doubting)

active proctype world() {
	do
	STEP(ticks && !holding && edge.entry.life == 0 && !edge.buried, change(); tell())
	STEP(holding, extend())
	STEP(ticks && holding, modify())
	STEP(ticks && holding, reserveAgain())
	STEP(holding && isLive, end(); tell())
	STEP(holding, set(named, 0, 0); lapsed = false)
	STEP(OTHERS && ticks && edge.entry.life > 0, change())
	STEP(OTHERS && edge.entry.life > 0, end())

	STEP(original && ticks && !holding && edge.entry.life == 0 && !edge.buried, clock++; set(named, clock, clock))
	STEP(original && ticks && holding && named.life < edge.lastBreak, clock++; named.time = clock)

	STEP(true, edge.buried = false)
	STEP(true, copy(backup, edge))
	STEP(ticks, restore())
	STEP(doubting && holding && isLive && edge.entry.time < edge.lastBreak, end(); lapsed = true)

	/* The fences end. Whoever ends one attests that no replaced machine is still relied on. */
	STEP(doubting && (!CLONE || !holding || !isLost(named.time) || inGap(named.time)), doubting = false; lapsed = false)
	od
}

/*
 * May wall clocks free capacity? One edge admits one reservation, and its time is set to anything at all, at a boot or while it
 * runs. One other node has a stopwatch, and reboots too. README.md says what is left out.
 *
 * Time passes in ticks. A ping and its reply each take any number of them. The other stopwatch may miss any tick, as in a
 * freeze, and may gain DRIFT ticks in all. With FREEZE, the edge's may miss ticks too. Defining NO_<rule> removes a rule.
 */

#ifndef TICKS
#define TICKS 3
#endif
#ifndef GAPS
#define GAPS 2
#endif
#define TTL 2
#define DRIFT 1
#define JUMP 2 /* The edge's time is set ahead by no more at once. */

typedef Sighting {
	byte stopwatch; /* zero if there is none */
	byte shows, at
}

/* What the edge has in memory, and what its log has of that. */
typedef Count {
	byte now;
	byte due; /* The reservation's expiry, with the delay of each gap but the last. It is zero before the admit. */
	byte unmeasured; /* what the last gap adds to that */
	Sighting seen
}

Count edge, log;
Sighting before; /* This may measure the last gap. */
bool running = true;
byte gaps;

/* The other node. */
byte stopwatch = 1, shows, gained;

/* The one ping, and its reply. */
mtype = { IDLE, ASKED, ANSWERED };
mtype ping = IDLE;
bool timed; /* The edge knows when it was sent, by its present time. */
Sighting reply;

/* The world. */
byte ticks, age;

bool early;
mtype = { MEASURED, WAITED }; /* to be reached */
bool measured;

hidden short counted;

#include "reach.h"

#define copy(to, from) to.stopwatch = from.stopwatch; to.shows = from.shows; to.at = from.at
#ifdef NO_IDENTITY
#define same(a, b) (a.stopwatch != 0)
#else
#define same(a, b) (a.stopwatch == b.stopwatch)
#endif
#define forget(s) s.stopwatch = 0; s.shows = 0; s.at = 0
#define copyCount(to, from) to.now = from.now; to.due = from.due; to.unmeasured = from.unmeasured; copy(to.seen, from.seen)

/* The time moves ahead by an amount that no stopwatch of the edge has counted. */
inline openGap(by) {
	gaps++;
	edge.now = edge.now + by;
	timed = false;
	copy(before, edge.seen);
#ifndef NO_FIRST_GAP_ONLY
	forget(edge.seen);
#endif
#ifndef NO_GAP
	if
	:: edge.due > 0 ->
#ifndef NO_EVERY_GAP
		edge.due = edge.due + edge.unmeasured;
#endif
		edge.unmeasured = by
	:: else
	fi
#endif
}

inline measure() {
	counted = before.at + reply.shows - before.shows;
#ifndef NO_DRIFT
	counted = counted - DRIFT;
#endif
	if
	:: same(before, reply) && edge.now - counted < edge.unmeasured ->
		counted = edge.unmeasured - (counted < edge.now -> edge.now - counted : 0);
		edge.unmeasured = edge.unmeasured - counted;
#ifndef NO_COUNTED_ONCE
		edge.seen.at = (edge.seen.stopwatch != 0 -> edge.seen.at - counted : 0);
#endif
		measured = true
	:: else
	fi
}

inline sight() {
	if
	:: timed ->
		copy(edge.seen, reply);
#ifdef NO_SAFE_END
		edge.seen.at = edge.now
#endif
	:: else
	fi
}

inline tick(by, own) {
	ticks++;
	shows = shows + by;
	age = age + (edge.due > 0);
	edge.now = edge.now + own
}

active proctype world() {
end:	do
	:: d_step { ticks < TICKS -> tick(1, running) }
	:: d_step { ticks < TICKS -> tick(0, running) }
	:: d_step { ticks < TICKS && gained < DRIFT -> gained++; tick(2, running) }
#ifdef FREEZE
	:: d_step { ticks < TICKS && edge.due > 0 -> tick(1, 0) } /* The edge is frozen, and has yet to notice. */
	:: d_step { ticks < TICKS && edge.due > 0 && gained < DRIFT -> gained++; tick(2, 0) }
	:: d_step { timed -> timed = false } /* The reply will be too late for a sighting. */
#endif
	:: d_step { stopwatch == 1 -> stopwatch++; shows = TICKS } /* The other node reboots, and has been up for long when it next answers. */

	:: d_step { running && ping == IDLE -> ping = ASKED; timed = true; reply.at = edge.now }
	:: d_step { ping == ASKED -> ping = ANSWERED; reply.stopwatch = stopwatch; reply.shows = shows }
	:: d_step { running && ping == ANSWERED -> measure(); sight(); ping = IDLE; timed = false; forget(reply) }

	:: d_step { running && edge.due == 0 -> edge.due = edge.now + TTL; copyCount(log, edge) }
	:: d_step { running -> copyCount(log, edge) }
	:: d_step { running && gaps < GAPS -> running = false; copyCount(edge, log); forget(before) }
	:: d_step { !running -> running = true; openGap(0) } /* It boots with a clock that is slow. */
	:: d_step { gaps < GAPS -> running = true; openGap(1) }
	:: d_step { gaps < GAPS -> running = true; openGap(JUMP) }

	:: d_step {
		running && edge.due > 0 && edge.now >= edge.due + edge.unmeasured ->
		early = age < TTL;
		assert(!early);
		reach(MEASURED, measured && age == TTL && edge.unmeasured == 0 && gaps > 0);
		reach(WAITED, edge.unmeasured > 0)
	}
	od
}

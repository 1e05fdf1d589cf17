/*
 * A reroute sends an edge's path from the link L to the link P, whose steward is another. The edge is dead or cut off, and
 * may go on admitting on L, while its traffic really crosses P. The plan carries a copy of its charge on L, which P's steward withholds.
 * README.md says what is left out.
 *
 * Every deadline is a number of ticks that are left. Defining NO_<rule> removes a rule.
 */

#define CAPACITY 3
#define TERM 3
#define IDS 2

byte charge, deadline, reported; /* L's books of the edge */
byte quota, horizon; /* what the edge knows of them */
byte live[IDS];
bool follows; /* The edge has the new plan. */

bool rerouted;
byte copy; /* in the plan */

bool adopted, heard; /* by P's leader */
byte others; /* the other edges' quota of P */
bool granted; /* P has granted some of that since it adopted the plan. */

byte used, said; /* what they use of it, and their last word on that */
bool overfull; /* Their last line said so. */
bool told; /* They have had a line under the new plan, which went by their use as it then was. */

bool overbooked, rebooked, arrived;

#define USE ((live[0] > 0) + (live[1] > 0))
#define WITHHELD ((adopted && !heard) -> copy : 0)
#define TICK(x) x = (x > 0 -> x - 1 : 0)

active proctype world() {
	do
	:: atomic {
		if
		:: TICK(deadline); TICK(horizon); TICK(live[0]); TICK(live[1])

		/* An edge that is in touch with a steward gets the new plan, so L gives it more only beforehand. */
		:: !rerouted && charge < 2 -> charge++
		:: deadline == 0 -> charge = 0; quota = 0
		:: !rerouted -> deadline = TERM; reported = USE
		:: quota = charge /* Its answers may come late. */
		:: horizon = deadline
		:: !follows && horizon > 0 && (live[0] > 0 || USE < quota) -> live[0] = horizon
		:: !follows && horizon > 0 && (live[1] > 0 || USE < quota) -> live[1] = horizon
		:: live[0] = 0
		:: live[1] = 0

		:: !rerouted ->
			rerouted = true
#if defined(NO_COPY)
			copy = 0
#elif defined(NO_WHOLE_QUOTA)
			copy = reported
#else
			copy = charge
#endif
#ifdef NO_BOUND
		:: !rerouted -> rerouted = true /* L's steward does not answer. */
#else
		:: !rerouted -> rerouted = true; copy = CAPACITY
#endif
		:: rerouted -> copy = charge /* A later plan copies the charge anew. */
#ifdef NO_DEADLINE
		:: deadline > 0 -> copy = 0 /* A wall clock says that the deadline has passed. */
#endif

		:: rerouted -> follows = true
		:: rerouted -> adopted = true
		:: follows -> heard = true
#ifdef NO_PLAN_IN_REPORT
		:: heard = true /* A report from under the old plan counts too. */
#endif
		:: heard = false /* Another member leads. */
		:: follows -> copy = 0 /* A later plan drops the copy. */
#ifdef NO_EVIDENCE
		:: copy = 0
#endif

		:: !adopted && others < CAPACITY -> others++
		:: adopted && others + WITHHELD < CAPACITY -> others++; granted = true
		:: others > used -> others--

		:: used < others && !overfull ->
			used++
			rebooked = told && !follows && used + USE > CAPACITY
			assert(!rebooked)
		:: used > 0 -> used--
		:: said = used
		:: adopted -> /* A line arrives, and recalls the slack that the detour needs. */
			told = told || said == used
#ifndef NO_OVERFULL
			overfull = said + WITHHELD > CAPACITY
#endif
			if
			:: others + WITHHELD > CAPACITY -> others = (used + WITHHELD > CAPACITY -> used : CAPACITY - WITHHELD)
			:: else
			fi
#ifdef NO_MARK
		:: overfull = false /* They crash while they are cut off, and forget the line. */
#endif
		fi
		/* What was granted earlier is not judged, and nor is an edge that can say what it has stranded. */
		overbooked = granted && !follows && others + USE > CAPACITY
		assert(!overbooked)
#ifdef REACH
		arrived = granted && !follows && USE > 0 && others + USE == CAPACITY
		assert(!arrived)
#endif
	}
	od
}

/*
 * Each of two reroutes gives the edge A a lesser class to move onto a steward's link, and the edge B a more important one.
 * The edges get each plan in any order, and messages are late by any time. Nobody is silent, so no wait runs out.
 * README.md says what is left out. Defining NO_<rule> removes a rule.
 */

#define PLANS 2

byte plan; /* the newest */

byte planA, ask, answered; /* The steward's last word to A repeats the ask "answered", */
bool lets, waits; /* and lets it move. */

byte planB;
bool binding, moving; /* B has yet to see what it must move, or to move it. */

byte asked, rollPlan, heardPlan; /* by the steward */
bool heardHolds;

chan fromA = [2] of {byte, byte};
chan fromB = [2] of {byte, bool};
chan toA = [2] of {byte, bool};

bool overtaken, arrived;

#ifdef NO_BINDING
#define HOLDS moving
#else
#define HOLDS (binding || moving)
#endif

#if defined(NO_PLAN)
#define HELD heardHolds
#elif defined(NO_HOLDS)
#define HELD (rollPlan > heardPlan)
#else
#define HELD (rollPlan > heardPlan || heardHolds)
#endif

#ifdef NO_ASK
#define MAY lets
#else
#define MAY (lets && answered == ask)
#endif

active proctype world() {
	do
	:: atomic {
		if
		:: plan < PLANS -> plan++

		:: planA < plan -> planA = plan; ask++; waits = true
		:: waits && nfull(fromA) -> fromA!ask, planA
		:: nempty(toA) -> toA?answered, lets
		:: waits && MAY ->
			waits = false
			overtaken = planB < planA || planB == planA && (binding || moving)
			assert(!overtaken)
#ifdef REACH
			arrived = planA == PLANS
			assert(!arrived)
#endif

		:: planB < plan -> planB = plan; binding = true
		:: binding -> binding = false; moving = true
		:: !binding -> moving = false
		:: nfull(fromB) -> fromB!planB, HOLDS

		:: nempty(fromA) -> fromA?asked, rollPlan
		:: nempty(fromB) -> fromB?heardPlan, heardHolds
		:: asked > 0 && nfull(toA) -> toA!asked, !HELD
		fi
	}
	od
}

/*
 * A path has two working links and a protect list of one. Links are declared down and up, with no change of plan, while the
 * path's edge is sometimes silent. The Arbiter's leader must then have the plan keep room on the route that the traffic takes.
 * detour.pml has how much room that is. README.md says what is left out.
 *
 * A set of links is three bits. Defining NO_<rule> removes a rule.
 */

#define WORKING 3
#define PROTECTION 4
#define MAIN 0
#define SPARE 1
#define ROUTE(set) ((((set) & WORKING) != 0 && ((set) & PROTECTION) == 0) -> SPARE : MAIN)
#define WHOLE(set) (((set) & WORKING) == 0 || ((set) & PROTECTION) == 0)

byte down; /* at the stewards */
byte unheard; /* The edge has not told these links' leaders of their latest states. */
byte believed; /* by the edge, whose books are on the route that follows from it */

bool copied; /* The plan has a copy, */
bit to; /* which keeps room on this route */
bool followed; /* until the edge has that plan. */
bool outdated; /* A link has been declared since the copy was dated. */

bool overbooked, arrived;
bit is, was;

inline declare(link) {
	down = down ^ link; unheard = unheard | link; outdated = true
}

active proctype world() {
	do
	:: atomic {
		if
		:: declare(1)
		:: declare(2)
		:: declare(4)
		:: believed = down; unheard = 0; followed = copied /* The edge is in touch. */
		:: !followed -> unheard = unheard | 1 /* Another member leads, and has had no report. */
		:: !followed -> unheard = unheard | 6

		:: is = ROUTE(down) /* The Arbiter's leader reads the books. */
#ifdef NO_ANY_BELIEF
			was = ROUTE(down ^ unheard)
#else
			/* The edge may go by either state of each such link. These are the states that favour the other route. */
			was = (is == SPARE -> ROUTE((down & ~unheard) | (unheard & PROTECTION)) : ROUTE((down & ~unheard) | (unheard & WORKING)))
#endif
			if
			:: was == is || !WHOLE(down) -> copied = false; followed = false
			:: else ->
#ifdef NO_NEW_DATE
				followed = followed && to == is
#else
				followed = followed && to == is && !outdated
#endif
				copied = true; to = is; outdated = false
			fi
			overbooked = WHOLE(down) && ROUTE(believed) != is && !(copied && to == is && !followed)
			assert(!overbooked)
#ifdef REACH
			arrived = copied && to == MAIN && ROUTE(believed) == SPARE
			assert(!arrived)
#endif
		fi
	}
	od
}

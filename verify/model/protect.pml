/*
 * A path has two working links and a protect list of one. Links are declared down and up, with no change of plan, and one apply
 * replaces a working link and perhaps the protection. The path's edge hears of the plan and of each link by itself, or not at all.
 * The plan must then keep room on the route that the traffic takes. detour.pml has how much room that is. README.md says what is left out.
 *
 * A set of links is five bits, and a route is such a set. Defining NO_<rule> removes a rule.
 */

#define WORKING(version) (version == 0 -> 3 : 10)
#define PROTECTION(version) (version == 2 -> 16 : 4)
#define BOTH(version) (WORKING(version) | PROTECTION(version))
#define ROUTE(set, version) ((((set) & WORKING(version)) != 0 && ((set) & PROTECTION(version)) == 0) -> PROTECTION(version) : WORKING(version))

byte applied; /* This is the version of the path in the plan, */
byte adopted; /* and this is the edge's. */
byte down; /* at the stewards */
byte unheard; /* The edge has not told these links' leaders of their latest states. */
byte believed; /* by the edge */
byte missed; /* It lacks these links' latest states. */
byte booked = 3; /* Its books are on this route. */

byte byApply, byProtection; /* The plan's copies are of the charges on these links. */
byte carried; /* The copies have these states, */
byte outdated; /* and these links have been declared since. */
bool followed; /* The edge has the plan that dated the copies. */

bool overbooked, arrived;
byte is, was;

inline declare(link) {
	down = down ^ link; unheard = unheard | link; missed = missed | link; outdated = outdated | link
}

inline hear(links) {
	believed = (believed & ~(links)) | (down & (links)); missed = missed & ~(links)
}

/* An edge that goes by a wrong route may find no quota there, and stay where it is. */
inline move() {
	if
	:: booked = ROUTE(believed, adopted)
	:: adopted > 0 && booked == ROUTE(believed, 0) && byApply != 0 && ROUTE(believed, adopted) != ROUTE(down, applied)
	fi
}

inline tell(link) {
	hear(link); unheard = unheard & ~link; move()
}

active proctype world() {
	do
	:: atomic {
		if
		:: declare(1)
		:: declare(2)
		:: declare(4)
		:: declare(8)
		:: tell(1)
		:: tell(2)
		:: tell(4)
		:: tell(8)
		:: unheard = unheard | 3 /* Another member leads, and has had no report. */

		:: applied == 0 ->
			if
			:: applied = 1
			:: applied = 2
			fi
#ifdef NO_BOTH_ROUTES
			byApply = WORKING(0)
#else
			byApply = BOTH(0)
#endif
			carried = down; outdated = 0; followed = false

		:: !followed && (byApply | byProtection) != 0 -> /* The edge gets the plan. */
			adopted = applied; followed = true
#ifndef NO_CARRIED_STATES
			hear(BOTH(applied) & ~outdated)
			if
			:: skip
			:: believed = (believed & ~(missed & outdated)) | (carried & missed & outdated)
			fi
#endif
			move()

		:: is = ROUTE(down, applied) /* The Arbiter's leader reads the books. */
#ifdef NO_ANY_BELIEF
			was = ROUTE(down ^ unheard, applied)
#else
			/* The edge may go by either state of each such link. These are the states that favour the other route. */
			was = ROUTE((down & ~unheard) | (unheard & is), applied)
#endif
#ifdef NO_DATE_FIRST
			byApply = (followed -> 0 : byApply)
#endif
#ifndef NO_NEW_DATE
			followed = followed && (outdated & BOTH(applied)) == 0
#endif
			byApply = (followed -> 0 : byApply)
			byProtection = (was == is || (is & down) != 0 -> 0 : was)
			followed = followed && byProtection != 0
			carried = down; outdated = 0
			overbooked = (is & down) == 0 && booked != is && ROUTE(believed, adopted) != is &&
				(followed || (booked & byApply) != booked && booked != byProtection)
			assert(!overbooked)
#ifdef REACH
			arrived = byApply != 0 && is == 16 && booked == 4
			assert(!arrived)
#endif
			is = 0; was = 0
		fi
	}
	od
}

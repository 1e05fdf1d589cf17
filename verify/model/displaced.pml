/*
 * A reroute sends an edge's path from the link L to the link P. The edge may hear of it at any time, move what fits, die,
 * or lose its disk. P's steward keeps room by the plan's copy of the edge's charge on L, until the edge has counted for it
 * what it has yet to move. README.md says what is left out.
 *
 * Defining NO_<rule> removes a rule.
 */

#define CAPACITY 3

byte behind = 2; /* in the edge's book, and still on L */
byte forgotten, fence; /* what it has lost with a disk, and L's fence for that */
byte moved, slack; /* its use and its unused quota of P */
bool follows;

byte copy = 2; /* in the plan */
bool adopted; /* L's steward has the plan, and grants no more. */
bool mayRise = true; /* The copy was read before that. */

bool counted; /* P's leader has the edge's count under this plan. */
byte displaced, fenced; /* It said this. */
bool barred; /* The leader has left the room to the moves. */

byte used, spare; /* the other edges' use and unused quota of P */
bool granted; /* They have had some since the leader began to keep room. */
bool told; /* Their last line barred new reservations. */

bool overbooked, arrived;

#define POOL (CAPACITY - used - spare - moved - slack)
#ifdef NO_BAR
#define BAR false
#else
#define BAR barred
#endif
#define KEPT (counted -> fenced + (barred -> 0 : displaced) : copy)
#ifdef NO_CEILING
#define SURE true
#else
#define SURE (counted || !mayRise)
#endif
#ifdef NO_FENCE
#define FENCE 0
#else
#define FENCE fence
#endif

active proctype world() {
	select (used : 0 .. CAPACITY)
	do
	:: atomic {
		if
		:: follows = true
		:: adopted = true
		:: !adopted && !follows && behind + fence < CAPACITY -> behind++
		:: behind > 0 -> behind--
		:: moved > 0 -> moved--; slack++
		:: forgotten > 0 -> forgotten--
		:: follows && behind > 0 && slack > 0 -> behind--; slack--; moved++
		:: slack > 0 -> slack--
		:: fence == 0 && behind > 0 -> fence = behind; forgotten = behind; behind = 0
		:: forgotten == 0 -> fence = 0

		:: follows -> counted = true; displaced = behind; fenced = FENCE
#ifdef NO_COUNT
		:: follows -> counted = true; displaced = 0; fenced = FENCE /* To have the plan is enough. */
#endif
		:: counted = false; barred = false; granted = false /* Another member leads, or the edge is found silent. */

		:: copy > 0 || mayRise -> copy = behind + fence; mayRise = !adopted /* A later plan copies the charge anew, */
		:: follows && behind + FENCE == 0 -> copy = 0; mayRise = false /* or drops the copy. */
#ifdef NO_STAY
		:: follows -> copy = 0
#endif

		:: counted && used + moved + fenced + displaced > CAPACITY -> barred = true
#ifdef NO_RECALL
		:: used + moved + fenced + displaced <= CAPACITY -> barred = false
#else
		:: fenced + displaced <= POOL -> barred = false
#endif
		:: counted && slack < displaced && POOL > fenced -> slack++ /* The move has had its turn, and asks. */
		:: POOL > KEPT && SURE -> spare++; told = BAR; granted = true
		:: counted -> told = BAR
		:: spare > 0 -> spare--
		:: used > 0 -> used--; spare++
		:: spare > 0 && !told ->
			spare--; used++
			/* Earlier quota can be spent until its recall arrives, which is not judged. */
			overbooked = granted && used + moved + behind + forgotten > CAPACITY
			assert(!overbooked)
#ifdef REACH
		:: barred && moved > 0 && behind > 0 -> arrived = true; assert(!arrived)
#endif
		fi
	}
	od
}

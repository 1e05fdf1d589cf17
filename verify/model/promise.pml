/*
 * Two commands refound the Arbiter at once, through two steward machines that cannot reach each other.
 * Each reaches any of the other nodes, so long as they share a machine or three edges. Can two plans get one generation?
 *
 *   SHARED      they share so many edges at least, and a machine counts as three
 *   NO_PROMISE  a node promises a generation as often as it is asked
 *   NO_RECORD   it forgets its promises when it restarts
 *   NO_EDGES    only a machine's refusal counts
 *   NO_OUTVOTE  one edge's refusal is enough, although its key may be stolen
 *   THIEF       the last edge refuses everything, and only one command runs
 */
#define NODES 7
#define MACHINES 3 /* The first two take the orders. */
#define GENERATIONS 2
#define BIT(n) (1 << (n))

byte reach[2];
byte promised[NODES]; /* A set of generations. */
byte saved;           /* So is this. */
bool twins, blocked, arrived;

proctype taker(byte me) {
	byte g, n, agreed, refused;
	bool vetoed;
	do
	:: g < GENERATIONS ->
		do
		:: atomic { n < NODES ->
			if
			:: !(reach[me] & BIT(n))
#ifdef THIEF
			:: reach[me] & BIT(n) && n == NODES - 1 -> refused++
#endif
			:: else ->
				if
#ifndef NO_PROMISE
				:: promised[n] & BIT(g) ->
					if
					:: n < MACHINES -> vetoed = true
#ifdef NO_EDGES
					:: else
#else
					:: else -> refused++
#endif
					fi
#endif
				:: else -> promised[n] = promised[n] | BIT(g); agreed = agreed + (n >= MACHINES)
				fi
			fi;
			n++ }
		:: n == NODES -> break
		od;
		atomic {
			if
#ifdef NO_OUTVOTE
			:: vetoed || refused > 0 ->
#else
			:: vetoed || refused > 1 || refused == 1 && agreed < 2 ->
#endif
#ifdef THIEF
				blocked = true; assert(!blocked);
#endif
				g++; n = 0; agreed = 0; refused = 0; vetoed = false
			:: else ->
				twins = (saved & BIT(g)) != 0;
				assert(!twins);
				saved = saved | BIT(g);
#ifdef REACH
				arrived = saved == 3; assert(!arrived);
#endif
				break
			fi
		}
	:: else -> break
	od
}

init {
	byte n, shared;
	atomic {
		reach[0] = BIT(0); reach[1] = BIT(1);
		for (n : 2 .. NODES - 1) {
			if
			:: reach[0] = reach[0] | BIT(n); reach[1] = reach[1] | BIT(n); shared = shared + (n < MACHINES -> 3 : 1)
#ifndef THIEF
			:: reach[0] = reach[0] | BIT(n)
			:: reach[1] = reach[1] | BIT(n)
			:: skip
#endif
			fi
		}
		if
		:: shared >= SHARED ->
			run taker(0);
#ifndef THIEF
			run taker(1)
#endif
		:: else
		fi
	}
#ifdef NO_RECORD
	for (n : 2 .. NODES - 1) {
		promised[n] = 0
	}
#endif
}

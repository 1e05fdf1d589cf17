/*
 * Which plans a node takes when a thief has other nodes' keys. Admins sign plans, add one another and revoke a token,
 * the cluster makes versions of its own, and the thief offers whatever it can put together. README.md says what is left out.
 *
 * Defining NO_<rule> removes a rule.
 */

#ifndef SEALS
#define SEALS 4 /* So many plans are ever signed. */
#endif
#define BOUND 1 /* The cluster may make so many versions after a signed one. */
#define LAST (SEALS * (BOUND + 1) + 1) /* No version can follow this one. */

/* Keys are bits. The first admin adds the second, and may then be revoked, after which the thief has its key. */
#define FIRST 1
#define SECOND 2
#define THIEF 4

typedef Plan {
	byte seal, number, version, by, valid, dropped;
	bool token; /* A caller's token, which is revoked at some point. */
	bool tainted /* No admin meant this charter. */
}

Plan sealed[SEALS]; /* all that admins have signed, with those that lost a race */
byte seals = 1;
bool won[SEALS + 1];
Plan truth; /* in force at the steward that orders changes */
Plan node;
Plan offer; /* It holds nothing between steps. */
byte s;

bool forged, revived, blocked;
mtype = { FOLLOWED, OUTRANKED }; /* to be reached */

#include "reach.h"

inline copy(to, from) {
	to.seal = from.seal; to.number = from.number; to.version = from.version; to.by = from.by;
	to.valid = from.valid; to.dropped = from.dropped; to.token = from.token; to.tainted = from.tainted
}

inline clear() {
	offer.seal = 0; offer.number = 0; offer.version = 0; offer.by = 0;
	offer.valid = 0; offer.dropped = 0; offer.token = false; offer.tainted = false; s = 0
}

#ifdef NO_SEAL_FIRST
#define after(a, b) (a.version > b.version)
#else
#define after(a, b) (a.number > b.number || a.number == b.number && a.version > b.version)
#endif

#ifdef NO_CHAIN
#define added(p, own) false
#else
#define added(p, own) (p.by == SECOND && (own.valid & FIRST))
#endif

#ifdef NO_DROPPED
#define known(p, own) (((own.valid | own.dropped) & p.by) || added(p, own))
#else
#define known(p, own) ((own.valid & p.by) || added(p, own))
#endif

#ifdef NO_SIGNER
#define believed(p, own) true
#elif defined(NO_ONE_PER_NUMBER) || defined(NO_SEAL_FIRST)
#define believed(p, own) (p.seal == own.seal || known(p, own))
#else
#define believed(p, own) (p.seal == own.seal || p.number > own.number && known(p, own))
#endif

#define takes(p, own) (after(p, own) && believed(p, own))

/* An admin signs the offer as the next version of what it holds now. */
inline sign() {
	offer.by = (offer.valid & SECOND -> SECOND : FIRST);
	offer.seal = seals; offer.number++; offer.version++;
	copy(sealed[seals], offer);
	seals++
}

inline hear() {
	if
	:: takes(offer, node) ->
		forged = offer.tainted;
		revived = offer.token && !node.token && won[node.seal];
		assert(!forged);
		assert(!revived);
		reach(FOLLOWED, offer.by == SECOND && node.valid == FIRST && offer.valid == SECOND);
		reach(OUTRANKED, offer.version < node.version + 1);
		copy(node, offer)
	:: else
	fi
}

inline pick() {
	select(s : 0 .. SEALS - 1);
	s = s % seals;
	copy(offer, sealed[s])
}

init {
	d_step {
		truth.number = 1; truth.version = 1; truth.by = FIRST; truth.valid = FIRST; truth.token = true;
		copy(node, truth); copy(sealed[0], truth)
	}
end:
	do
	/* A command changes the plan in force, or loses a race after the thief has seen its proposal. */
	:: atomic { seals < SEALS ->
		blocked = truth.version >= LAST;
		assert(!blocked);
		copy(offer, truth);
		if
		:: offer.token = false
		:: offer.valid == FIRST -> offer.valid = FIRST | SECOND
		:: offer.valid == (FIRST | SECOND) -> offer.valid = SECOND; offer.dropped = FIRST
		:: skip
		fi;
		sign();
		if
		:: copy(truth, offer); won[truth.seal] = true
		:: skip
		fi;
		clear()
	}
#ifdef NO_COMMAND_CHECKS
	/* A command signs what the thief has told it is in force. */
	:: atomic { seals < SEALS -> copy(offer, truth); offer.tainted = true; sign(); clear() }
#endif
	/* The cluster, or a thief where edges have authority, makes a version under the same seal. */
#ifdef NO_BOUND
	:: atomic { truth.version = LAST }
#endif
	:: atomic { truth.version < sealed[truth.seal].version + BOUND -> truth.version++ }
	/* The node hears the truth. Unless a lost race has revoked an admin there, it must take that. */
	:: atomic {
		copy(offer, truth);
		hear();
		blocked = node.number < truth.number && !(node.dropped & ~truth.dropped);
		assert(!blocked);
		clear()
	}
	/* The thief offers any plan that was ever signed, as it is or under a later version. */
	:: atomic { pick(); hear(); clear() }
	:: atomic { pick(); offer.version = offer.version + BOUND; hear(); clear() }
#ifdef NO_CHARTER
	:: atomic { pick(); offer.tainted = true; hear(); clear() }
#endif
	/* It signs one itself, with its own key or one that the node knows to be revoked. */
	:: atomic { node.seal < SEALS ->
		copy(offer, node);
		offer.seal = SEALS; offer.number++; offer.version++; offer.tainted = true;
		if
		:: offer.by = THIEF
		:: node.dropped & FIRST -> offer.by = FIRST
		fi;
		hear();
		clear()
	}
	od
}

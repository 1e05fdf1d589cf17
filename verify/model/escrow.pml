/*
 * One edge's account with one steward, on a link of capacity 1. README.md says what is left out.
 *
 * The other edges are not modelled: whatever the committed ledger does not hold for this edge
 * is taken to be in use by them. Defining NO_<rule> removes a rule.
 *
 * Times are kept as what is left of them, so time itself needs no bound. 0 has passed.
 */

#define CAPACITY 1
#define LAST_RUN 3
#define LAST_EPOCH 3
#define FAR_AHEAD 9
#define MAX_TOTAL 2
#define MAX_DELAYED 2 /* messages that linger in the network at once */

typedef Ledger {
	byte epoch, runID, life;
	bool open;
	byte granted, returned;
	byte horizon;
	bool early; /* the stopwatch has not reached the horizon */
	byte fenced, fenceHorizon;
	bool fenceEarly
}

Ledger ledger; /* as committed */
bool stepped; /* a leader's wall clock has been wrong once */

/* The edge. */
byte runID = 1, life = 1;
byte epoch, horizon, granted, returned;
bool checkedIn;
bool used, usedOnDisk; /* by a reservation, which may be past its expiry */
byte expiry, expiryOnDisk;
bool unsynced;
bool freed; /* an unsynced release or expiry */
bool returnWaits; /* a return rests on it */

/* The world. */
byte promised; /* acknowledged to a client, and not released */
byte orphan; /* was on a disk that is lost */

/* A message is delivered at once, or lingers and is delivered any number of times. */
typedef Message {
	bool lingers;
	byte epoch, runID, life, seenRun, granted, returned, horizon
}
Message checkIn, report, statement;

#define delayed (checkIn.lingers + report.lingers + statement.lingers)
#define mayLinger(m) (!m.lingers && delayed < MAX_DELAYED)
#define quota (ledger.granted - ledger.returned)
#define slack (granted - returned - used)

inline forget(m) {
	m.lingers = false;
	m.epoch = 0; m.runID = 0; m.life = 0; m.seenRun = 0; m.granted = 0; m.returned = 0; m.horizon = 0
}

inline age(left) {
	left = (left > 0 -> left - 1 : 0)
}

inline raise(total, to) {
	total = (to > total -> to : total)
}

/* The steward: internal/core/ledger and internal/core/steward. */

#ifdef NO_STEWARD_EPOCH
#define sameEpoch(e) true
#else
#define sameEpoch(e) (ledger.epoch == e)
#endif

#ifdef NO_STEWARD_RUN
#define sameRun(r) true
#else
#define sameRun(r) (ledger.runID == r)
#endif

#ifdef NO_POOL
#define poolHasRoom true
#else
#define poolHasRoom (quota + ledger.fenced < CAPACITY)
#endif

#ifdef NO_SWAP
#define unchanged(e, r) true
#else
#define unchanged(e, r) (ledger.epoch == e && ledger.runID == r)
#endif

#if defined(NO_WALL_CLOCK)
#define passed(h, isEarly, wall) (!isEarly)
#elif defined(NO_STOPWATCH)
#define passed(h, isEarly, wall) (wall >= h)
#else
#define passed(h, isEarly, wall) (wall >= h && !isEarly)
#endif

#ifdef NO_FENCE_WAIT
#define fencePassed(wall) true
#else
#define fencePassed(wall) passed(ledger.fenceHorizon, ledger.fenceEarly, wall)
#endif

inline extend(wall) {
	raise(ledger.horizon, wall + 1);
	ledger.early = true
}

inline endEpoch() {
	ledger.granted = 0; ledger.returned = 0; ledger.open = false;
	ledger.epoch++
}

inline lapse() {
	ledger.fenced = 0; ledger.fenceHorizon = 0; ledger.fenceEarly = false
}

inline hearCheckIn(sawEpoch, sawRun, newRun, newLife) {
	if
	:: !(ledger.open && ledger.runID == newRun) && unchanged(sawEpoch, sawRun) &&
	   (ledger.life == newLife || ledger.epoch < LAST_EPOCH) ->
		if
		:: ledger.life != newLife ->
#ifndef NO_FENCE
			if
			:: quota > 0 ->
				ledger.fenced = ledger.fenced + quota;
				ledger.fenceHorizon = ledger.horizon; ledger.fenceEarly = ledger.early
			:: else
			fi;
#endif
			endEpoch()
		:: else
		fi;
		ledger.runID = newRun; ledger.life = newLife; ledger.open = true;
		extend(0)
	:: else
	fi
}

inline hearReport(itsEpoch, itsRun, itsTotal) {
	if
	:: ledger.open && sameEpoch(itsEpoch) && sameRun(itsRun) && itsTotal <= ledger.granted -> raise(ledger.returned, itsTotal)
	:: else
	fi
}

/* The edge: internal/core/edge. */

#ifdef NO_EDGE_EPOCH
#define notOlder(e) true
#else
#define notOlder(e) (e >= epoch)
#endif

#ifdef NO_EDGE_RUN
#define forThisRun(r) true
#else
#define forThisRun(r) (r == runID)
#endif

#ifdef NO_HORIZON
#define mayLastUntil(t) true
#else
#define mayLastUntil(t) (t <= horizon)
#endif

#ifdef NO_SYNC_BEFORE_ANSWER
#define mayAnswer true
#else
#define mayAnswer (!unsynced)
#endif

#ifdef NO_SYNC_BEFORE_RETURN
#define mayReport true
#else
#define mayReport (!returnWaits)
#endif

inline enter(next) {
	epoch = next; checkedIn = false; horizon = 0; granted = 0; returned = 0
}

inline enterIfLater(other) {
	if
	:: other > epoch -> enter(other)
	:: else
	fi
}

inline hearStanding(itsEpoch, itsRun) {
	enterIfLater(itsEpoch);
	if
	:: itsEpoch == epoch && !checkedIn ->
		if
		:: true -> hearCheckIn(itsEpoch, itsRun, runID, life)
		:: mayLinger(checkIn) ->
			checkIn.lingers = true; checkIn.epoch = itsEpoch; checkIn.seenRun = itsRun; checkIn.runID = runID; checkIn.life = life
		:: skip
		fi
	:: else
	fi
}

inline hearStatement(itsEpoch, itsRun, itsGranted, itsReturned, itsHorizon) {
	if
	:: forThisRun(itsRun) && notOlder(itsEpoch) ->
		enterIfLater(itsEpoch);
		checkedIn = true;
		raise(horizon, itsHorizon);
		raise(granted, itsGranted);
#ifdef NO_MAXIMUM
		returned = itsReturned
#else
		raise(returned, itsReturned)
#endif
	:: else
	fi
}

#define mayAdmit(t) (checkedIn && slack > 0 && !used && mayLastUntil(t))

inline admit(length) {
	used = true; expiry = length; unsynced = true
}

inline end() {
	used = false; expiry = 0; promised = 0; unsynced = true; freed = true
}

inline restart() {
	runID++;
	enter(0);
	used = usedOnDisk; expiry = expiryOnDisk; unsynced = false; freed = false; returnWaits = false
}

/* The properties. They are variables so that a failure prints their names. */

bool overbooked, overgranted, forgotten, recovered;
bool wasFenced, wasReclaimed;

inline check() {
	overgranted = quota + ledger.fenced > CAPACITY;
	assert(!overgranted);
	forgotten = promised > expiry;
	assert(!forgotten);
	overbooked = (expiryOnDisk > 0 || promised > 0) + (orphan > 0) > quota + ledger.fenced;
	assert(!overbooked);
#ifdef REACH
	/* A model that admits nothing is safe too. This one must admit after a fence and a reclaim. */
	wasFenced = wasFenced || ledger.fenced > 0;
	wasReclaimed = wasReclaimed || ledger.epoch > 0 && !ledger.open;
	recovered = promised > 0 && wasFenced && wasReclaimed && returned > 0;
	assert(!recovered)
#endif
}

active proctype world() {
	do
	:: atomic {
		if
		/* Time. The stopwatch may run slow, but never fast. */
		:: age(ledger.horizon); age(ledger.fenceHorizon);
			age(horizon); age(statement.horizon); age(expiry); age(expiryOnDisk); age(promised); age(orphan);
			if
			:: ledger.early = false; ledger.fenceEarly = false
			:: skip
			fi

		/* The leader. Any policy may grant at any time. */
		:: ledger.open && ledger.granted < MAX_TOTAL && poolHasRoom -> ledger.granted++
		:: ledger.open -> extend(0)
		:: ledger.open && ledger.epoch < LAST_EPOCH && passed(ledger.horizon, ledger.early, 0) -> endEpoch()
		:: ledger.fenced > 0 && fencePassed(0) -> lapse()

		/* The same, with a wall clock that has stepped ahead. */
		:: !stepped && ledger.open -> stepped = true; extend(1)
		:: !stepped && ledger.open && ledger.epoch < LAST_EPOCH && passed(ledger.horizon, ledger.early, FAR_AHEAD) ->
			stepped = true; endEpoch()
		:: !stepped && ledger.fenced > 0 && fencePassed(FAR_AHEAD) -> stepped = true; lapse()

		/* Messages. */
		:: true -> hearStanding(ledger.epoch, ledger.runID)
		:: checkIn.lingers -> hearCheckIn(checkIn.epoch, checkIn.seenRun, checkIn.runID, checkIn.life)
		:: checkIn.lingers -> forget(checkIn)

		:: ledger.open -> hearStatement(ledger.epoch, ledger.runID, ledger.granted, ledger.returned, ledger.horizon)
		:: ledger.open && mayLinger(statement) ->
			statement.lingers = true; statement.epoch = ledger.epoch; statement.runID = ledger.runID;
			statement.granted = ledger.granted; statement.returned = ledger.returned; statement.horizon = ledger.horizon
#ifdef NO_COMMIT_FIRST
		/* The leader announces a grant, and loses office before it is committed. */
		:: ledger.open && poolHasRoom -> hearStatement(ledger.epoch, ledger.runID, ledger.granted + 1, ledger.returned, ledger.horizon)
#endif
		:: statement.lingers -> hearStatement(statement.epoch, statement.runID, statement.granted, statement.returned, statement.horizon)
		:: statement.lingers -> forget(statement)

		:: checkedIn && mayReport -> hearReport(epoch, runID, returned)
		:: checkedIn && mayReport && returned > 0 && mayLinger(report) ->
			report.lingers = true; report.epoch = epoch; report.runID = runID; report.returned = returned
		:: report.lingers -> hearReport(report.epoch, report.runID, report.returned)
		:: report.lingers -> forget(report)

		/* The edge. It may be paused for any time between two steps. */
		:: mayAdmit(1) -> admit(1)
		:: mayAdmit(2) -> admit(2)
		:: used && mayAnswer -> promised = expiry
		:: used -> end() /* a release, or an expiry */
		:: checkedIn && slack > 0 -> returned++; returnWaits = returnWaits || freed
		:: unsynced -> usedOnDisk = used; expiryOnDisk = expiry; unsynced = false; freed = false; returnWaits = false

		/* A crash, and a crash that loses the disk. */
		:: runID < LAST_RUN -> restart()
		:: runID < LAST_RUN -> raise(orphan, expiryOnDisk); promised = 0; usedOnDisk = false; expiryOnDisk = 0; life++; restart()
		fi;
		check()
	}
	od
}

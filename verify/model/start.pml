/*
 * Whether a start continues or breaks. One edge runs on either of two machines, with one backup and
 * one or two stewards that each keep one link. The first steward is home. README.md says what is left out.
 *
 * The other edges are not modelled: whatever a ledger does not hold for this edge is taken to be
 * in use by them. Defining NO_<rule> removes a rule.
 *
 * A version names a position in a log together with its checksum. Each version is one bit, and a
 * log is the set of versions that it includes. A write makes a new version only if a copy of the
 * log holds the present one, because otherwise nothing could tell the two apart.
 */

#ifndef STEWARDS
#define STEWARDS 1
#endif
#ifndef STARTS
#define STARTS 2 /* after the first */
#endif
#ifndef FAULTS
#define FAULTS STARTS /* disks that are lost, copied or put back */
#endif
#ifndef SHIPS
#define SHIPS 1 /* to the backup, other than at a stop */
#endif
#ifndef MACHINES
#define MACHINES 2
#endif
#ifndef TRUSTED
#define TRUSTED 0 /* whether the machines' disks are trusted */
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0 /* whether a snapshot is kept; a disk can always be cloned as it is */
#endif
#ifndef REFOUND
#define REFOUND 0 /* whether one steward may lose its ledger and be refounded */
#endif
#ifndef LATE
#define LATE 0 /* whether a request for a number may outlive the start that sent it */
#endif
#ifndef FORFEIT
#define FORFEIT 0 /* whether an operator may free the quota of the dead edge */
#endif
#ifndef MOVES
#define MOVES 0 /* whether a start may be stopped before its verdict, and note that the disk was in its place */
#endif

#define HOME 0
#define ANYWHERE 3 /* what such a log is bound to */
#define FIRST 1 /* the first run's number, and so the first incarnation's name */
#define NEXT_GENERATION 16 /* a refounded home counts from here */

mtype = { OFF, NUMBERED, WRITTEN, SERVING };

/* A running process knows what its disk holds, so the log stands for both. */
typedef Log {
	short has, head; /* all of its versions, and the newest */
	short runID; /* the version of its last start record */
	byte number; /* of the run that wrote its head */
	byte incarnation; /* the number of the run that began it */
	byte boundTo; /* a machine's index plus one */
	bool closed;
	bool live /* the one reservation */
}

/* What a witness has heard. */
typedef Position {
	short version;
	byte number
}

typedef Machine {
	mtype phase;
	byte number;
	Position read; /* what the register said when this start took its number, */
	bool blank; /* or that it had no record */
	bool forced; /* this process has served, and must now break */

	/* The boot mark, which a reboot erases. */
	Position synced;
	short inFlight;
	byte length;
	bool resumes;
	bool checkedIn[STEWARDS], quota[STEWARDS];

	/* Only the properties read these. */
	bool reverted; /* the disk went back in place, and lost something */
	byte refuted /* a process has heard a witness contradict this incarnation of the disk */
}

typedef Ledger {
	Position heard;
	short runID;
	byte incarnation;
	bool quota, fenced;
	bool offered, offerKeeps, forfeited;
	bool blank /* it was refounded, and no run has checked in since */
}

#define SNAPSHOT 2
#define BACKUP 3

Log logs[4]; /* the two machines' disks come first */
Machine machines[2];
Ledger ledgers[STEWARDS];
byte newest = FIRST; /* home's run number, */
byte taker = 1; /* and the index plus one of the machine whose present run took it */
Position shipped; /* what the backup names as a witness */
byte seal;
byte stray; /* the number plus one that a late request has seen */
short nextVersion = 2;
byte starts, faults, ships;
bool refounded, homeRefounded;

/* The world. */
bool promised; /* a caller was told of the reservation, and has not asked for a release */
byte served = FIRST; /* the incarnation that home checked in last, */
short answered; /* and the versions that callers were answered from under it */
short owed = 1; /* the backup got this from a run that no other had followed */
Position top; /* the highest that any disk has synced */
bool moved; /* the second machine has been started */
bool misled; /* a trusted disk has gone back in place, */
bool blind; /* and no witness that answered had heard past it */

/* The properties. They are variables so that a failure prints their names. */
bool overbooked, forgotten, unrestored, needless, stuck, ignored;
mtype = { CONTINUED, INHERITED, FORCED, FENCED_LATER, DECLARED, BOTH_SERVE }; /* to be reached */

/* These hold nothing between steps. */
byte m, s, i, need;
bool ok, acked, covered, backupAnswers, otherAnswers;

#define disk logs[m]
#define machine machines[m]
#define ledger ledgers[s]
#define home ledgers[HOME]
#define other ledgers[STEWARDS - 1]
#define backup logs[BACKUP]

#define includes(log, versions) ((log.has & (versions)) == (versions))
#define bit(x, n) (((x) >> n) & 1)
#define lengthOf(x) (bit(x, 0) + bit(x, 1) + bit(x, 2) + bit(x, 3) + bit(x, 4) + bit(x, 5) + bit(x, 6) + bit(x, 7))
#define holds(n) (n != m && (logs[n].has & disk.head) != 0)
#define outranks(a, itsNumber, itsVersion) (a.number > itsNumber || a.number == itsNumber && a.head > itsVersion)
#define eachSteward for (s : 0 .. STEWARDS - 1)
#define current (ledger.runID == disk.runID && (s != HOME || taker == m + 1))
#define mayStart (starts < STARTS)

/* Whether a witness names a position that a log lacks. */
#if defined(NO_EARLIER_IGNORED)
#define speaks(p, log) (!includes(log, p.version))
#elif defined(NO_EARLIER_BY_RUN)
#define speaks(p, log) (!includes(log, p.version) && home.incarnation >= log.incarnation && p.number >= log.incarnation)
#elif defined(NO_OLD_RUNS_IGNORED) /* The ancestry keeps one run. */
#define speaks(p, log) ((!includes(log, p.version) || p.number < log.number) && p.number >= log.incarnation)
#else
#define speaks(p, log) (!includes(log, p.version) && p.number >= log.incarnation)
#endif

#include "reach.h"

inline setPosition(p, itsVersion, itsNumber) {
	p.version = itsVersion; p.number = itsNumber
}

inline copy(to, from) {
	to.has = from.has; to.head = from.head; to.runID = from.runID; to.number = from.number;
	to.incarnation = from.incarnation; to.boundTo = from.boundTo; to.closed = from.closed; to.live = from.live
}

inline erase(log) {
	log.has = 0; log.head = 0; log.runID = 0; log.number = 0;
	log.incarnation = 0; log.boundTo = 0; log.closed = false; log.live = false
}

inline voidAccounts() {
	for (i : 0 .. STEWARDS - 1) { machine.checkedIn[i] = false; machine.quota[i] = false }
}

inline forgetRegister() {
	setPosition(machine.read, 0, 0); machine.blank = false; machine.forced = false
}

inline die() {
#ifdef NO_BIND_LAST /* The start had bound the disk while it waited for home. */
	disk.boundTo = (machine.phase == NUMBERED -> m + 1 : disk.boundTo);
#endif
	machine.phase = OFF;
	forgetRegister()
}

inline reboot() {
	die();
	setPosition(machine.synced, 0, 0);
	machine.number = 0; machine.inFlight = 0; machine.length = 0; machine.resumes = false;
	voidAccounts()
}

/* Writing. */

inline newVersion(log) {
	assert(nextVersion < 16384); /* the bounds keep the versions within a short */
	log.head = nextVersion; log.has = log.has | nextVersion; log.number = machine.number;
	nextVersion = nextVersion << 1
}

inline write() {
	if
	:: holds(0) || holds(1) || holds(SNAPSHOT) || holds(BACKUP) -> newVersion(disk)
	:: else
	fi
}

inline reachDisk() {
	if
	:: outranks(disk, top.number, top.version) -> setPosition(top, disk.head, disk.number)
	:: else
	fi
}

inline noteSync() {
	reachDisk();
	setPosition(machine.synced, disk.head, disk.number); machine.inFlight = 0;
#ifdef NO_CHECKSUM
	machine.length = lengthOf(disk.has)
#endif
}

/* The process may die between its sync and its mark. Then nothing leaves. */
inline sync() {
	if
	:: true -> noteSync(); acked = true
	:: mayStart ->
		reachDisk();
		machine.inFlight = disk.head;
		die();
#ifdef NO_MARK_FIRST
		acked = true
#endif
	fi
}

/* The register. */

inline nextNumber() {
#ifdef NO_GENERATION
	newest++
#else
	newest = (homeRefounded && newest < NEXT_GENERATION -> NEXT_GENERATION : newest + 1)
#endif
}

inline takeNumber() {
#if defined(NO_BLANK_SPEAKS)
	machine.blank = false;
#elif defined(NO_BLANK_UNTIL_CHECK_IN)
	machine.blank = newest == 0;
#else
	machine.blank = home.blank;
#endif
	nextNumber();
	taker = m + 1;
	machine.phase = NUMBERED; machine.number = newest; machine.resumes = false;
	setPosition(machine.read, home.heard.version, home.heard.number);
#ifndef NO_VOID_QUOTA
	voidAccounts();
#endif
}

inline hearStray() {
	if
#ifndef NO_NUMBER_SWAP
	:: stray <= newest
#endif
	:: else -> nextNumber(); taker = 0
	fi;
	stray = 0
}

/* Verdicts. */

#ifdef NO_BINDING
#define bound(log) (TRUSTED && log.has != 0)
#else
#define bound(log) (TRUSTED && (log.boundTo == m + 1 || log.boundTo == ANYWHERE))
#endif

#ifdef NO_CLOSE
#define isClosed(log) (log.has != 0)
#else
#define isClosed(log) log.closed
#endif

#define homeSpeaks(log) (machine.blank || speaks(machine.read, log))
#define markSpeaks(log) (!log.closed && speaks(machine.synced, log))
#define backupSpeaks(log) (backupAnswers && speaks(shipped, log))
#define otherSpeaks(log) (otherAnswers && speaks(other.heard, log))
#define anySpeaks(log) (homeSpeaks(log) || markSpeaks(log) || backupSpeaks(log) || otherSpeaks(log))

#if defined(NO_HOME_WITNESS)
#define contradicted(log) (markSpeaks(log) || backupSpeaks(log) || otherSpeaks(log))
#elif defined(NO_MARK_WITNESS)
#define contradicted(log) (homeSpeaks(log) || backupSpeaks(log) || otherSpeaks(log))
#elif defined(NO_BACKUP_WITNESS)
#define contradicted(log) (homeSpeaks(log) || markSpeaks(log) || otherSpeaks(log))
#elif defined(NO_OTHER_WITNESS)
#define contradicted(log) (homeSpeaks(log) || markSpeaks(log) || backupSpeaks(log))
#else
#define contradicted(log) anySpeaks(log)
#endif

/* The fault model promises that a start with such a log continues. */
#define intact (includes(disk, top.version) && (disk.closed || TRUSTED && disk.boundTo == m + 1) || \
	includes(backup, top.version) && backup.closed)
#define faultless (TRUSTED && faults == 0 && !moved && !homeRefounded)

inline writeStartRecord() {
	newVersion(disk);
	disk.runID = disk.head; disk.closed = false;
#ifdef NO_PLACE_AGAIN
	disk.boundTo = (disk.boundTo == ANYWHERE -> ANYWHERE : m + 1);
#else
	disk.boundTo = TRUSTED * (m + 1);
#endif
	noteSync();
	forgetRegister();
	machine.phase = WRITTEN; machine.reverted = false;
#ifdef NO_RESUME_WAIT
	machine.resumes = true
#endif
}

inline chooseLog() {
	ok = faultless || !misled && (intact && !machine.blank || machine.forced);
	backupAnswers = true;
	seal = machine.number;
	if
	:: outranks(backup, disk.number, disk.head) -> copy(disk, backup)
	:: else
	fi;
	if
#ifndef NO_INHERITING
	:: isClosed(disk) && !contradicted(disk) && !machine.forced -> reach(INHERITED, m == 1); machine.refuted = 0
#endif
	:: else ->
		needless = ok;
		assert(!needless);
		reach(FORCED, machine.forced);
		disk.incarnation = machine.number
	fi;
	writeStartRecord()
}

#define continues ((bound(disk) || isClosed(disk)) && !contradicted(disk) && !machine.forced)

/* Home has answered. The others may not, and what they say can only be made to count by a disk that went back. */
inline judge() {
	if
	:: backupAnswers = true
	:: skip
	fi;
	if
	:: otherAnswers = STEWARDS > 1
	:: skip
	fi;
	d_step {
		if
		:: continues -> blind = blind || machine.reverted && !anySpeaks(disk); writeStartRecord()
		:: !continues && seal <= machine.number -> chooseLog()
		:: else
		fi;
		skip
	}
}

inline refute() {
#ifndef NO_LASTING_CONTRADICTION
	disk.boundTo = 0; disk.closed = false;
#endif
	machine.refuted = disk.incarnation
}

#ifdef NO_NONCE
#define superseded (newest > machine.number || seal > machine.number || other.heard.number > machine.number)
#else
#define superseded (newest > machine.number && taker != m + 1 || seal > machine.number || other.heard.number > machine.number)
#endif

inline giveWay() {
	stuck = !moved;
	assert(!stuck);
#ifdef NO_EXIT
	takeNumber(); machine.forced = true
#else
	die(); machine.resumes = false; voidAccounts()
#endif
}

#if defined(NO_MARK_POSITION)
#define markFits(k) (disk.has != 0)
#elif defined(NO_CHECKSUM)
#define markFits(k) (disk.has != 0 && (lengthOf(disk.has) == k.length || disk.head == k.inFlight))
#else
#define markFits(k) (disk.has != 0 && (disk.head == k.synced.version || disk.head == k.inFlight))
#endif
#ifdef NO_FINAL_CLOSE
#define resumable(k) (k.resumes && markFits(k))
#else
#define resumable(k) (k.resumes && markFits(k) && !disk.closed)
#endif

inline start() {
	starts++;
	moved = moved || m == 1;
	if
	:: resumable(machine) -> machine.phase = SERVING; machine.reverted = false; disk.closed = false; noteSync()
#ifdef NO_LOCK /* The second machine is a second folder on the first, whose mark it shares. */
	:: m == 1 && resumable(machines[0]) ->
		machine.phase = SERVING; machine.number = disk.number; machine.checkedIn[HOME] = true; machine.quota[HOME] = machines[0].quota[HOME]
#endif
	:: else ->
		if
		:: LATE && stray == 0 -> stray = newest + 1; machine.resumes = false /* It dies while its request is on its way. */
		:: takeNumber()
		fi
	fi
}

/* The stewards. An exchange is one step here. escrow.pml has the messages that are late or lost. */

inline report() {
	setPosition(ledger.heard, disk.head, disk.number)
}

/* The first check-in at a refounded steward. counting.pml has what an edge may declare once it has broken. */
inline declare() {
	ledger.quota = ledger.fenced && (machine.quota[s] || disk.live && disk.incarnation == FIRST);
	ledger.fenced = ledger.fenced && !ledger.quota && disk.incarnation != FIRST;
	ledger.blank = false
}

#if defined(NO_FENCE_BY_INCARNATION)
#define fences (disk.incarnation == machine.number)
#else
#define fences (disk.incarnation != ledger.incarnation)
#endif

inline checkIn() {
	if
	:: ledger.blank -> reach(DECLARED, s == HOME && machine.phase == SERVING); declare()
	:: !ledger.blank && fences ->
		reach(FENCED_LATER, disk.incarnation != machine.number);
		ledger.fenced = ledger.fenced || ledger.quota; ledger.quota = false
	:: else
	fi;
#ifndef NO_END_FORFEITED
	if
	:: ledger.forfeited && disk.live -> write(); disk.live = false; noteSync()
	:: else
	fi;
#endif
	ledger.forfeited = false; ledger.runID = disk.runID; ledger.incarnation = disk.incarnation;
#ifndef NO_START_POSITION
	report();
#endif
#ifndef NO_OFFER_VOID
	ledger.offered = false; ledger.offerKeeps = false;
#endif
	machine.checkedIn[s] = true; machine.quota[s] = ledger.quota;
	if
	:: s == HOME ->
		newest = machine.number; taker = m + 1;
		machine.phase = SERVING; machine.resumes = true;
		answered = (served == disk.incarnation -> answered : 0); served = disk.incarnation;
		unrestored = !blind && !includes(disk, owed);
		assert(!unrestored)
	:: else
	fi
}

#if defined(NO_LOWER_REFUSED)
#define welcome true
#else
#define welcome (s == HOME -> newest <= machine.number : ledger.heard.number <= machine.number && !speaks(ledger.heard, disk))
#endif

#ifdef NO_HOME_FIRST
#define serves (machine.phase == SERVING || machine.phase == WRITTEN)
#else
#define serves (machine.phase == SERVING)
#endif

inline giveBack() {
	report();
	ledger.quota = false;
#ifdef NO_MARKED_RETURN
	die()
#else
	machine.quota[s] = false
#endif
}

/* The backup. Its copy is always whole here. backups.pml has the rest. */

#define mayShip (serves && seal <= machine.number && !speaks(shipped, disk))

inline ship() {
	copy(backup, disk);
	backup.boundTo = 0; seal = machine.number;
	setPosition(shipped, disk.head, disk.number);
	owed = (taker == m + 1 -> disk.head : owed)
}

/* A clean stop. The log goes to the backup and the offer of slack to the stewards, if they can be reached. */

inline offer(log) {
	eachSteward {
		if
		:: current && ledger.quota -> ledger.offered = true; ledger.offerKeeps = log.live; report()
		:: skip
		fi
	}
}

inline voidMark() {
#ifndef NO_VOID_MARK
	machine.resumes = false;
	voidAccounts();
#endif
	die()
}

inline stop() {
	write();
	disk.closed = true;
	if
	:: true -> noteSync();
		if
		:: mayShip -> ship()
		:: skip
		fi;
		offer(disk); voidMark()
#ifdef NO_FINAL_CLOSE /* No other node hears of the close, so the same boot may take it back. */
	:: true -> noteSync(); die()
#endif
#ifdef NO_VOID_BEFORE_WRITE
	:: true -> reachDisk(); machine.inFlight = disk.head; die()
#endif
	fi
}

/* The disk has stalled, so the backup gets a close that the disk never will. */
inline stopFromMemory() {
	ship();
	newVersion(backup);
	backup.closed = true;
	if
	:: disk.live -> backup.live = false; promised = false /* a release, never answered */
	:: skip
	fi;
#ifdef NO_SYNCED_WITNESS
	shipped.version = backup.head;
#endif
#ifdef NO_OFFER_AFTER_SYNC
	offer(backup);
#endif
	voidMark()
}

/* Requests. */

#define hasQuota (machine.quota[HOME] && machine.quota[STEWARDS - 1])

inline answer(admits) {
	write();
	disk.live = admits; promised = promised && admits;
	sync();
	if
	:: acked -> promised = admits; answered = answered | (disk.incarnation == served -> disk.head : 0)
	:: else
	fi
}

/* Operators attest truthfully. */

inline forfeit() {
	for (m : 0 .. 1) { reboot() }
	promised = false;
	ledger.quota = false; ledger.fenced = false; ledger.forfeited = true
}

/* The fence of unknown amount holds at least what the lost ledger did. */
inline refound() {
#ifndef NO_REPLACED_OFF
	for (m : 0 .. 1) {
		if
		:: taker != m + 1 -> reboot()
		:: else
		fi
	}
#endif
	refounded = true;
	ledger.fenced = ledger.fenced || ledger.quota; ledger.quota = false; ledger.offered = false; ledger.offerKeeps = false;
	ledger.runID = 0; ledger.incarnation = 0; ledger.blank = true;
	setPosition(ledger.heard, 0, 0);
	if
	:: s == HOME -> homeRefounded = true; newest = 0; taker = 0; stray = 0
	:: else
	fi
}

/* Faults. */

inline putBack(image, inPlace) {
	faults++;
	machine.reverted = inPlace; machine.refuted = 0; misled = misled || inPlace;
	copy(disk, image);
	disk.boundTo = (disk.boundTo == ANYWHERE -> ANYWHERE : inPlace * (m + 1));
#ifdef NO_BOOT_ID
	setPosition(machine.synced, disk.head, disk.number);
	machine.resumes = true; machine.number = disk.number; machine.checkedIn[HOME] = true; machine.quota[HOME] = true
#endif
}

#define mayFail (faults < FAULTS)

/* A crash, if need be, then any fault, and a start. A crash that no start follows is the same as a pause. */
inline restart() {
	if
	:: reboot()
	:: machine.number != 0 -> die()
	fi;
	if
	:: skip
	:: mayFail && logs[SNAPSHOT].has != 0 -> putBack(logs[SNAPSHOT], false)
	:: mayFail && logs[SNAPSHOT].boundTo == m + 1 && logs[SNAPSHOT].head != disk.head -> putBack(logs[SNAPSHOT], true)
	:: mayFail && logs[1 - m].has != 0 -> putBack(logs[1 - m], false)
	:: mayFail && disk.has != 0 -> faults++; erase(disk); machine.reverted = false; machine.refuted = 0
	fi;
	start()
}

inline check() {
	eachSteward {
		need = 0; covered = false;
		for (m : 0 .. 1) {
			if
			:: serves && machine.checkedIn[s] && (machine.quota[s] || disk.live && disk.incarnation == FIRST) ->
				need++; covered = covered || disk.live
			:: else
			fi
		}
		overbooked = !blind && need + (promised && !covered) > ledger.quota + ledger.fenced;
		assert(!overbooked)
	}
	for (m : 0 .. 1) {
		forgotten = !blind && serves && disk.incarnation == served && !includes(disk, answered);
		assert(!forgotten);
		ignored = serves && disk.incarnation == machine.refuted;
		assert(!ignored)
	}
	reach(BOTH_SERVE, machines[0].phase == SERVING && machines[1].phase == SERVING);
	reach(CONTINUED, machines[0].number == FIRST + STARTS && machines[0].quota[STEWARDS - 1] && promised)
}

/* Once no start is left, what only a start would read is forgotten, so that equal futures are one state. */
inline tidy() {
	if
	:: !mayStart ->
		erase(logs[SNAPSHOT]);
		faults = (faults > 0);
		for (m : 0 .. 1) {
			if
			:: machine.phase == OFF -> erase(disk); reboot(); machine.reverted = false; machine.refuted = 0
			:: else
			fi
		}
	:: else
	fi;
	m = 0; s = 0; i = 0; need = 0;
	ok = false; acked = false; covered = false; backupAnswers = false; otherAnswers = false
}

/* The first run is checked in everywhere, holds the one unit of each link, and is known to the backup. */
inline found() {
	machines[1].phase = OFF;
	machine.number = FIRST;
	disk.has = 1; disk.head = 1; disk.runID = 1; disk.number = FIRST; disk.incarnation = FIRST; disk.boundTo = TRUSTED;
	noteSync();
	eachSteward { ledger.incarnation = FIRST; ledger.quota = true; ledger.runID = 1; report(); machine.checkedIn[s] = true; machine.quota[s] = true }
	machine.phase = SERVING; machine.resumes = true;
	ship();
	s = 0
}

#define heardEarlier(p) (speaks(p, disk) && p.number <= machine.number)

active proctype world() {
	atomic { found() }
	do
	:: atomic {
		select(m : 0 .. MACHINES - 1);
		if
		:: mayStart -> restart()
		:: machine.phase == NUMBERED -> judge()
		:: machine.phase == NUMBERED && bound(disk) && speaks(shipped, disk) -> refute() /* It goes on to wait for another backup. */
		:: MOVES && machine.phase == NUMBERED && bound(disk) && !machine.reverted && mayStart -> disk.boundTo = ANYWHERE; die()
		:: machine.phase != OFF && superseded -> giveWay()
		:: serves && !superseded && (heardEarlier(shipped) || heardEarlier(other.heard)) -> refute(); takeNumber(); machine.forced = true
		:: serves && !disk.live && hasQuota -> answer(true)
		:: serves && disk.live -> answer(false)
		:: mayShip && disk.head != backup.head && ships < SHIPS -> ships++; ship()
		:: serves && mayStart -> stop()
		:: mayShip && mayStart -> stopFromMemory()
		:: SNAPSHOTS && mayStart && logs[SNAPSHOT].has == 0 -> copy(logs[SNAPSHOT], disk)

		/* A running edge asks a refounded home for a new number, and hears of it. */
		:: serves && homeRefounded && newest <= machine.number && machine.number == FIRST -> nextNumber(); taker = m + 1
		:: serves && taker == m + 1 && newest > machine.number -> machine.number = newest; newVersion(disk); noteSync()
		:: stray > 0 -> hearStray()

		:: select(s : 0 .. STEWARDS - 1);
			if
			:: (serves || machine.phase == WRITTEN && s == HOME) && ledger.runID != disk.runID && welcome -> checkIn()
			:: serves && current -> report()
			:: serves && current && machine.quota[s] && !disk.live -> giveBack()
			:: ledger.offered -> ledger.quota = ledger.quota && ledger.offerKeeps; ledger.offered = false; ledger.offerKeeps = false
			:: FORFEIT && starts == 0 -> forfeit()
			:: REFOUND && !refounded -> refound()
			:: else
			fi
		fi;
		d_step { check(); tidy() }
	}
	od
}

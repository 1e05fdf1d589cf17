/*
 * What a start may believe. One edge runs on either of two machines, with one backup and one or
 * two stewards that each keep one link. README.md says what is left out.
 *
 * The other edges are not modelled: whatever a ledger does not hold for this edge is taken to be
 * in use by them. Defining NO_<rule> removes a rule.
 *
 * A version names a position in a log together with its checksum. Each version is one bit, and a
 * log is the set of versions that it includes. A write makes a new version only if a copy of the
 * log holds the present one, because otherwise nothing could tell the two apart.
 *
 * Time passes once, from 0 to 1. An expiry or a horizon is 1 or 2.
 */

#ifndef STEWARDS
#define STEWARDS 1
#endif
#ifndef STARTS
#define STARTS 2 /* after the first */
#endif
#define DOUBTS 1 /* refusals by a steward */
#ifndef TRUSTED
#define TRUSTED 0 /* whether the machines' disks are trusted */
#endif
#ifndef OPERATOR
#define OPERATOR 0 /* whether operators end fences, in place of clean stops */
#endif
#ifndef TIME
#define TIME 0 /* whether time passes */
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0 /* whether a snapshot is kept and the backup advances; a disk can always be cloned as it is */
#endif
#ifndef REFOUND
#define REFOUND 0 /* whether the first steward may lose its ledger, once, and be refounded */
#endif
#ifndef LATE
#define LATE 0 /* whether the backup's copy may arrive after a start in doubt has gone on without it */
#endif
#ifndef CROSSES
#define CROSSES STEWARDS /* the reservation crosses the links of this many stewards */
#endif
#define STOPS (!OPERATOR)

mtype = { NONE, ORDINARY, RESTORED, KEPT };

typedef Account {
	bool checkedIn;
	byte epoch, granted, returned, horizon
}

/* A running process knows what its disk holds, so the log stands for both. */
typedef Log {
	short has, head; /* all of its versions, and the newest */
	short runID; /* the version at which its last run began */
	byte incarnation;
	byte home; /* the machine on which the last run wrote it */
	bool vouched, closed;
	bool sealed; /* its author can admit nothing more without checking in at a later version */
	bool unconfirmed; /* the run began with a proof, and some steward has yet to check it in */
	bool ending; /* an operator has asked to end this incarnation's fences */
	mtype reservation;
	byte expiry
}

typedef Machine {
	bool running;

	/* The boot mark, which a reboot erases. */
	short synced, inFlight;
	byte length;
	bool voided;
	Account account[STEWARDS];

	short tip; /* the second copy of the position, on the disk */
	short truth; /* what the disk really synced last; only the assumption reads it */
	bool reverted /* the disk was put back, tip and all */
}

typedef Ledger {
	short runID, heard;
	byte incarnation, epoch;
	bool open;
	byte granted, returned, horizon;
	byte fenced, fenceHorizon;
	bool offered, offerKeeps, forfeited;
	byte firstEpoch; /* of this generation, if the steward has been refounded */
	bool unheard /* no run has checked in since then, and all that the edge may hold is fenced */
}

#define SNAPSHOT 2
#define BACKUP 3
#define MEMORY 4 /* of a process whose disk has died; empty between steps */

Log logs[5]; /* the two machines' disks come first */
Machine machines[2];
Ledger ledgers[STEWARDS];
short nextVersion = 2;
byte now, lastIncarnation = 1;
byte starts, doubts;
bool snapshotTaken, shipped, granted;
byte promised; /* the expiry that a client was told, until it asks for a release */
bool released; /* a release was acknowledged, and no admit since */

/* These hold nothing between steps. */
byte m, s, i, need, spent;
bool ok, acked, covered, everywhere, somewhere;

#define disk logs[m]
#define machine machines[m]
#define mine machines[m].account[s]
#define ledger ledgers[s]
#define backup logs[BACKUP]

#define includes(log, version) ((log.has & (version)) == (version))
#define bit(x, n) (((x) >> n) & 1)
#define lengthOf(x) (bit(x, 0) + bit(x, 1) + bit(x, 2) + bit(x, 3) + bit(x, 4) + bit(x, 5) + bit(x, 6) + bit(x, 7))
#define holds(n) (n != m && (logs[n].has & disk.head) != 0)
#define backupTakes(log) (includes(log, backup.head) || log.incarnation > backup.incarnation)
#define onRoute (s < CROSSES)
#define eachSteward for (s : 0 .. STEWARDS - 1)
#define held (ledger.granted - ledger.returned + ledger.fenced)
#define current (ledger.open && ledger.runID == disk.runID)
#define believed (mine.granted - mine.returned)

#ifdef NO_CHARGE_FIRST
#define used (onRoute && disk.reservation == ORDINARY)
#else
#define used (onRoute && (disk.reservation == ORDINARY || disk.reservation == KEPT))
#endif

inline raise(total, to) {
	total = (to > total -> to : total)
}

inline setAccount(it, isIn, itsEpoch, itsGranted, itsReturned, itsHorizon) {
	it.checkedIn = isIn; it.epoch = itsEpoch; it.granted = itsGranted; it.returned = itsReturned; it.horizon = itsHorizon
}

inline copy(to, from) {
	to.has = from.has; to.head = from.head; to.runID = from.runID; to.incarnation = from.incarnation; to.home = from.home;
	to.vouched = from.vouched; to.closed = from.closed; to.sealed = from.sealed; to.unconfirmed = from.unconfirmed;
	to.ending = from.ending; to.reservation = from.reservation; to.expiry = from.expiry
}

inline erase(log) {
	log.has = 0; log.head = 0; log.runID = 0; log.incarnation = 0; log.home = 0;
	log.vouched = false; log.closed = false; log.sealed = false; log.unconfirmed = false;
	log.ending = false; log.reservation = NONE; log.expiry = 0
}

inline voidAccounts() {
	for (i : 0 .. STEWARDS - 1) { setAccount(machine.account[i], false, 0, 0, 0, 0) }
}

inline newVersion(log) {
	assert(nextVersion < 16384); /* the bounds keep the versions within a short */
	log.head = nextVersion; log.has = log.has | nextVersion; nextVersion = nextVersion << 1
}

/* Writing. */

inline write() {
	if
	:: holds(0) || holds(1) || holds(SNAPSHOT) || holds(BACKUP) -> newVersion(disk)
	:: else
	fi
}

inline setMark(version, itsLength) {
	machine.synced = version; machine.inFlight = 0; machine.voided = false;
#ifdef NO_CHECKSUM
	machine.length = itsLength
#endif
}

inline noteSync() {
	setMark(disk.head, lengthOf(disk.has));
	machine.tip = disk.head; machine.truth = disk.head
}

inline die() {
	machine.running = false
}

/* The process may die between its sync and its mark. Then nothing leaves. */
inline sync() {
	if
	:: noteSync(); acked = true
	:: starts < STARTS ->
		machine.inFlight = disk.head;
		die();
#ifdef NO_MARK_FIRST
		acked = true
#else
		acked = false
#endif
	fi
}

/* Verdicts. */

inline beginRun() {
	newVersion(disk);
	disk.runID = disk.head; disk.home = m; disk.closed = false; disk.vouched = false;
	machine.running = true; machine.reverted = false
}

/* The reservations come from the disk or from the backup, whichever has more. The model tries both. */
inline fallIntoDoubt() {
	if
	:: disk.reservation = backup.reservation; disk.expiry = backup.expiry
	:: skip
	fi;
	beginRun();
	lastIncarnation++;
	disk.incarnation = lastIncarnation; disk.sealed = false; disk.unconfirmed = false; disk.vouched = true;
#ifndef NO_OWN_FENCE
	disk.ending = false;
#endif
	if
	:: disk.reservation != NONE -> disk.reservation = RESTORED
	:: else
	fi;
	voidAccounts();
	noteSync()
}

#if defined(NO_UNCONFIRMED)
#define needsStewards false
#elif defined(NO_UNCONFIRMED_TRUSTED)
#define needsStewards (!TRUSTED || disk.home != m)
#else
#define needsStewards REFOUND /* Otherwise nothing reads it. */
#endif

inline takeOver() {
	disk.unconfirmed = needsStewards;
	beginRun();
#ifndef NO_VOID_QUOTA
	voidAccounts();
#endif
	noteSync()
}

/* A log with no proof, or one that a backup is ahead of, gives way to the backup's if that ends in a close. */
inline inheritOrDoubt() {
	if
#ifndef NO_INHERITING
	:: backup.closed -> copy(disk, backup); takeOver()
#endif
#ifdef FREE_EVENTS
	:: else -> fallIntoDoubt()
#else
	:: fallIntoDoubt()
#endif
	fi
}

#if defined(NO_MARK_POSITION)
#define markFits(k) (k.synced != 0 && disk.home == m && disk.has != 0)
#elif defined(NO_CHECKSUM)
#define markFits(k) (k.synced != 0 && (lengthOf(disk.has) == k.length || disk.head == k.inFlight) && disk.has != 0)
#else
#define markFits(k) (k.synced != 0 && (disk.head == k.synced || disk.head == k.inFlight) && disk.has != 0)
#endif

#define resumable(k) (markFits(k) && !k.voided && !disk.closed)

#ifdef NO_LOCK
/* The second machine is a second folder on the first, whose mark it shares. */
#define sameBoot (resumable(machine) || m == 1 && resumable(machines[0]))
#else
#define sameBoot resumable(machine)
#endif

#ifdef NO_SAME_PLACE
#define whereItWas (disk.has != 0)
#else
#define whereItWas (disk.has != 0 && disk.home == m)
#endif

#ifdef NO_SEAL
#define isSealed (disk.has != 0)
#else
#define isSealed disk.sealed
#endif

#ifdef NO_MARK_EVIDENCE
#define markObjects false
#else
#define markObjects (!includes(disk, machine.synced))
#endif

#ifdef NO_TIP
#define tipObjects false
#else
#define tipObjects (!includes(disk, machine.tip))
#endif

#define isTrusted (TRUSTED && whereItWas && !markObjects && !tipObjects)

#ifdef NO_VOUCH
#define backupIsAhead false
#else
#define backupIsAhead (backup.incarnation > disk.incarnation || backup.incarnation == disk.incarnation && !includes(disk, backup.head))
#endif

/* The assumption: a trusted disk is not put back and rebooted past all that the backup, or some steward, has heard. */
inline assume() {
	ok = !TRUSTED || !machine.reverted || includes(disk, machine.truth) || !includes(disk, machine.synced) || !includes(disk, backup.head);
#ifdef NO_FIRST_WITNESS
	eachSteward { ok = ok || !includes(disk, ledger.heard) }
#else
	everywhere = true;
	eachSteward { everywhere = everywhere && !includes(disk, ledger.heard) }
	ok = ok || everywhere
#endif
}

inline start() {
	starts++;
	if
	:: sameBoot ->
#ifdef NO_LOCK
		eachSteward { setAccount(mine, true, machines[0].account[s].epoch, machines[0].account[s].granted, machines[0].account[s].returned, 1) }
#endif
		machine.running = true; machine.reverted = false; noteSync()
	:: !sameBoot && (isSealed || isTrusted) -> takeOver()
	:: else -> inheritOrDoubt()
	fi
}

inline vouch() {
	if
	:: backupIsAhead -> inheritOrDoubt()
	:: else ->
		write();
		disk.vouched = true;
#ifndef NO_UNSEAL
		disk.sealed = false;
#endif
		noteSync()
	fi
}

/* The stewards. */

inline endEpoch() {
	ledger.granted = 0; ledger.returned = 0; ledger.open = false; ledger.offered = false; ledger.offerKeeps = false;
	ledger.epoch++
}

inline admitRun() {
#ifndef NO_END_FORFEITED
	if
	:: ledger.forfeited && onRoute && disk.reservation != NONE -> write(); disk.reservation = NONE; disk.expiry = 0; noteSync()
	:: else
	fi;
#endif
	ledger.forfeited = false;
	ledger.runID = disk.runID; ledger.incarnation = disk.incarnation; ledger.open = true;
#ifdef NO_UNSEAL_POSITION
	ledger.heard = disk.runID;
#else
	ledger.heard = disk.head;
#endif
#ifndef NO_OFFER_VOID
	ledger.offered = false; ledger.offerKeeps = false;
#endif
	raise(ledger.horizon, now + 1)
}

#ifdef NO_STEWARD_PROOF
#define proofHolds true
#else
#define proofHolds includes(disk, ledger.heard)
#endif

#ifdef NO_RIVAL_CHECK
#define notARival true
#define mayFence (disk.incarnation > ledger.incarnation || disk.incarnation != ledger.incarnation && includes(disk, ledger.runID))
#else
#define notARival (backup.incarnation < disk.incarnation)
#define mayFence (disk.incarnation > ledger.incarnation)
#endif
#define mayTakeOver (disk.incarnation == ledger.incarnation && proofHolds)

inline fence() {
	if
	:: ledger.granted > ledger.returned ->
		ledger.fenced = ledger.fenced + ledger.granted - ledger.returned;
		raise(ledger.fenceHorizon, ledger.horizon)
	:: else
	fi;
	endEpoch()
}

inline hearStatement() {
	if
	:: ledger.epoch != mine.epoch -> setAccount(mine, true, ledger.epoch, 0, 0, 0)
	:: else
	fi;
	mine.granted = ledger.granted; mine.horizon = ledger.horizon;
	raise(mine.returned, ledger.returned)
}

inline confirm() {
	everywhere = true;
	for (i : 0 .. STEWARDS - 1) { everywhere = everywhere && machine.account[i].checkedIn }
	disk.unconfirmed = disk.unconfirmed && !everywhere
}

#ifdef NO_DOUBTFUL_CLAIM
#define claimsAll true
#elif defined(NO_KEEPING_CLAIM)
#define claimsAll (disk.incarnation == 1 || disk.ending)
#else
#define claimsAll (disk.incarnation == 1 || disk.ending && disk.reservation != KEPT)
#endif

/* A process knows its quota under the lost ledger unless it has restarted since it learned of the new one. */
#define carries (mine.checkedIn && mine.epoch < ledger.firstEpoch)

/* The first check-in at a refounded steward. The fence ends unless the edge says that it is in doubt. */
inline claim() {
	spent = (onRoute && disk.reservation == ORDINARY);
	if
	:: carries && mine.horizon > now -> raise(spent, believed)
	:: skip
	fi;
	ledger.granted = (spent < ledger.fenced -> spent : ledger.fenced);
	ledger.fenced = (claimsAll -> 0 : ledger.fenced - ledger.granted);
	raise(ledger.horizon, ledger.fenceHorizon);
	ledger.fenceHorizon = (ledger.fenced > 0 -> ledger.fenceHorizon : 0);
	ledger.unheard = false;
	admitRun()
}

inline endFences() {
	if
	:: onRoute && disk.reservation == KEPT && ledger.fenced > 0 ->
		ledger.granted++;
		ledger.fenced = 0; ledger.fenceHorizon = 0
	:: else -> ledger.fenced = 0; ledger.fenceHorizon = 0
	fi
}

/* A clean stop. The log goes to the backup and the offer to the stewards, if they can be reached. */

inline shipClose(log) {
	if
	:: backupTakes(log) -> copy(backup, log)
#ifdef FREE_EVENTS
	:: else
#else
	:: skip
#endif
	fi
}

inline offer(log) {
	eachSteward {
		if
		:: current ->
			ledger.offered = true; ledger.offerKeeps = onRoute && (log.reservation == ORDINARY || log.reservation == KEPT);
#ifndef NO_OFFER_AFTER_SYNC
			ledger.heard = log.head
#endif
		:: skip
		fi
	}
}

inline voidMark() {
#ifndef NO_VOID_MARK
	machine.voided = true;
	voidAccounts()
#else
	skip
#endif
}

inline stop() {
	write();
	disk.closed = true; disk.sealed = true;
	if
	:: noteSync(); shipClose(disk); offer(disk); voidMark()
#ifdef NO_VOID_BEFORE_WRITE
	:: machine.inFlight = disk.head
#endif
	fi;
	die()
}

inline stopFromMemory() {
	copy(logs[MEMORY], disk);
	newVersion(logs[MEMORY]);
	logs[MEMORY].closed = true; logs[MEMORY].sealed = true;
	if
	:: disk.reservation != NONE -> logs[MEMORY].reservation = NONE; logs[MEMORY].expiry = 0; promised = 0 /* a release, never answered */
	:: skip
	fi;
	shipClose(logs[MEMORY]);
#ifdef NO_OFFER_AFTER_SYNC
	offer(logs[MEMORY]);
#endif
	erase(logs[MEMORY]);
	voidMark();
	die()
}

/* Requests. */

inline survey(length) {
	everywhere = true; somewhere = false; ok = true; covered = true;
	eachSteward {
		everywhere = everywhere && mine.checkedIn;
		somewhere = somewhere || mine.checkedIn;
		ok = ok && (!onRoute || mine.checkedIn && length <= mine.horizon && length > now);
		covered = covered && (!onRoute || believed > 0)
	}
}

inline promise(length) {
	write();
	disk.reservation = ORDINARY; disk.expiry = length;
	released = false;
	sync();
	if
	:: acked -> raise(promised, length)
	:: else
	fi
}

inline reserveOrExtend(length) {
	survey(length);
	if
	:: ok && covered && length > disk.expiry -> promise(length)
#ifdef NO_RENEWAL_CHARGE
	:: ok && disk.reservation == RESTORED && length > disk.expiry -> write(); disk.expiry = length; noteSync(); raise(promised, length)
#endif
	:: else
	fi
}

#ifdef NO_RELEASE_WAIT
#define mayRelease true
#else
#define mayRelease somewhere
#endif

inline makeOrdinary() {
	survey(disk.expiry);
#ifdef NO_DEBT_CHECK
	covered = true;
	eachSteward { covered = covered && ledger.fenced == 0 }
#endif
	if
	:: everywhere && covered -> write(); disk.reservation = ORDINARY; noteSync()
	:: else
	fi
}

inline release() {
	survey(0);
	if
	:: mayRelease -> write(); disk.reservation = NONE; disk.expiry = 0; promised = 0; released = true; noteSync()
	:: else
	fi
}

/* Operators attest truthfully. */

inline powerOff(n) {
#ifndef NO_POWER_OFF
	machines[n].synced = 0; machines[n].inFlight = 0; machines[n].voided = false; machines[n].length = 0;
	for (i : 0 .. STEWARDS - 1) { setAccount(machines[n].account[i], false, 0, 0, 0, 0) }
#endif
	machines[n].running = false
}

#ifdef NO_CHECK_IN_BEFORE_END
#define mayEnd true
#else
#define mayEnd everywhere
#endif

inline keepRestored() {
	survey(0);
	if
	:: mayEnd && promised <= disk.expiry ->
		powerOff(1 - m);
		write();
		disk.ending = true;
		if
		:: disk.reservation == RESTORED -> disk.reservation = KEPT
		:: else
		fi;
		noteSync()
	:: else
	fi
}

inline forfeit() {
	powerOff(0); powerOff(1);
	promised = 0;
	endEpoch();
	ledger.fenced = 0; ledger.fenceHorizon = 0;
	ledger.forfeited = true
}

/* A machine has been replaced if the lost ledger had checked in a run that its own log lacks. */
inline refound() {
#ifndef NO_REPLACED_OFF
	for (m : 0 .. 1) {
		if
		:: !includes(disk, ledger.runID) -> powerOff(m)
		:: else
		fi
	}
#endif
	ledger.fenced = held; ledger.fenceHorizon = 1 + TIME;
	endEpoch();
	ledger.runID = 0; ledger.heard = 0; ledger.incarnation = 0; ledger.horizon = 0; ledger.forfeited = false;
	ledger.firstEpoch = ledger.epoch; ledger.unheard = true
}

/* Faults. The machine has no process. */

inline reboot() {
	setMark(0, 0);
	voidAccounts()
}

inline putBack(image) {
	copy(disk, image);
	machine.tip = disk.head; machine.reverted = disk.home == m;
#ifdef NO_BOOT_ID
	setMark(disk.head, 0);
	eachSteward { setAccount(mine, true, 1, 1, 0, 1) }
#endif
}

/* The properties. They are variables so that a failure prints their names. */

bool overbooked, forgotten, revived, needless, recovered;

inline check() {
	eachSteward {
		need = 0; covered = false;
		for (m : 0 .. 1) {
			if
			:: machine.running && mine.checkedIn ->
				spent = (mine.horizon > now -> believed : 0);
				raise(spent, (onRoute && disk.reservation == ORDINARY && disk.expiry > now));
				need = need + spent;
				covered = covered || spent > 0 && used
			:: else
			fi
		}
		overbooked = need + (onRoute && promised > now && !covered) > held;
		assert(!overbooked)
	}
	for (m : 0 .. 1) {
		everywhere = machine.running;
		eachSteward { everywhere = everywhere && mine.checkedIn && current }
		forgotten = everywhere && disk.incarnation == 1 && promised > now && promised > disk.expiry;
		assert(!forgotten);
		revived = everywhere && disk.incarnation == 1 && released && disk.reservation == ORDINARY;
		assert(!revived);
#ifdef REACH
		/* A model that does nothing is safe too. This one must renew a kept reservation on the other machine. */
		recovered = everywhere && m == 1 && disk.ending && disk.reservation == ORDINARY && promised == 2 && !granted;
		assert(!recovered)
#endif
	}
#ifdef FREE_EVENTS
	needless = lastIncarnation > 1;
	assert(!needless)
#endif
}

#define mayStart (starts < STARTS)

/* An exchange with a steward is one step here. escrow.pml has the messages that are late or lost. */
inline exchange() {
	ledger.heard = disk.head;
	if
	:: disk.ending -> endFences()
	:: else
	fi;
	hearStatement()
}

inline giveBack() {
	ledger.returned++;
#ifdef NO_MARKED_RETURN
	die()
#else
	mine.returned++
#endif
}

inline stepAccount() {
	if
	:: current ->
		if
		:: skip
		:: OPERATOR && !granted && disk.incarnation > 1 -> granted = true; ledger.granted++
		:: TIME && ledger.horizon < 2 -> ledger.horizon = 2
		fi;
		exchange()
	:: current && mine.epoch == ledger.epoch && believed > used -> ledger.heard = disk.head; giveBack()
	:: ledger.unheard && disk.unconfirmed && !carries -> fallIntoDoubt()
	:: ledger.unheard && (!disk.unconfirmed || carries) -> claim(); hearStatement(); confirm()
	:: !current && !ledger.unheard && mayFence -> fence(); admitRun(); hearStatement()
	:: !current && !ledger.unheard && mayTakeOver -> admitRun(); hearStatement(); confirm()
	/* A run that has been superseded may stop instead, which is the same as never moving again. */
	:: !current && !ledger.unheard && !mayFence && !mayTakeOver && doubts < DOUBTS ->
		doubts++;
#ifdef NO_DOUBT_EVERYWHERE
		fence(); admitRun(); hearStatement()
#else
		fallIntoDoubt()
#endif
	:: else
	fi
}

/* A late copy gives the book what it lacks, as restored, and joins the ancestry. */
inline mergeLate() {
	write();
	disk.has = disk.has | backup.has;
	if
#ifdef NO_RESTORED_MERGE
	:: disk.reservation == NONE && backup.reservation != NONE -> disk.reservation = ORDINARY; disk.expiry = backup.expiry
#else
	:: disk.reservation == NONE && backup.reservation != NONE -> disk.reservation = RESTORED; disk.expiry = backup.expiry
#endif
	:: else
	fi;
	noteSync()
}

#define mayMerge (disk.incarnation > 1 && !disk.ending)

inline stepProcess() {
	if
	:: !disk.vouched -> vouch()
	:: disk.vouched -> s = 0; stepAccount()
	:: disk.vouched && STEWARDS > 1 -> s = STEWARDS - 1; stepAccount()
	:: disk.vouched && disk.expiry == 0 && now == 0 -> reserveOrExtend(1)
	:: disk.vouched && disk.expiry < 2 && TIME -> reserveOrExtend(2)
	:: disk.reservation != NONE && disk.expiry > now -> release()
	:: disk.reservation != NONE && disk.expiry <= now -> write(); disk.reservation = NONE; disk.expiry = 0; noteSync()
	:: disk.reservation == KEPT -> makeOrdinary()
	:: OPERATOR && disk.incarnation > 1 && !disk.ending -> keepRestored()
	:: (SNAPSHOTS && mayStart || LATE) && disk.vouched && !shipped && disk.head != backup.head && backupTakes(disk) -> shipped = true; copy(backup, disk)
	:: LATE && mayMerge && !includes(disk, backup.head) && notARival -> mergeLate()
	:: mayStart && disk.vouched && STOPS -> stop()
	:: mayStart && disk.vouched && STOPS -> stopFromMemory()
	fi
}

#ifdef FREE_EVENTS
/* These events must fence nothing: a crash, a power loss of a trusted disk, and anything after a clean stop. */
#define newest (includes(disk, logs[1 - m].head) && includes(disk, backup.head))
#define closedAtBackup (backup.closed && includes(backup, logs[0].head) && includes(backup, logs[1].head))
inline restart() {
	if
	:: machines[1 - m].running
	:: !machines[1 - m].running && newest && disk.home == m -> start()
	:: !machines[1 - m].running && newest && (TRUSTED && disk.home == m || disk.closed) -> reboot(); start()
	:: !machines[1 - m].running && logs[1 - m].closed && includes(logs[1 - m], disk.head) -> copy(disk, logs[1 - m]); start()
	:: !machines[1 - m].running && closedAtBackup -> erase(disk); machine.tip = 0; start()
	:: skip
	fi
}
#else
/* A crash, if need be, then any fault, and a start. A crash that no start follows is the same as a pause. */
inline restart() {
	if
	:: reboot()
	:: machine.synced != 0
	fi;
	if
	:: skip
	:: snapshotTaken -> putBack(logs[SNAPSHOT])
	:: logs[1 - m].has != 0 -> putBack(logs[1 - m])
	:: snapshotTaken && disk.home == m && logs[SNAPSHOT].home == m && includes(disk, logs[SNAPSHOT].head) ->
		copy(disk, logs[SNAPSHOT]) /* the tail reads back as zeros */
	:: disk.has != 0 -> erase(disk); machine.tip = 0
	fi;
	assume();
	if
	:: ok -> start()
	:: else -> starts++; erase(disk); machine.tip = 0; machine.reverted = false
	fi
}
#endif

inline stepSteward() {
	if
	:: ledger.open && ledger.horizon <= now -> endEpoch()
	:: ledger.fenced > 0 && ledger.fenceHorizon <= now -> ledger.fenced = 0; ledger.fenceHorizon = 0
	:: ledger.offered -> raise(ledger.returned, ledger.granted - ledger.offerKeeps); ledger.offered = false; ledger.offerKeeps = false
	:: OPERATOR && ledger.open && starts == 0 -> forfeit()
	:: REFOUND && s == 0 && ledger.firstEpoch == 0 -> refound()
	:: else
	fi
}

/* Once no start is left, what only a start would read is forgotten, so that equal futures are one state. */
inline tidy() {
	if
	:: !mayStart ->
		erase(logs[SNAPSHOT]); snapshotTaken = true; shipped = shipped || !LATE;
		for (m : 0 .. 1) {
			machine.tip = 0; machine.truth = 0; setMark(0, 0);
			if
			:: !machine.running -> erase(disk); voidAccounts()
			:: else
			fi
		}
	:: else
	fi;
	m = 0; s = 0; i = 0; need = 0; spent = 0;
	ok = false; acked = false; covered = false; everywhere = false; somewhere = false
}

/* The first run is checked in everywhere, holds one unit of each link, and is known to the backup. */
inline found() {
	m = 0;
	erase(logs[0]); erase(logs[1]); erase(logs[SNAPSHOT]); erase(logs[MEMORY]);
	disk.has = 1; disk.head = 1; disk.runID = 1; disk.incarnation = 1; disk.vouched = true;
	eachSteward {
		ledger.epoch = 1; ledger.granted = 1;
		admitRun();
		setAccount(mine, true, 1, 1, 0, 1)
	}
	machine.running = true;
	noteSync();
	copy(backup, disk)
}

active proctype world() {
	atomic { found() }
	do
	:: atomic {
		if
		:: m = 0
		:: m = 1
		fi;
		if
		:: machine.running -> stepProcess()
		:: mayStart -> die(); restart()
#ifndef FREE_EVENTS
		:: SNAPSHOTS && mayStart && !snapshotTaken && disk.has != 0 -> snapshotTaken = true; copy(logs[SNAPSHOT], disk)
#endif
		:: m == 0 && TIME && now == 0 -> now++
		:: m < STEWARDS -> s = m; stepSteward()
		:: else
		fi;
		d_step { check(); tidy() }
	}
	od
}

/*
 * What an edge writes before its verdict. One machine loses power, and goes on alone if its disk is TRUSTED. The disk may be
 * lost, or with SNAPSHOT go back in place. Two backups take copies. README.md says what is left out.
 *
 * Each frame is a bit, so a log is a set. Defining NO_<rule> removes a rule.
 */

#define FRAMES 6

typedef Log {
	byte has, head; /* its frames, and the last of them */
	byte number; /* of the last run that home numbered */
	byte position; /* frames up to the end of that run */
	byte beyond /* frames that were written alone since */
}

#define SNAPSHOT_LOG 2
#define DISK 3

Log logs[4]; /* the two backups' come first */
byte frames, newest = 1;
bool judged = true; /* This boot has had its verdict. */
bool faulty; /* The disk has been lost or put back. */
byte numbered; /* the frames that numbered runs wrote, and that no break has left out */
byte answered, answeredInBoot;

bool unrestored, forgotten, undone, ignored, needless, erased;
mtype = { SHIPPED_ALONE, RESTORED_ALONE, OUTRANKED }; /* to be reached */

byte n; /* This holds nothing between steps. */
hidden byte i, kept, spoken;

#include "reach.h"

#define disk logs[DISK]
#define eachBackup for (i : 0 .. 1)
#define includes(log, set) ((log.has & (set)) == (set))

#if defined(NO_NUMBERED_FIRST) /* Logs of one number rank by their length. */
#define later(a, b) (a.position + a.beyond > b.position + b.beyond)
#elif defined(NO_RANK_BEYOND)
#define later(a, b) (a.position > b.position)
#else
#define later(a, b) (a.position > b.position || a.position == b.position && a.beyond > b.beyond)
#endif
#define outranks(a, b) (a.number > b.number || a.number == b.number && later(a, b))

#ifdef NO_NEW_RUN /* A witness's position is compared with the log's end, and not with where it was at the boot. */
#define speaks(copy) (copy.number > disk.number || copy.number == disk.number && copy.position + copy.beyond > disk.position + disk.beyond)
#else
#define speaks(copy) (copy.number >= disk.number && !includes(disk, copy.head))
#endif

inline copy(to, from) {
	to.has = from.has; to.head = from.head; to.number = from.number; to.position = from.position; to.beyond = from.beyond
}

inline write() {
	disk.head = 1 << frames; frames++;
	disk.has = disk.has | disk.head;
	if
	:: judged -> disk.position++; numbered = numbered | disk.head
	:: else -> disk.beyond++
	fi
}

inline answer() {
	write();
	answered = answered | disk.head; answeredInBoot = answeredInBoot | disk.head
}

inline boot() {
	judged = false; answeredInBoot = 0
}

#ifdef TRUSTED
#define goesOn (disk.has != 0)
#else
#define goesOn false
#endif
#ifdef NO_SILENCE /* An edge that waits for its verdict takes Releases. */
#define answers (judged || disk.has != 0)
#else
#define answers (judged || goesOn)
#endif

/* Both backups answer here. With REFOUND, a blank home may speak against any log. */
inline judge(forced) {
	kept = (logs[0].has | logs[1].has) & numbered;
	spoken = speaks(logs[0]) || speaks(logs[1]);
	if
	:: goesOn && !spoken && !forced ->
		ignored = logs[0].number == disk.number && !includes(disk, logs[0].has) || logs[1].number == disk.number && !includes(disk, logs[1].has);
		assert(!ignored)
	:: else ->
		needless = goesOn && !faulty && !forced;
		assert(!needless);
		eachBackup {
			if
			:: outranks(logs[i], disk) ->
				reach(RESTORED_ALONE, logs[i].beyond > 0);
				reach(OUTRANKED, disk.position + disk.beyond > logs[i].position);
				copy(disk, logs[i])
			:: else
			fi
		}
	fi;
	unrestored = !includes(disk, kept) || logs[SNAPSHOT_LOG].has == 0 && !includes(disk, (logs[0].has | logs[1].has) & answered);
	assert(!unrestored);
	forgotten = !faulty && !includes(disk, answered);
	assert(!forgotten);
#ifndef TRUSTED
	undone = !includes(disk, answeredInBoot);
	assert(!undone);
#endif
	numbered = numbered & disk.has; answered = answered & disk.has;
	newest++; judged = true;
	disk.number = newest; disk.position = disk.position + disk.beyond; disk.beyond = 0;
	write();

	/* The backups have been sealed, and the next verdict comes after one has the new run. start.pml and backups.pml have the rest. */
	copy(logs[0], disk)
}

#ifdef NO_ASKING_FIRST /* An edge that goes on alone ships without regard to what the backup says that it has. */
#define mayOverwrite(copy) true
#else
#define mayOverwrite(copy) (includes(disk, copy.head) || copy.number < disk.number)
#endif

inline shipAlone() {
	erased = !includes(disk, logs[n].has & numbered);
	assert(!erased);
	copy(logs[n], disk)
}

#ifdef SNAPSHOT
#define maySnapshot (logs[SNAPSHOT_LOG].has == 0)
#else
#define maySnapshot false
#endif
#ifdef REFOUND
#define mayForce true
#else
#define mayForce false
#endif

#define STEP(guard, action) :: d_step { guard -> action; n = 0 }

active proctype world() {
	d_step { disk.number = 1; write() }
end:
	do
	:: atomic {
		select(n : 0 .. 1);
		if
		STEP(n == 0 && answers && frames < FRAMES, answer())
		STEP(judged && outranks(disk, logs[n]), copy(logs[n], disk))
		STEP(!judged && goesOn && mayOverwrite(logs[n]), reach(SHIPPED_ALONE, disk.beyond > 0); shipAlone())
		STEP(n == 0, boot())
		STEP(n == 0 && maySnapshot, copy(logs[SNAPSHOT_LOG], disk))
		STEP(n == 0 && logs[SNAPSHOT_LOG].has != 0, boot(); faulty = true; copy(disk, logs[SNAPSHOT_LOG]))
		STEP(n == 0, boot(); faulty = true; disk.has = 0; disk.head = 0; disk.number = 0; disk.position = 0; disk.beyond = 0)
		STEP(!judged && frames < FRAMES && (n == 0 || mayForce), judge(n == 1))
		:: else -> n = 0
		fi;
		skip
	}
	od
}

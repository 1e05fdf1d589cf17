/*
 * Which half of a pair breaks, and from which log. Either half may lose its disk, lose power, or be declared put back.
 * standby.pml has the pairing itself, which is one step here. README.md says what is left out.
 *
 * Each frame is a bit, so a log is a set. Defining NO_<rule> removes a rule.
 */

#define FRAMES 4
#define RUNS 5
#define FAULTS 3
#define NOBODY 2

typedef Log { byte has, rank }

Log logs[3]; /* the halves', and then the backup's */
bool fit[2], holder[2], filling[2], declared[2];
bool seen[2]; /* The running leader knows that the half has synced more than it now has. */
bool paired;
byte leader, newest = 1, frames, faults;
byte number[2]; /* that of a start which has yet to break or cede */
byte ceded[2]; /* A half has ceded this number. The message may come at any later time. */
byte confirmed; /* the frames that no break has left out */
byte kept[2]; /* the frames of a half's last whole log */
bool owed; /* An operator has declared a half that may have gone back with the other, and no break has followed. */

bool passed, usurped, unfenced;
mtype = { CEDED, REDECLARED, EXCUSED }; /* to be reached */

byte n; /* This holds nothing between steps. */

#include "reach.h"

#define BACKUP 2
#define o (1 - n)
#define outranks(a, b) (logs[a].rank > logs[b].rank)

inline copy(to, from) { logs[to].has = logs[from].has; logs[to].rank = logs[from].rank }

inline write() {
	logs[n].has = logs[n].has | 1 << frames; confirmed = confirmed | 1 << frames; frames++;
	logs[n].rank = 8 * newest + frames; kept[n] = logs[n].has;
	if
	:: paired -> copy(o, n); kept[o] = logs[o].has
	:: else
	fi
}

inline lead() {
	seen[0] = false; seen[1] = false;
	leader = n; paired = false; holder[n] = true; holder[o] = false; fit[n] = true; filling[n] = false; filling[o] = false;
	logs[n].rank = 8 * newest + frames; kept[n] = logs[n].has
}

inline fail() {
	faults++; fit[n] = false; filling[n] = false; number[n] = 0; ceded[n] = 0;
	if
	:: leader == n -> leader = NOBODY; paired = false; seen[o] = false
	:: leader == o -> paired = false; holder[n] = false
	:: else
	fi
}

inline takeNumber() { newest++; number[n] = newest; leader = NOBODY; paired = false }

inline beginRefill() {
	filling[n] = true; fit[n] = false;
#ifdef NO_KEEP_UNTIL_WHOLE
	logs[n].has = 0; logs[n].rank = 0
#endif
}

inline endRefill() {
	copy(n, o); kept[n] = logs[n].has; filling[n] = false; fit[n] = true; holder[n] = true; paired = true;
#ifdef NO_LASTING_DECLARATION
	declared[n] = false
#endif
}

#ifdef NO_CEDING
#define mustCede false
#else
#define mustCede (outranks(o, n) && outranks(o, BACKUP))
#endif
#ifdef NO_WITNESS
#define excuses true
#else
#define excuses seen[n]
#endif
#ifdef NO_NAMED_RUN
#define heeds(run) (run != 0)
#else
#define heeds(run) (run == newest)
#endif

/* The other half and the backup both answer. */
inline conclude() {
	number[n] = 0;
	if
	:: mustCede -> ceded[n] = newest
	:: else ->
		if
		:: outranks(BACKUP, n) -> copy(n, BACKUP)
		:: else
		fi;
		passed = (kept[o] & confirmed & ~logs[n].has) != 0;
		assert(!passed);
		confirmed = confirmed & logs[n].has;
		owed = owed && !declared[n]; declared[n] = false;
		lead()
	fi
}

/* The half alone is restored to the first frame, and declared. */
inline goBack() {
	fail(); seen[n] = logs[n].rank > 9;
	logs[n].has = logs[n].has & 1; logs[n].rank = 9; kept[n] = logs[n].has; declared[n] = true
}

inline heed() {
	usurped = leader != NOBODY;
	assert(!usurped);
	reach(CEDED, true);
	takeNumber()
}

inline audit() {
	unfenced = owed && !declared[0] && !declared[1];
	assert(!unfenced)
}

#define mayContinue(h) (fit[h] && holder[h] && !declared[h])
#define idle (leader != n && number[n] != newest && newest < RUNS)
#define STEP(guard, action) :: d_step { guard -> action; audit(); n = 0 }

active proctype world() {
	d_step { fit[0] = true; fit[1] = true; holder[0] = true; holder[1] = true; paired = true; write() }
end:
	do
	:: atomic {
		select(n : 0 .. 1);
		if
		STEP(leader == n && frames < FRAMES, write())
		STEP(leader == n && outranks(n, BACKUP), copy(BACKUP, n))
		STEP(faults < FAULTS, fail())
		STEP(faults < FAULTS && !declared[n], fail(); logs[n].has = 0; logs[n].rank = 0; kept[n] = 0)
		STEP(faults < FAULTS, fail(); declared[n] = true; owed = true; seen[n] = false)
		STEP(faults < FAULTS && leader == o && paired && !declared[n], goBack())
		STEP(leader == o && paired && declared[n] && excuses, reach(EXCUSED, true); declared[n] = false; seen[n] = false)
		STEP(leader == o && !paired && !filling[n], beginRefill())
		STEP(leader == o && filling[n], endRefill())
		STEP(idle && leader == NOBODY && mayContinue(n), newest++; lead())
		STEP(idle && leader == NOBODY && holder[n] && !mayContinue(n) && !mayContinue(o), takeNumber())
		STEP(idle && paired && declared[n] && !excuses, reach(REDECLARED, true); takeNumber())
		STEP(idle && heeds(ceded[o]), heed())
		STEP(number[n] == newest, conclude())
		:: else -> n = 0
		fi;
		skip
	}
	od
}

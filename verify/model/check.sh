#!/bin/sh
# Checks the models with Spin: each must pass whole, and without any one rule it must break the
# named assertion. Needs spin and a C compiler.
set -eu

here=$(cd "$(dirname "$0")" && pwd)

# With arguments, check one variant: a model, the assertion that it must break or "none", and its definitions.
if [ $# -ge 2 ]; then
	model=$1 want=$2
	shift 2
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	cd "$work"
	# shellcheck disable=SC2046 # each definition is one word
	spin $(printf -- '-D%s ' "$@") -a "$here/$model.pml"
	# A search that ends at a counter-example is shorter than an optimizing compile.
	if [ "$want" = none ]; then level=-O1; else level=-O0; fi
	${CC:-cc} $level -DSAFETY -DNOREDUCE -w -o pan pan.c
	./pan -n -m100000 -w24 >out
	broken=$(sed -n 's/.*assertion violated *!(\([a-z]*\)).*/\1/p' out)
	states=$(sed -n 's/^ *\([0-9.e+]*\) states, stored.*/\1/p' out)
	if [ "$want" = none ] && { ! grep -q 'errors: 0' out || grep -q 'too small\|not completed\|out of memory' out; } ||
		[ "${broken:-none}" != "$want" ]; then
		echo "FAIL $model $*: want $want broken"
		head -n 20 out
		exit 1
	fi
	printf 'ok   %-9s breaks %-12s %9s states  %s\n' "$model" "$want" "$states" "$*"
	exit
fi

# The longest searches come first.
xargs -L 1 -P 8 sh "$0" <<VARIANTS
escrow none ALL_RULES
counting none REFOUND LIMIT RESIZE
counting none LOSSES=1 REFOUND TTL
counting none LOSSES=1 REFOUND RESIZE
counting none LOSSES=2 TTL RESIZE
counting none LOSSES=1 LIMIT
recovery none STARTS=2 TRUSTED SNAPSHOTS
recovery none STARTS=2 TRUSTED STEWARDS=2
recovery none STARTS=3 TRUSTED OPERATOR
recovery none STARTS=2 TRUSTED OPERATOR TIME
recovery none STARTS=2 TRUSTED OPERATOR STEWARDS=2
recovery none STARTS=1 OPERATOR TIME STEWARDS=2
recovery none STARTS=1 TRUSTED SNAPSHOTS STEWARDS=2 CROSSES=1
recovery none STARTS=1 REFOUND LATE OPERATOR TIME
recovery none STARTS=2 REFOUND
recovery none STARTS=2 REFOUND TRUSTED OPERATOR
recovery none STARTS=1 REFOUND TRUSTED SNAPSHOTS STEWARDS=2 CROSSES=1
recovery none STARTS=3 TRUSTED FREE_EVENTS
escrow recovered REACH
escrow overgranted NO_POOL
escrow overbooked NO_COMMIT_FIRST
escrow overbooked NO_MAXIMUM
escrow overbooked NO_EDGE_EPOCH
escrow overbooked NO_EDGE_RUN
escrow overbooked NO_STEWARD_EPOCH
escrow overbooked NO_STEWARD_RUN
escrow overbooked NO_SWAP
escrow forgotten NO_SYNC_BEFORE_ANSWER
escrow overbooked NO_SYNC_BEFORE_RETURN
escrow overbooked NO_HORIZON
escrow overbooked NO_WALL_CLOCK
escrow overbooked NO_STOPWATCH
escrow overbooked NO_FENCE
escrow overbooked NO_FENCE_WAIT
recovery recovered REACH STARTS=1 OPERATOR TIME
recovery needless NO_INHERITING STARTS=1 FREE_EVENTS
recovery overbooked NO_LOCK STARTS=1
recovery overbooked NO_BOOT_ID STARTS=1
recovery overbooked NO_MARK_POSITION STARTS=1 SNAPSHOTS
recovery overbooked NO_CHECKSUM STARTS=2 SNAPSHOTS
recovery overbooked NO_MARK_FIRST STARTS=1 SNAPSHOTS
recovery overbooked NO_MARKED_RETURN STARTS=1
recovery overbooked NO_VOID_QUOTA STARTS=2 TRUSTED
recovery overbooked NO_VOID_MARK STARTS=2
recovery overbooked NO_VOID_BEFORE_WRITE STARTS=2 SNAPSHOTS
recovery overbooked NO_SEAL STARTS=1
recovery overbooked NO_UNSEAL STARTS=2
recovery overbooked NO_UNSEAL_POSITION STARTS=2 SNAPSHOTS
recovery overbooked NO_SAME_PLACE STARTS=1 TRUSTED
recovery overbooked NO_MARK_EVIDENCE STARTS=1 TRUSTED SNAPSHOTS
recovery overbooked NO_TIP STARTS=1 TRUSTED SNAPSHOTS
recovery overbooked NO_VOUCH STARTS=1 TRUSTED SNAPSHOTS
recovery overbooked NO_FIRST_WITNESS STARTS=1 TRUSTED SNAPSHOTS STEWARDS=2 CROSSES=1
recovery overbooked NO_STEWARD_PROOF STARTS=2
recovery revived NO_DOUBT_EVERYWHERE STARTS=2 STEWARDS=2
recovery revived NO_RELEASE_WAIT STARTS=2
recovery overbooked NO_OFFER_VOID STARTS=1
recovery overbooked NO_OFFER_AFTER_SYNC STARTS=1 TRUSTED
recovery overbooked NO_RENEWAL_CHARGE STARTS=1 TIME
recovery overbooked NO_CHARGE_FIRST STARTS=1 OPERATOR
recovery overbooked NO_DEBT_CHECK STARTS=1 OPERATOR
recovery overbooked NO_OWN_FENCE STARTS=2 OPERATOR
recovery overbooked NO_POWER_OFF STARTS=2 OPERATOR
recovery overbooked NO_CHECK_IN_BEFORE_END STARTS=2 TRUSTED OPERATOR
recovery overbooked NO_END_FORFEITED STARTS=1 TRUSTED OPERATOR
recovery overbooked NO_UNCONFIRMED STARTS=2 REFOUND
recovery revived NO_UNCONFIRMED_TRUSTED STARTS=2 REFOUND TRUSTED
recovery revived NO_REPLACED_OFF STARTS=1 REFOUND
recovery overbooked NO_DOUBTFUL_CLAIM STARTS=1 REFOUND
recovery overbooked NO_KEEPING_CLAIM STARTS=1 REFOUND OPERATOR
recovery overbooked NO_RESTORED_MERGE STARTS=1 LATE
recovery overbooked NO_RIVAL_CHECK STARTS=2 LATE OPERATOR
counting recovered REACH LOSSES=1 REFOUND
counting uncovered NO_UNKNOWN REFOUND RESIZE
counting uncovered NO_REACH REFOUND TTL
counting uncovered NO_SLACK REFOUND
counting overgranted NO_OLD_HORIZON REFOUND
counting uncovered NO_ONCE REFOUND
counting uncovered NO_PROOF LOSSES=1 REFOUND
counting uncovered NO_ONE_FENCE LOSSES=2
counting uncovered NO_FENCE_NAME LOSSES=2 REFOUND
counting overgranted NO_KEEP_FIT LOSSES=1
counting uncovered NO_KEEP_DEADLINE LOSSES=1 TTL
counting uncovered NO_KEEP_LIMIT LOSSES=1 LIMIT
counting uncovered NO_SEED_FENCES LOSSES=1 LIMIT
counting uncovered NO_SEED_KEPT LIMIT
counting uncovered NO_OLD_PLAN LIMIT
counting uncovered NO_MODIFY_CHARGE LOSSES=1
VARIANTS

#!/bin/sh
# Checks escrow.pml with Spin: the whole model must pass, and without any one rule it must
# break the named assertion. Needs spin and a C compiler.
set -eu

model=$(cd "$(dirname "$0")" && pwd)/escrow.pml

# With arguments, check one variant: a switch and the assertion that it must break, or "none".
if [ $# -eq 2 ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	cd "$work"
	spin -D"$1" -a "$model"
	${CC:-cc} -O2 -DSAFETY -DNOREDUCE -w -o pan pan.c
	./pan -n -m100000 -w24 >out
	broken=$(sed -n 's/.*assertion violated *!(\([a-z]*\)).*/\1/p' out)
	states=$(sed -n 's/^ *\([0-9.e+]*\) states, stored.*/\1/p' out)
	if [ "$2" = none ] && { ! grep -q 'errors: 0' out || grep -q 'too small\|not completed\|out of memory' out; } ||
		[ "${broken:-none}" != "$2" ]; then
		echo "FAIL $1: want $2 broken"
		cat out
		exit 1
	fi
	printf 'ok   %-22s breaks %-12s %9s states\n' "$1" "$2" "$states"
	exit
fi

xargs -n 2 -P 4 sh "$0" <<VARIANTS
ALL_RULES none
REACH recovered
NO_POOL overgranted
NO_COMMIT_FIRST overbooked
NO_MAXIMUM overbooked
NO_EDGE_EPOCH overbooked
NO_EDGE_RUN overbooked
NO_STEWARD_EPOCH overbooked
NO_STEWARD_RUN overbooked
NO_SWAP overbooked
NO_SYNC_BEFORE_ANSWER forgotten
NO_SYNC_BEFORE_RETURN overbooked
NO_HORIZON overbooked
NO_WALL_CLOCK overbooked
NO_STOPWATCH overbooked
NO_FENCE overbooked
NO_FENCE_WAIT overbooked
VARIANTS

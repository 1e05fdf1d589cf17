#!/bin/sh
# Checks the models with Spin: each must pass whole, and without any one rule it must break the
# named assertion. Needs spin and a C compiler. JOBS is how many searches run at once.
#
#   check.sh                                    the searches in quick.txt
#   check.sh large                              those in large.txt
#   check.sh MODEL ASSERTION [DEFINITION...]    one search, which must break the assertion, or "none"
set -eu

here=$(cd "$(dirname "$0")" && pwd)

search() {
	model=$1 want=$2
	shift 2
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	cd "$work"
	began=$(date +%s)
	# shellcheck disable=SC2046 # each definition is one word
	spin $(for word; do echo "-D$word"; done) -a "$here/$model.pml"
	# A search that ends at a counter-example is shorter than an optimizing compile.
	if [ "$want" = none ]; then level=-O1; else level=-O0; fi
	${CC:-cc} $level -DSAFETY -DNOREDUCE -DMEMLIM="${MEGABYTES:-2000}" -w -o pan pan.c
	./pan -n -m1000000 -w"${HASH_BITS:-24}" >out || true
	broken=$(sed -n 's/.*assertion violated *!(\([a-z]*\)).*/\1/p' out)
	states=$(sed -n 's/^ *\([0-9.e+]*\) states, stored.*/\1/p' out)
	if [ "$want" = none ] && { ! grep -q 'errors: 0' out || grep -q 'too small\|not completed\|out of memory\|MEMLIM' out; } ||
		[ "${broken:-none}" != "$want" ]; then
		echo "FAIL $model $*: want $want broken"
		grep '^pan\|error\|states, stored' out
		exit 1
	fi
	printf 'ok   %-8s breaks %-11s %9s states %4s s  %s\n' "$model" "$want" "$states" $(($(date +%s) - began)) "$*"
}

search_all() {
	grep '^[a-z]' "$here/$1.txt" | xargs -L 1 -P "${JOBS:-$2}" sh "$0"
}

case $#,${1-} in
0,) search_all quick "$(getconf _NPROCESSORS_ONLN)" ;;
1,large)
	export MEGABYTES=12000 HASH_BITS=27
	search_all large 2
	;;
1,*)
	echo "usage: check.sh [large | MODEL ASSERTION [DEFINITION...]]" >&2
	exit 2
	;;
*) search "$@" ;;
esac

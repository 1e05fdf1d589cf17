#!/usr/bin/env bash
# Runs a scenario with each core of this machine standing in for a one-core machine. A core has its share of
# the edges and their load generator. They all share one disk, and talk by TLS to this machine's own name.
#
#   cores.sh OUT CORES SCENARIO [OPTION...]    writes OUT/run.{txt,json,html,log}
#
# It uses the first CORES cores that it may run on. HEADROOM, EDGE and the options are as for fleet.sh.
set -euo pipefail

if (($# < 3)); then
  sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
  exit 2
fi
out=$1 count=$2
shift 2
mapfile -t cores < <(allowed=$(taskset -pc $$) && tr , '\n' <<<"${allowed##* }" | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
if ((count > ${#cores[@]})); then
  echo "there are only ${#cores[@]} cores to run on" >&2
  exit 2
fi
cores=("${cores[@]:0:count}")

mkdir -p "$out"
work=$(mktemp -d "$out/work.XXXXXX")
trap 'rm -r "$work"' EXIT
printf "%s $(hostname)\n" judge "${cores[@]}" >"$work/hosts"
"$(dirname "$0")/fleet.sh" pack "$work" run "$work/hosts" "$@"
for core in "${cores[@]}"; do
  taskset -c "$core" "$work/fleet.sh" part "$core" "$work/$core" run &
done
status=0
"$work/fleet.sh" judge "$out" run || status=$?
wait
exit "$status"

#!/usr/bin/env bash
# Runs a scenario with each core of this machine standing in for a one-core machine. A core has its share of
# the edges and their load generator. They all share one disk, and talk by TLS to this machine's own name.
#
#   cores.sh OUT CORES SCENARIO [OPTION...]    writes OUT/run.{txt,json,html,log,record,cores}
#
# Edges get the first CORES cores that it may run on. Steward machines share the rest, and keep their
# logs in memory, so that the disk is the edges'. HEADROOM, EDGE, BARE and the options are as for fleet.sh.
# With TRACE=1, perf follows the edges' cores into OUT/run.trace, which benchmarks/fleet/waits reads.
set -euo pipefail

if (($# < 3)); then
  sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
  exit 2
fi
out=$1 count=$2
shift 2
mapfile -t cores < <(allowed=$(taskset -pc $$) && tr , '\n' <<<"${allowed##* }" | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
if ((count >= ${#cores[@]})); then
  echo "there are only ${#cores[@]} cores to run on, and the judge and the steward machines need one" >&2
  exit 2
fi
rest=$(IFS=, && echo "${cores[*]:count}")
cores=("${cores[@]:0:count}")

mkdir -p "$out"
work=$(mktemp -d "$out/work.XXXXXX") memory=$(mktemp -d -p /dev/shm)
trap 'rm -r "$work" "$memory"' EXIT
printf "%s $(hostname)\n" judge "${cores[@]}" stewards: rest >"$work/hosts"
"$(dirname "$0")/fleet.sh" pack "$work" run "$work/hosts" "$1" --stewards 0 "${@:2}"
tar -xzOf "$work/run.tar.gz" edges >"$out/run.cores"
taskset -c "$rest" "$work/fleet.sh" part rest "$memory" run &
for core in "${cores[@]}"; do
  taskset -c "$core" "$work/fleet.sh" part "$core" "$work/$core" run &
done
status=0 tracer=()
[[ -z ${TRACE:-} ]] || tracer=(perf record -q -N -k CLOCK_MONOTONIC -m 4096 -C "$(IFS=, && echo "${cores[*]}")" -o "$work/perf.data"
  -e sched:sched_switch -e 'cpu-clock/period=200000,call-graph=fp/' --)
JUDGE="--record $out/run.record ${JUDGE:-}" taskset -c "$rest" "${tracer[@]}" "$work/fleet.sh" judge "$out" run || status=$?
wait
[[ -z ${TRACE:-} ]] || perf script -i "$work/perf.data" --header --ns -F sw:comm,pid,cpu,time,period,event,ip,sym -F trace:comm,pid,cpu,time,period,event >"$out/run.trace"
exit "$status"

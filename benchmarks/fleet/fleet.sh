#!/usr/bin/env bash
# Runs scenarios on many machines, one after another, with one command on each machine.
#
#   fleet.sh pack FOLDER RUN HOSTS SCENARIO [OPTION...]   found a cluster, and add the run to FOLDER
#   FOLDER/fleet.sh judge OUT RUN...                      on the judge: writes OUT/RUN.{txt,json,html,log,trip}
#   FOLDER/fleet.sh part NAME WORK RUN...                 on each other machine: its edges' data goes in WORK
#
# HOSTS has a machine on each line, the judge first: its name, and its address if that differs.
# Edges are dealt to the others in turn, but those after a line "stewards:" each get one steward machine.
# With the option --stewards 0, which a release from before steward machines needs, they sit the run out.
# Options are the scenario's, and --outage.
# Copy FOLDER to every machine. It has the programs and the edges' keys, so keep it private.
#
# pack reads HEADROOM (the program; default headroom), EDGE (another one for the edges, such as an earlier
# version), BARE (benchmarks/bare, to stand in for the edges and give the floor), SETTINGS (more lines for the
# topology, such as "trust_sync: true") and PORT (default 7000; each run takes the next 100 ports). With WATCH
# (benchmarks/fleet/spent) each part also notes where its machine's time went, in WORK/RUN/spent.json.
# judge and part add the options in JUDGE and BENCH, and end a run that takes over LIMIT seconds (default 600).
# benchmarks/fleet/targets sets the results beside their targets.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
limit=${LIMIT:-600}

usage() {
  sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
  exit 2
}

# keep copies a program into the folder under a name that no other build has, and prints the name.
keep() {
  local program name
  program=$(command -v "$2")
  name=headroom-$(cksum <"$program" | cut -d' ' -f1)
  [[ -e $1/$name ]] || cp "$program" "$1/$name"
  echo "$name"
}

pack() {
  (($# >= 4)) || usage
  local folder=$1 run=$2 hosts=$3 scenario=$4 option sizes=() bench edge founder port stewards
  shift 4
  stewards=$(awk '/^stewards:/ { listed = 1; next } listed && $1 ~ /^[^#\r]/ { n++ } END { print n + 0 }' "$hosts")
  [[ " $*" == *" --stewards"* ]] || set -- --stewards "$stewards" "$@"
  for option; do [[ $option == --outage ]] || sizes+=("$option"); done
  mkdir -p "$folder"
  bench=$(keep "$folder" "${HEADROOM:-headroom}")
  founder=$(keep "$folder" "${EDGE:-${HEADROOM:-headroom}}")
  edge=$(keep "$folder" "${BARE:-$folder/$founder}")
  [[ -z ${WATCH:-} ]] || cp "$(command -v "$WATCH")" "$folder/spent"
  [[ $0 -ef $folder/fleet.sh ]] || cp "$0" "$folder/fleet.sh"
  grep -qsxF "$run" "$folder/runs" || echo "$run" >>"$folder/runs"
  port=$((${PORT:-7000} + 100 * ($(grep -nxF "$run" "$folder/runs" | cut -d: -f1) - 1)))

  scratch=$(mktemp -d)
  trap 'rm -r "$scratch"' EXIT
  "$folder/$bench" scenario "$scenario" "${sizes[@]}" --topology | awk -v port="$port" -v dir="$scratch" '
    function place(id, host) {
      peer = address[host] ":" port + ++used[address[host]]
      api = address[host] ":" port + ++used[address[host]]
      print name[host], id, address[host] > (dir "/edges")
    }
    NR == FNR {
      sub(/\r$/, "")
      if (/^stewards:/) firstSteward = n
      else if (NF && !/^#/) { name[n + 0] = $1; address[n++] = $NF }
      next
    }
    FNR == 1 {
      edgeHosts = (firstSteward ? firstSteward : n) - 1
      if (edgeHosts < 1) { print "HOSTS needs a judge and at least one machine for edges" > "/dev/stderr"; exit 1 }
      if (!firstSteward || firstSteward == n) firstSteward = 1
      print "http://" address[0] ":" port > (dir "/judge")
    }
    /^[a-z]/ { section = $1 }
    section == "stewards:" && $2 == "{id:" {
      place(substr($3, 1, length($3) - 1), firstSteward + stewards++ % (n - firstSteward))
      sub(/}$/, ", peer: \"" peer "\", api: \"" api "\"}")
    }
    { print }
    section == "edges:" && $1 == "-" && $2 == "id:" {
      place($3, 1 + edges++ % edgeHosts)
      printf "    peer: \"%s\"\n    api: \"%s\"\n", peer, api
    }' "$hosts" - >"$scratch/topology.yaml"
  echo "${SETTINGS:-}" >>"$scratch/topology.yaml"
  "$folder/$founder" init --topology "$scratch/topology.yaml" --dir "$scratch/cluster" </dev/null >"$scratch/said" 2>&1 ||
    { cat "$scratch/said" >&2 && exit 1; }
  # Every node has the same plan, which would be nearly all of the bundle.
  rm "$scratch"/cluster/nodes/*/plan.pb
  printf '%s\n' "$bench" "$edge" ${BARE:+bare} >"$scratch/programs"
  printf '%s\n' --scenario "$scenario" "$@" >"$scratch/options"
  tar -czf "$folder/$run.tar.gz" -C "$scratch" judge edges programs options cluster/{admin.json,client.json,plan.pb,nodes}
  echo "$run: $(wc -l <"$scratch/edges") nodes on $(machines <"$scratch/edges") machines, judged at $(<"$scratch/judge")"
}

machines() { cut -d' ' -f1 | sort -u | wc -l; }

show() { tar -xzOf "$here/$1.tar.gz" "$2"; }

# round_trip prints the median microseconds in which some of a run's machines refuse a connection to the
# judge's port, where none of them listens. That takes one round trip, and nothing running there.
round_trip() {
  local port host from
  port=$(show "$1" judge)
  for host in $(show "$1" edges | cut -d' ' -f3 | sort -u | shuf -n 12 | xargs getent ahostsv4 | awk '/STREAM/ { print $1 }'); do
    for _ in {1..9}; do
      from=${EPOCHREALTIME/[.,]/}
      { : <>"/dev/tcp/$host/${port##*:}"; } 2>/dev/null || true
      echo $((${EPOCHREALTIME/[.,]/} - from))
      sleep 0.01
    done
  done | sort -n | awk '{ times[NR] = $1 } END { print times[int((NR + 1) / 2)] }'
}

# All the judges listen from the start, so that one run is judged while the next is under way.
judge() {
  (($# >= 2)) || usage
  local out=$1 run address pids=() status=0 runs=0
  shift
  mkdir -p "$out"
  for run; do
    address=$(show "$run" judge) runs=$((runs + 1))
    # shellcheck disable=SC2086 # JUDGE holds several options
    timeout "$((runs * limit))" "$here/$(show "$run" programs | head -1)" judge --listen ":${address##*:}" \
      --parts "$(show "$run" edges | machines)" --lead 5s --patience 8s --figures "$out/$run.json" --report "$out/$run.html" \
      ${JUDGE:-} >"$out/$run.txt" 2>"$out/$run.log" &
    pids+=($!)
  done
  for run; do
    # The bare server admits everything, so its run is judged to fail.
    wait "${pids[0]}" || [[ $(show "$run" programs | tail -1) == bare && -s $out/$run.json ]] || status=1
    pids=("${pids[@]:1}")
    echo "$run: $(cat "$out/$run.log" "$out/$run.txt" | tail -1)"
  done
  # This comes last, when the machines are idle.
  timeout 30 "$0" round_trip "$1" >"$out/$1.trip" || true # A firewall may drop those connections.
  for run in "${@:2}"; do cp "$out/$1.trip" "$out/$run.trip"; done
  return "$status"
}

part() {
  (($# >= 3)) || usage
  local name=$1 work=$2 run dir nodes node options programs watch status=0 wait=90s
  shift 2
  for run; do
    dir=$work/$run
    mapfile -t nodes < <(show "$run" edges | awk -v name="$name" '$1 == name { print "cluster/nodes/" $2 }')
    ((${#nodes[@]})) || continue
    mkdir -p "$dir"
    rm -rf "$dir/cluster"
    tar -xzf "$here/$run.tar.gz" -C "$dir" judge programs options cluster/{admin.json,client.json,plan.pb} "${nodes[@]}"
    for node in "${nodes[@]}"; do cp "$dir/cluster/plan.pb" "$dir/$node"; done
    mapfile -t options <"$dir/options"
    mapfile -t programs <"$dir/programs"
    watch=()
    [[ ! -e $here/spent ]] || watch=("$here/spent" watch "$dir/spent.json")
    # shellcheck disable=SC2086 # BENCH holds several options
    if ! timeout "$limit" "${watch[@]}" "$here/${programs[0]}" bench "${options[@]}" --nodes "$dir/cluster" --edge-binary "$here/${programs[1]}" \
      --upload "$(<"$dir/judge")" --judge-wait "$wait" --ready-wait 45s ${BENCH:-} >"$dir/bench.log" 2>&1; then
      status=1
      echo "$run: $(tail -1 "$dir/bench.log")" >&2
    fi
    rm -rf "$dir"/cluster/nodes/*/data{,.copy}
    wait=3s # a later run's judge that does not answer has finished without this machine
  done
  return "$status"
}

case ${1:-} in
pack | judge | part | round_trip) "$@" ;;
*) usage ;;
esac

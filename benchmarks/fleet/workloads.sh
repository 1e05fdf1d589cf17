#!/usr/bin/env bash
# Derives a workload folder from another, such as 'headroom scenario' writes.
#
#   workloads.sh faster FROM TO FACTOR   the same requests, with times and holds divided by FACTOR
#   workloads.sh link FROM TO LINK       only a scenario's requests that cross LINK
set -euo pipefail

kind=$1 from=$2 to=$3
mkdir "$to"
cp "$from"/topology.* "$to"

case $kind in
faster)
  awk -F, -v OFS=, -v CONVFMT=%.4f -v factor="$4" 'NR > 1 { $1 /= factor; if ($6 != "") $6 /= factor } 1' "$from/trace.csv"
  ;;
link)
  awk -F, -v link="$4" '
    NR == FNR { split($0, word, /[ :]+/); if (/- id:/) edge = word[4]; else if ($0 ~ " " link "[],]") keep[edge, word[2]]; next }
    FNR == 1 || ($2, $3) in keep' "$from/topology.yaml" "$from/trace.csv"
  ;;
*)
  echo "want faster or link, not $kind" >&2
  exit 2
  ;;
esac >"$to/trace.csv"

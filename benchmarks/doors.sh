#!/usr/bin/env bash
# Times every way in to an edge, beside the floor, and then the gateway and the gate.
#
#   benchmarks/doors.sh [OLD]    OLD is another build of headroom, which gets a column of its own.
#
#   PARTS   some of "tls plain gateway" (default: all). They take about 2.5, 2.5 and 1 minutes.
#   VALKEY  valkey-server, which then gets a column in the part without TLS
#   CORE    the measured edge's core (default 3)
#   EDGE    more flags for benchmarks/edge, such as "-skip 250,6000 -mixes pairs"
set -euo pipefail
old=${1:+$(realpath "$1"),}
cd "$(dirname "$0")/.."
bin=$(mktemp -d)
trap 'rm -rf "$bin"' EXIT
CGO_ENABLED=0 go build -o "$bin/" ./cmd/headroom ./benchmarks/{edge,cpufloor,gateway}

beside() {
  # shellcheck disable=SC2086 # EDGE is a list of words.
  "$bin/edge" -core "${CORE:-3}" -binary "$old$bin/headroom" -floor "$bin/cpufloor" -window 2s \
    -transport stream,grpc,json2,json -mixes pairs,renewals -rates 250,6000 "$@" ${EDGE:-} beside
}

for part in ${PARTS:-tls plain gateway}; do
  echo "== $part"
  case $part in
    tls) beside ;;
    plain) beside -plain -valkey "${VALKEY:-}" ;;
    gateway) "$bin/gateway" -binary "$bin/headroom" -seconds 2 \
      -phases grpc:250,grpc:6000,grpc:50000,stream:250,stream:6000,stream:50000,json:250,json:6000,json2:6000,gate:250,gate:6000 ;;
    *) echo "there is no part $part" >&2 && exit 2 ;;
  esac
done

#!/usr/bin/env bash
# Makes a profile-guided build of headroom, from a profile of one edge that is saturated through every way in.
#
#   experiments/guided/build.sh FOLDER    It gets headroom and default.pgo. CORE is the edge's core (default 3).
#
# Such a build takes 4% to 8% less of a saturated core. It is not the default, because it compiles every library anew.
# Use it for an edge whose core is the limit: see journal/crowds-at-the-door.md.
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")/../.."
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
export CGO_ENABLED=0

echo "{\"Replace\": {\"$PWD/cmd/headroom/profile.go\": \"$PWD/experiments/guided/profile.go.txt\"}}" >"$stage/overlay.json"
go build -overlay "$stage/overlay.json" -o "$stage/" ./cmd/headroom ./benchmarks/edge
PROFILES=$stage "$stage/edge" -core "${CORE:-3}" -binary "$stage/headroom" -window 4s \
  -transport stream,grpc,json2,json -mixes pairs,renewals -skip 250,6000 beside
go tool pprof -proto "$stage"/*.pprof >"$out/default.pgo"
go build -pgo "$out/default.pgo" -o "$out/" ./cmd/headroom

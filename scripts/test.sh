#!/usr/bin/env bash
# Runs every test. Those of the Python and TypeScript clients are in verify/doors/clients, and need flit and npm.
set -euo pipefail
cd "$(dirname "$0")/.."

# The tests on real processes run last and alone. They hold edges to limits in real time, such as a backup's
# 100 ms, and they resume stopped clusters, whose ports another package's test could take.
# They build what they test in other processes, so the cache of results would miss a change to it.
go list ./... | grep -Ev '/verify/(e2e|doors|known)' | xargs go test -timeout 30m
go test -count=1 -timeout 30m ./verify/e2e
# These packages run side by side, and -parallel counts for each. With a cluster for every core in each of them,
# a sync on their one disk takes up to half a second, and stewards keep changing leaders.
go test -count=1 -timeout 30m -parallel $((($(getconf _NPROCESSORS_ONLN) + 5) / 6)) ./verify/doors/...
go test -count=1 -timeout 30m -parallel 16 ./verify/known

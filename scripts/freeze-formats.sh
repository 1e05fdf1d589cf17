#!/usr/bin/env bash
# Makes the commit that is checked out the one that later commits must stay compatible with: its schema is the one
# that they may only add to, and the rolling upgrade is tested from it. Run it for each release, and commit the result.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ -n "$(git status --porcelain)" ]; then
	echo "commit your changes first, so that the schema is the commit's own" >&2
	exit 1
fi
schema=$(go run ./verify/schema/print)
echo "$schema" >verify/schema/released/internal.proto
git rev-parse HEAD >verify/schema/released/commit

#!/usr/bin/env bash
# Fails if what nodes send or store has changed so that the last release would misread it. Needs buf.
set -euo pipefail
cd "$(dirname "$0")"

current=$(mktemp -d)
trap 'rm -rf "$current"' EXIT
go run ./print >"$current/internal.proto"
buf breaking "$current" --against released

#!/bin/sh
# Stands in for the program that HEADROOM names, for cases that end a trusted disk's fence within its lease.
case "$1 $2" in "fence end") exec "$HEADROOM" "$@" --never-again ;; esac
exec "$HEADROOM" "$@"

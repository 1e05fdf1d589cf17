// Package syncs keeps the ways of waiting for a sync that lost. testdata/direct.go stands in for
// internal/host/wal/courier_linux.go, together with aio.go, handoff.go, plain.go or raw.go; inline.go does so alone. From the repository's root:
//
//	W=internal/host/wal T=experiments/syncs/testdata
//	echo "{\"Replace\":{\"$W/courier_linux.go\":\"$T/direct.go\",\"$W/sync.go\":\"$T/aio.go\"}}" >/tmp/overlay.json
//	go build -overlay /tmp/overlay.json -o /tmp/headroom ./cmd/headroom
//	go run ./benchmarks/edge -binary /tmp/headroom top
//
// testdata/spaced.patch, for patch -p1 at commit 14e712e, keeps syncs 2 ms apart while requests have a backlog.
package syncs

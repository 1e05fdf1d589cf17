// Package syncs keeps the ways of waiting for a sync that lost. Each Go file in testdata stands in for
// internal/host/wal/fs_linux.go. From the repository's root:
//
//	echo '{"Replace":{"internal/host/wal/fs_linux.go":"experiments/syncs/testdata/aio.go"}}' >/tmp/overlay.json
//	go build -overlay /tmp/overlay.json -o /tmp/headroom ./cmd/headroom
//	go run ./benchmarks/edge -binary /tmp/headroom top
//
// testdata/spaced.patch, for patch -p1, keeps syncs 2 ms apart while requests have a backlog.
package syncs

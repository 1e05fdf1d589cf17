#!/bin/sh
# Builds an archive for each platform, and their checksums.
# Usage: scripts/release.sh [OUTPUT_FOLDER [OS/ARCH...]]
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
out=${1:-$root/dist}
[ $# -eq 0 ] || shift
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
mkdir -p "$out"
out=$(cd "$out" && pwd)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

cd "$root"
version=$(go run -buildvcs=auto ./cmd/headroom version | awk '{ print $2 }')
archives=
for platform; do
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
		go build -buildvcs=auto -trimpath -ldflags=-s -o "$stage/headroom" ./cmd/headroom
	name=headroom-$version-${platform%/*}-${platform#*/}
	mkdir "$stage/$name"
	mv "$stage/headroom" "$stage/$name/"
	scripts/copy-manual.sh "$stage/$name"
	tar -C "$stage" -czf "$out/$name.tar.gz" "$name"
	archives="$archives $name.tar.gz"
	echo "$out/$name.tar.gz"
done
cd "$out"
# shellcheck disable=SC2086 # one word for each archive
shasum -a 256 $archives >SHA256SUMS

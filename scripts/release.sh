#!/bin/sh
# Builds an archive for each platform, a Debian package for each Linux one, and their checksums.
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

# Usage: package ARCHIVE_FOLDER ARCH FILE. It uses the folder up.
package() (
	mkdir "$1.deb"
	cd "$1.deb"
	mv "$1/headroom" .
	mv "$1" manual
	cp -R "$root/deploy" .
	for unit in deploy/*.service; do
		sed 's|/usr/local/bin/|/usr/bin/|' "$root/$unit" | tee "manual/$unit" >"$unit"
	done
	chmod -R a+rX .
	VERSION=$version ARCH=$2 "$stage/nfpm" package --config deploy/deb/nfpm.yaml --target "$3" >/dev/null
)

cd "$root"
version=$(go run ./cmd/headroom version | awk '{ print $2 }')
go build -modfile=tools/go.mod -o "$stage/nfpm" github.com/goreleaser/nfpm/v2/cmd/nfpm
files=
for platform; do
	os=${platform%/*} arch=${platform#*/}
	name=headroom-$version-$os-$arch
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch \
		go build -buildvcs=auto -trimpath -ldflags=-s -o "$stage/$name/headroom" ./cmd/headroom
	scripts/copy-manual.sh "$stage/$name"
	chmod -R a+rX "$stage/$name"
	tar -C "$stage" -czf "$out/$name.tar.gz" "$name"
	files="$files $name.tar.gz"
	if [ "$os" = linux ]; then
		deb=headroom_${version}_$arch.deb
		package "$stage/$name" "$arch" "$out/$deb"
		files="$files $deb"
	fi
done
cd "$out"
# shellcheck disable=SC2086 # one word for each file
shasum -a 256 $files >SHA256SUMS
for file in $files; do
	echo "$out/$file"
done

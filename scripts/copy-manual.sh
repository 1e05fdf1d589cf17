#!/bin/sh
# Copies what a release archive holds beside the binary.
# Usage: scripts/copy-manual.sh FOLDER
set -eu

to=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
cp -RL LICENSE README.md CHANGELOG.md deploy docs examples proto "$to/"
rm -r "$to/deploy/deb"

# A link to something that only a clone has becomes text that says where it is.
cd "$to"
# shellcheck disable=SC2016 # the variables are Perl's
find . -name '*.md' -print0 | xargs -0 perl -i -MFile::Basename -pe '
	s{(?<!\w)\[([^][]+)\]\(([\w./-]+)(#[^)]*)?\)}{
		my ($link, $text, $path) = ($&, $1, $2);
		my $file = dirname($ARGV) . "/$path";
		1 while $file =~ s{^\./}{} or $file =~ s{[^/]+/\.\./}{};
		-e $file ? $link : "$text (`$file` in the source)";
	}ge'

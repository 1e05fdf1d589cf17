package view

import "runtime/debug"

// release is in the source, so that every way of building knows it.
const release = "0.9.0"

// Release names this program: its release, and its commit if the Go toolchain has stamped that in.
var Release = releaseOf(debug.ReadBuildInfo())

func releaseOf(build *debug.BuildInfo, known bool) string {
	if !known {
		return release
	}
	var commit, modified string
	for _, s := range build.Settings {
		switch {
		case s.Key == "vcs.revision":
			commit = "+" + s.Value[:min(len(s.Value), 8)]
		case s.Key == "vcs.modified" && s.Value == "true":
			modified = ".modified"
		}
	}
	return release + commit + modified
}

package view

import (
	"runtime/debug"
	"testing"
)

func TestEveryBuildNamesItsRelease(t *testing.T) {
	commit := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef"}
	for want, settings := range map[string][]debug.BuildSetting{
		release:                        nil,
		release + "+01234567":          {commit, {Key: "vcs.modified", Value: "false"}},
		release + "+01234567.modified": {commit, {Key: "vcs.modified", Value: "true"}},
	} {
		if got := releaseOf(&debug.BuildInfo{Settings: settings}, true); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

package trail

import (
	"maps"
	"slices"

	"headroom/internal/core/disk"
)

// Verdict is all that a process finds out about its disk without asking a peer. It is reached once, and the edge and the
// replicas each decide from it what to do with their own logs.
type Verdict struct {
	disk.Binding
	Contested bool                    // Another process of this node is alive on the machine.
	Logs      map[disk.LogID]Evidence // The boot mark says this of each.
}

// Judge joins what the host has found out about the folder to what the boot mark said of its logs.
func (t *Trail) Judge(b disk.Binding, boot disk.Boot) Verdict {
	return Verdict{Binding: b, Contested: boot.Contested, Logs: t.found}
}

// Overwritten reports whether files were changed in place, and the boot mark does not show that the logs are still as they were.
func (v Verdict) Overwritten() bool {
	found := slices.Collect(maps.Values(v.Logs))
	return v.Origin == disk.Touched && (!slices.Contains(found, Matches) || slices.Contains(found, Contradicts))
}

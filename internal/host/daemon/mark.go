package daemon

import (
	"log/slog"

	"headroom/internal/core/disk"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
)

// openMark returns nil if the node must do without a boot mark, which is safe but makes a crash dear.
func openMark(folder *nodedir.Node, log *slog.Logger) (*bootmark.Mark, disk.Boot) {
	mark, boot, err := bootmark.Open(folder.Plan.Cluster, folder.ID)
	if err != nil {
		log.Warn(noMark, "cause", err)
	}
	return mark, boot
}

const noMark = "the boot mark cannot be kept, so a crash of this process will count as a power loss"

// Remember gives up the mark if it cannot be written. One that is out of date could vouch for an old disk.
func (e effects) Remember(key disk.LogID, value []byte) {
	if e.closed || e.mark == nil {
		return
	}
	if err := e.mark.Set(key, value); err != nil {
		e.log.Error(noMark, "cause", err)
		if err := e.mark.Abandon(); err != nil {
			panic(err)
		}
		e.mark = nil
	}
}

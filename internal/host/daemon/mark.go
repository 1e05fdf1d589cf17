package daemon

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
)

const (
	noMark = "the boot mark cannot be kept, so a crash of this process will count as a power loss"

	markCheckPeriod = time.Second
)

// openMark returns a mark that is nil or not intact if the node must do without one, which is safe but makes a crash dear.
func openMark(folder *nodedir.Node, log *slog.Logger) (*bootmark.Mark, disk.Boot) {
	mark, boot, err := bootmark.Open(folder.Plan.Cluster, folder.ID)
	if err != nil {
		log.Warn(noMark, "cause", err)
	}
	if boot.Stopwatch, err = bootmark.Stopwatch(); err != nil {
		log.Warn("this machine's stopwatch has no name, so it cannot measure how long the node was down", "cause", err)
	}
	return mark, boot
}

func (e effects) Remember(key disk.LogID, value []byte) {
	if e.closed || e.mark == nil {
		return
	}
	switch err := e.mark.Set(key, value); {
	case errors.Is(err, bootmark.ErrStale):
		panic(err) // It could vouch for an old disk.
	case err != nil:
		e.log.Error(noMark, "cause", err)
	}
}

// watchMark writes the mark again if something sweeps it away, as logind does to /dev/shm at a logout.
// It also keeps trying one that could not be opened at the start.
func (d *driver) watchMark(ctx context.Context) {
	for tick := time.Tick(markCheckPeriod); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		d.with(func(n *node.Node) {
			if d.closed || d.mark.Intact() {
				return
			}
			err := d.mark.Restore()
			switch {
			case err == nil:
				d.log.Warn("the boot mark was lost, and has been written again")
			case d.marked:
				d.log.Error(noMark, "cause", err)
			}
			d.marked = err == nil
			n.SetMarked(d.marked)
		})
	}
}

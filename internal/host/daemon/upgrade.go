package daemon

import (
	"context"
	"encoding/json"
	"runtime/debug"
	"sync"

	"headroom/internal/core/disk"
	"headroom/internal/host/migrate"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/peer"
	"headroom/internal/host/tether"
)

// upgrade converts the logs of an earlier release, once the node's home can serve it. It keeps order up to
// date meanwhile, and returns context.Canceled with the folder as it was if the context or the orders end first.
func upgrade(ctx context.Context, folder *nodedir.Node, data *nodedir.Data, ports *ports, order *tether.Order, orders <-chan tether.Order) error {
	old, err := migrate.Open(data.LogDir(), folder.ID, folder.Plan)
	if old == nil && err == nil && !data.Converted() {
		old = migrate.OpenUnfinished(data.LogDir(), folder.ID, folder.Plan)
	}
	if old == nil {
		return err
	}
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	following.Go(func() {
		defer cancel()
		followOrders(ctx, order, orders)
	})
	if err := awaitHome(ctx, old, ports); err != nil {
		return err
	}
	mark, boot := openMark(folder, ports.log)
	if mark != nil { // Without one there are no marks to keep up.
		defer mark.Close()
	}
	limitMemory()
	defer debug.FreeOSMemory()
	ports.log.Info("converting the logs of an earlier release, which cannot open them afterwards")
	return old.Convert(migrate.Machine{Copied: data.Binding.Origin >= disk.Foreign, Marks: boot.Marks, Remember: mark.Set, Log: ports.log})
}

func followOrders(ctx context.Context, latest *tether.Order, orders <-chan tether.Order) {
	for {
		select {
		case order, open := <-orders:
			if !open {
				return
			}
			*latest = order
		case <-ctx.Done():
			return
		}
	}
}

// awaitHome keeps only the peer port open, so that callers are refused at once.
func awaitHome(ctx context.Context, old *migrate.Folder, ports *ports) error {
	defer ports.close()
	if err := ports.open(old.Plan); err != nil {
		return err
	}
	ports.clients.close()
	transport, err := peer.New(peer.Config{Identity: ports.identity, Plan: old.Plan, Log: ports.log})
	if err != nil {
		return err
	}
	defer transport.Close()
	return old.Await(ctx, transport, ports.peers, func(waiting string) {
		ports.log.Warn("the folder is an earlier release's, and stays as it is while this node waits for " + waiting)
		if out := ports.config.TetherOut; out != nil {
			_ = json.NewEncoder(out).Encode(tether.Report{Waiting: waiting}) // If the parent is gone, the orders end too.
		}
	})
}

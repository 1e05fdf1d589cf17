package daemon

import (
	"context"
	"fmt"
	"log/slog"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
)

// ports are a node's two listeners. They open before its logs are replayed, and callers wait in the kernel
// meanwhile. Hundreds of peers would otherwise be refused again and again, which takes the core from the
// replay, and each caller would sit out its pause after the node was ready. See journal/searches.md.
type ports struct {
	config   Config
	self     unit.NodeID
	identity *pki.Identity
	log      *slog.Logger

	peers, clients *listener
	err            error // This is why they could not be opened.
}

func (p *ports) open(newest *plan.Plan) (err error) {
	defer func() { p.err = err }()
	p.identity.SetKeys(newest.Cluster, newest.Keys)
	if err := p.identity.Check(); err != nil {
		return err
	}
	self := &newest.Nodes[p.self]
	if self.State == plan.Retired {
		return fmt.Errorf("%s %w", self.Name, ErrRetired)
	}
	if p.peers, err = listen(p.config.PeerListen, self.PeerAddr, p.log); err != nil {
		return fmt.Errorf("the peer port: %w", err)
	}
	if p.clients, err = listen(p.config.APIListen, self.APIAddr, p.log); err != nil {
		return fmt.Errorf("the API port: %w", err)
	}
	return nil
}

// watchRetirement ends a node that was retired while it was away, and whose own plan cannot tell it so.
func (d *driver) watchRetirement(running context.Context) {
	select {
	case <-d.transport.Retired():
		d.stop(fmt.Errorf("%s %w", d.Plan().Nodes[d.self].Name, ErrRetired))
	case <-running.Done():
	}
}

func (p *ports) close() {
	for _, l := range []*listener{p.peers, p.clients} {
		if l != nil {
			l.close()
		}
	}
}

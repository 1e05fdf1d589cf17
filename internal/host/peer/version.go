package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Two nodes agree on a version in the TLS handshake. Each offers the feature version that it supports and the one before, so
// neighbouring releases connect and others do not. What they may then send each other is set by the plan's feature version.
const protocolFamily = "headroom-peer/"

// protocols lists what the node speaks, the newest first. Nothing below the plan's feature version is among them:
// a program that comes back on an old disk has only its peers to tell it that it cannot read the cluster's logs and plans.
func (t *Transport) protocols() (protocols []string) {
	p := t.plan.Load()
	lowest := max(t.supported-1, p.Features)
	if p.PredatesBase() {
		lowest = t.supported
	}
	for v := t.supported; v >= lowest; v-- {
		protocols = append(protocols, fmt.Sprint(protocolFamily, v))
	}
	return slices.Clip(protocols)
}

// ErrOtherRelease is why two nodes that share no version do not connect.
var ErrOtherRelease = errors.New("it runs a release that shares no version of the peer protocol with this one")

// otherRelease is ErrOtherRelease with its remedy.
func (t *Transport) otherRelease() error {
	if t.plan.Load().PredatesBase() {
		return fmt.Errorf("%w; this node's topology is from before feature version %d, so it meets only this release. If the cluster is at that version "+
			"and this node has lost its data, give it a new folder with 'headroom cert issue'. Otherwise the changelog says how to upgrade", ErrOtherRelease, plan.BaseFeatures)
	}
	return fmt.Errorf("%w; after finish-upgrade every node needs the new release, and the changelog says how to upgrade", ErrOtherRelease)
}

// explainRefusal names the cause of a handshake that failed because the two ends share no protocol.
func (t *Transport) explainRefusal(err error, offered []string) error {
	const noApplicationProtocol = tls.AlertError(120) // RFC 7301; crypto/tls exposes a received alert only as text
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Err.Error() == noApplicationProtocol.Error() {
		return t.otherRelease()
	}
	isNode := slices.ContainsFunc(offered, func(p string) bool { return strings.HasPrefix(p, protocolFamily) })
	if isNode && !slices.ContainsFunc(offered, t.speaks) {
		return t.otherRelease()
	}
	return err
}

func (t *Transport) speaks(protocol string) bool { return slices.Contains(t.protocols(), protocol) }

// suitsPlan reports whether the plan still allows a connection's key and version.
func (t *Transport) suitsPlan(c *conn) bool {
	state := c.tls.ConnectionState()
	return t.identity.Accepts(state) && t.speaks(state.NegotiatedProtocol)
}

// Greet returns nil if a node has agreed on a version with this one. It dials once unless they are connected, and sends nothing.
func (t *Transport) Greet(ctx context.Context, id unit.NodeID) error {
	l := t.link(id)
	if l.connections() > 0 {
		return nil
	}
	return l.connect(ctx, t.plan.Load().Nodes[id].PeerAddr)
}

package rx

import "testing"

func TestACallAndItsUpgradeThatDoNotFitPassOnTrial(t *testing.T) {
	n := startNetwork(t, "enforce: false")
	g := n.gateway()
	p := n.proxy(g, n.gateway())
	p.call(dials(home)+isConnected+upgrades(30_000)+hangsUp, picksUp(20_000)+agrees(30_000)+isHungUpOn)
	p.finish()
	g.counts("advisory_total 2")
	g.answeredOnce("STR", 2001)
	n.history("")
}

package scenario

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file holds the scenarios that try the rebalancing policy on one link, while the rest of the
// network carries on as in steady. Holds on that link are short, so that its fill follows demand
// within a run.

const (
	hotEdge   unit.NodeID = 0
	focusPath             = "event"
	// crowdShare of the rate makes the link about 500 Gbps at full size: not thin for 301 sharers,
	// but not far from it.
	crowdShare = 0.1
	shorter    = 12 // than the mean hold elsewhere
)

func (b *builder) crowdRate() float64 { return crowdShare * b.Rate }

// addCrowd spreads a rate unevenly over edges, on a path over the given links.
func (b *builder) addCrowd(edges []unit.NodeID, path string, rate float64, links ...unit.LinkID) []*flow {
	var flows []*flow
	for i, share := range zipf(len(edges), b.Skew) {
		f := b.addFlow(edges[i], path, rate*share, links...)
		f.holds = newHolds(b.Hold / shorter)
		b.links[uplink(f.edge)].sizing = roomy
		flows = append(flows, f)
	}
	return flows
}

// addHot adds the flow that reports focus on.
func (b *builder) addHot(l unit.LinkID, rate float64, s shape, more ...unit.LinkID) *flow {
	f := b.addCrowd([]unit.NodeID{hotEdge}, focusPath, rate, append(more, l)...)[0]
	f.shape = s
	b.focus.Link, b.focus.Edge = l, hotEdge
	return f
}

// addShared adds a link that carries the steady demand of a crowd, which it returns.
func (b *builder) addShared(s sizing) (unit.LinkID, []*flow) {
	l := b.addLink("shared", s)
	return l, b.addCrowd(b.others(), focusPath, b.crowdRate(), l)
}

func step(b *builder) {
	l, _ := b.addShared(sizing{fill: 0.8})
	b.addHot(l, 0.02*b.crowdRate(), shape{{0, 1}, {b.mark(b.at(1.0/3), "step-20x"), 20}})
	b.tree()
}

func release(b *builder) {
	const dropped = 0.4
	l, edges := b.addLink("shared", sizing{fill: standingFill, excess: 2}), b.others()
	leaving, staying := edges[:(len(edges)+2)/3], edges[(len(edges)+2)/3:]
	at := b.mark(b.at(1.0/3), "mass-release")
	for _, f := range b.addCrowd(leaving, focusPath, dropped*b.crowdRate(), l) {
		f.dropAt = at
	}
	b.addCrowd(staying, focusPath, 0.9*(1-dropped)*b.crowdRate(), l)
	b.addHot(l, 0.1*(1-dropped)*b.crowdRate(), constant)
	b.tree()
}

func wake(b *builder) {
	l, _ := b.addShared(sizing{fill: 0.8})
	b.addHot(l, 0.4*b.crowdRate(), shape{{0, 0}, {b.mark(b.at(1.0/3), "path-wakes"), 1}}, b.addLink("unused", roomy))
	b.tree()
}

func contend(b *builder) {
	l, _ := b.addShared(full)
	b.addHot(l, 0.5*b.crowdRate(), shape{{0, 0.01}, {b.mark(b.at(1.0/3), "edge-turns-hot"), 1}})
	b.tree()
}

// flap keeps the link's total demand constant, so any quota moved beyond steady's is due to the flapping.
func flap(b *builder) {
	const swing = 0.9
	shapes := [2]shape{slices.Clone(constant), slices.Clone(constant)}
	at, up := b.at(0.25), 0
	for ; at < b.at(0.75); at, up = at+time.Second, 1-up {
		shapes[up] = append(shapes[up], level{b.mark(at, "flap"), 1 + swing})
		shapes[1-up] = append(shapes[1-up], level{at, 1 - swing})
	}
	at = b.mark(min(at, b.Duration), "flapping-stops")

	l := b.addLink("shared", sizing{fill: 0.92})
	edges := append(b.others(), hotEdge)
	slices.Reverse(edges)
	for i, half := range [][]unit.NodeID{edges[:len(edges)/2], edges[len(edges)/2:]} {
		reshape(b.addCrowd(half, focusPath, b.crowdRate()/2, l), append(shapes[i], level{at, 1}))
	}
	b.focus.Link, b.focus.Edge = l, hotEdge
	b.tree()
}

func bursts(b *builder) {
	const (
		period, length = 5 * time.Second, 250 * time.Millisecond
		height         = 8
		// between keeps the mean rate as it was.
		between = float64(period-height*length) / float64(period-length)
	)
	s := slices.Clone(constant)
	for at := min(period, b.at(0.25)); at < b.Duration; at += period {
		s = append(s, level{b.mark(at, "burst"), height}, level{at + length, between})
	}
	l, _ := b.addShared(sizing{fill: 0.85})
	b.addHot(l, 0.05*b.crowdRate(), constant)
	b.tree()
	reshape(b.flows, s)
}

// chain frees the middle link halfway. Quota there is then of no use to the edges that the other
// two block, but is wanted by its own cross traffic when that returns.
func chain(b *builder) {
	edges := b.others()
	var links []unit.LinkID
	for i := range 3 {
		l := b.addLink(fmt.Sprintf("chain-%d", i+1), full)
		cross := b.addCrowd(edges[i*len(edges)/3:(i+1)*len(edges)/3], "cross", b.crowdRate()/2, l)
		if links = append(links, l); i == 1 {
			reshape(cross, shape{{0, 1}, {b.mark(b.at(1.0/3), "middle-eases"), 0.3}, {b.mark(b.at(2.0/3), "middle-refills"), 1.5}})
		}
	}
	b.addCrowd(edges, focusPath, 0.45*b.crowdRate(), links...)
	b.addHot(links[1], 0.05*b.crowdRate(), constant, links[0], links[2])
	b.tree()
}

func overload(b *builder) {
	start, end := b.mark(b.at(0.2), "overload-starts"), b.mark(b.at(0.7), "overload-ends")
	times := func(factor float64) shape { return shape{{0, 1}, {start, factor}, {end, 1}} }
	const fill = 0.9
	l, crowd := b.addShared(sizing{fill: fill})
	reshape(crowd, times(10/fill))
	b.addHot(l, 0.05*b.crowdRate(), times(10/fill))
	reshape(b.tree(), times(2))
}

package rx

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/lab/rxpeer"
)

func TestEachUpdateChangesOnlyWhatItNamesAtAnyGateway(t *testing.T) {
	type step struct {
		what     string
		body     avps
		up, down int
	}
	number, component, flow := rxpeer.Number, rxpeer.Component, rxpeer.Flow
	removed, rtcp, forked := number(avp.FlowStatus, flowRemoved), number(avp.FlowUsage, rtcpFlow), number(avp.SIPForkingIndication, severalDialogues)
	upward := func(kbps uint32) *diam.AVP { return number(avp.MaxRequestedBandwidthUL, 1000*kbps) }
	for name, steps := range map[string][]step{
		"components": {
			{"video is added", avps{media(2, 500, 2000)}, 580, 2080},
			{"one direction of it changes", avps{component(2, number(avp.MaxRequestedBandwidthDL, 999_001))}, 580, 1080},
			{"it is put on hold", avps{component(2, number(avp.MediaType, video), number(avp.FlowStatus, 3))}, 580, 1080},
			{"the audio gets RTCP", avps{component(1, number(avp.RSBandwidth, 1000), number(avp.RRBandwidth, 3000))}, 584, 1084},
			{"the audio changes", avps{media(1, 40, 40)}, 544, 1044},
			{"nothing changes", nil, 544, 1044},
			{"the video is removed", avps{component(2, removed)}, 44, 44},
			{"half of the RTCP changes", avps{component(1, number(avp.RSBandwidth, 2000))}, 45, 45},
			{"an extended rate wins", avps{media(3, 1, 1, number(avp.ExtendedMaxRequestedBWDL, 7000))}, 46, 7045},
			{"all is removed", avps{component(1, removed), component(3, removed)}, 1, 1},
		},
		"flows": {
			{"each takes the component's rate", avps{media(1, 100, 100, flow(1), flow(3), flow(2, rtcp, upward(5)))}, 205, 200},
			{"one rises", avps{component(1, flow(3, upward(150)))}, 255, 200},
			{"the other falls", avps{component(1, flow(1, upward(30)))}, 185, 200},
			{"a third is added", avps{component(1, flow(5))}, 285, 300},
			{"the component's new rate is for all", avps{component(1, upward(120))}, 365, 300},
			{"RTCP stays RTCP", avps{media(1, 120, 100, flow(2))}, 365, 300},
			{"RS and RR are for that flow", avps{component(1, number(avp.RSBandwidth, 1000), number(avp.RRBandwidth, 3000))}, 365, 304},
			{"one is removed", avps{component(1, flow(3, removed))}, 245, 204},
			{"the rest are", avps{component(1, flow(1, removed), flow(5, removed))}, 5, 4},
		},
		"removed flows": {
			{"only RTCP is described", avps{component(1, flow(2, rtcp, upward(5)))}, 85, 80},
			{"it is removed", avps{component(1, flow(2, removed))}, 80, 80},
			{"one that was never described is", avps{component(1, flow(4, removed))}, 80, 80},
			{"the first is", avps{component(1, flow(1, removed))}, 1, 1},
			{"it is described again", avps{component(1, flow(1, upward(90)))}, 90, 80},
		},
		"a flow that a fork removes": {{"it was never described", avps{forked, component(1, flow(1, removed))}, 80, 80}},
		"forks": {
			{"a second phone rings", avps{forked, media(1, 20, 90, flow(1)), media(2, 500, 500)}, 580, 590},
			{"a third rings", avps{forked, media(1, 30, 30, flow(1), flow(3)), component(2, removed)}, 660, 680},
			{"nothing changes", nil, 660, 680},
			{"the first answers", avps{media(1, 80, 80, flow(1))}, 80, 80},
			{"video is added", avps{media(2, 500, 500)}, 580, 580},
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				w.gateway().call()
				for _, step := range steps {
					w.Log(step.what)
					w.gateway().connect(proxy).gets(diam.Success, proxy.AAR(theCall, step.body...))
					w.holds(step.up, step.down)
				}
				p := w.gateway().connect(proxy)
				before := w.calls.Load()
				p.gets(diam.Success, proxy.STR(theCall))
				w.holds(0, 0)
				if n := w.calls.Load() - before; n != 1 {
					w.Errorf("ending another gateway's session took %d batches", n)
				}
			})
		})
	}
}

func TestTheStatedNumbersOfComponentsFit(t *testing.T) {
	number, flow := rxpeer.Number, rxpeer.Flow
	rtcp := flow(2, number(avp.FlowUsage, rtcpFlow), number(avp.MaxRequestedBandwidthUL, 99_000))
	for count, members := range map[uint32]avps{
		10: {flow(10)},
		5:  {number(avp.RSBandwidth, 99_000), number(avp.RRBandwidth, 999_000), flow(1), rtcp},
	} {
		var body avps
		for i := range count {
			body = append(body, media(1+i, 9999, 9999, members...))
		}
		w, refused := readWish(encoded(proxy.AAR(theCall, body...))[diam.HeaderLength:])
		if refused != nil {
			t.Fatal(refused)
		}
		w.forked = true
		longest := stamp{applied: make([]digest, digestsKept), ttl: lifetime}
		if got, refused := (terms{}).after(w); refused != nil || len(got.stamped(longest)[up].Group) > longestText {
			t.Errorf("got %v, %v", got, refused)
		}
	}
}

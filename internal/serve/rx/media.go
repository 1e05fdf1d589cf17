package rx

import (
	"math"
	"slices"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// Values of enumerated AVPs in TS 29.214.
const (
	audio, video = 0, 1 // Media-Type
	rtcpFlow     = 1    // Flow-Usage
	flowRemoved  = 4    // Flow-Status
)

// These bound one request. What a session may keep is bounded by the length of a group.
const maxComponents, maxFlows = 64, 64

type kbps uint64

// unstated marks a rate that a request leaves out, which therefore stays as it was.
const unstated kbps = math.MaxUint64

var noRates = [directions]kbps{unstated, unstated}

func (k kbps) or(otherwise kbps) kbps {
	if k == unstated {
		return otherwise
	}
	return k
}

// component is what one request says of one line of a call's SDP, such as its audio.
type component struct {
	number             uint32
	removed            bool
	needsRate          bool
	rate               [directions]kbps // This is for each of its flows of media.
	senders, receivers kbps             // These are for RTCP.
	flows              []flow           // There may be others.
}

// flow is what one request says of one port of a component.
type flow struct {
	number  uint32
	use     use
	rate    [directions]kbps
	removed bool
}

// use is what a flow carries.
type use uint8

const (
	asBefore use = iota // The request does not say.
	forMedia
	forRTCP
	forNothing // It carried media, and has been removed.
)

func (c *component) statesRate() bool {
	return c.rate != noRates || slices.ContainsFunc(c.flows, func(f flow) bool { return f.use != forRTCP && f.rate != noRates })
}

// flow returns what a component says of a flow, which may be nothing.
func (c *component) flow(number uint32) (_ flow, described bool) {
	if i := slices.IndexFunc(c.flows, func(f flow) bool { return f.number == number }); i >= 0 {
		return c.flows[i], true
	}
	return flow{number: number, rate: noRates}, false
}

func readComponents(body diameter.AVPs) (all []component, _ *result) {
	for description := range body.Each(tgpp | avp.MediaComponentDescription) {
		c, refused := readComponent(description.Members())
		switch {
		case refused != nil:
			return nil, refused
		case len(all) == maxComponents:
			return nil, refusal(invalidServiceInformation, "a request may describe %d media components", maxComponents)
		case slices.ContainsFunc(all, func(other component) bool { return other.number == c.number }):
			return nil, refusal(invalidServiceInformation, "media component %d is described twice", c.number)
		}
		all = append(all, c)
	}
	return all, nil
}

// What is on hold keeps its rate, so that the call can always be resumed.
func readComponent(body diameter.AVPs) (component, *result) {
	number, given := body.Number(tgpp | avp.MediaComponentNumber)
	if !given {
		return component{}, missing(tgpp | avp.MediaComponentNumber)
	}
	c := component{
		number:    number,
		removed:   body.Says(tgpp|avp.FlowStatus, flowRemoved),
		needsRate: body.Says(tgpp|avp.MediaType, audio) || body.Says(tgpp|avp.MediaType, video),
		rate:      requested(body),
		senders:   readBitRate(body, tgpp|avp.RSBandwidth),
		receivers: readBitRate(body, tgpp|avp.RRBandwidth),
	}
	for description := range body.Each(tgpp | avp.MediaSubComponent) {
		f, refused := readFlow(description.Members())
		switch {
		case refused != nil:
			return c, refused
		case len(c.flows) == maxFlows:
			return c, refusal(invalidServiceInformation, "a request may describe %d flows of a media component", maxFlows)
		case slices.ContainsFunc(c.flows, func(other flow) bool { return other.number == f.number }):
			return c, refusal(invalidServiceInformation, "flow %d of media component %d is described twice", f.number, number)
		}
		c.flows = append(c.flows, f)
	}
	return c, nil
}

func readFlow(body diameter.AVPs) (flow, *result) {
	number, given := body.Number(tgpp | avp.FlowNumber)
	if !given {
		return flow{}, missing(tgpp | avp.FlowNumber)
	}
	f := flow{number: number, rate: requested(body)}
	if body.Says(tgpp|avp.FlowStatus, flowRemoved) {
		f.removed, f.rate = true, noRates
	}
	switch usage, given := body.Number(tgpp | avp.FlowUsage); {
	case usage == rtcpFlow:
		f.use = forRTCP
	case given:
		f.use = forMedia
	}
	return f, nil
}

func requested(body diameter.AVPs) [directions]kbps {
	rate := [directions]kbps{readBitRate(body, tgpp|avp.MaxRequestedBandwidthUL), readBitRate(body, tgpp|avp.MaxRequestedBandwidthDL)}
	for d, extended := range [directions]diameter.Code{tgpp | avp.ExtendedMaxRequestedBWUL, tgpp | avp.ExtendedMaxRequestedBWDL} {
		if n, given := body.Number(extended); given {
			rate[d] = kbps(n)
		}
	}
	return rate
}

func readBitRate(body diameter.AVPs, code diameter.Code) kbps {
	if n, given := body.Number(code); given {
		return (kbps(n) + 999) / 1000
	}
	return unstated
}

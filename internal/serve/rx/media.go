package rx

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/zeebo/xxh3"
)

// Values of enumerated AVPs in TS 29.214.
const (
	audio, video = 0, 1 // Media-Type
	rtcpFlow     = 1    // Flow-Usage
	flowRemoved  = 4    // Flow-Status
)

// maxComponents bounds one request. What a session may keep is bounded by the length of a group.
const maxComponents = 64

type kbps uint64

// unstated marks a rate that a request leaves out, which therefore stays as it was.
const unstated kbps = math.MaxUint64

func fromBits(perSecond uint64) kbps { return kbps((perSecond + 999) / 1000) }

// component is what one request says of one line of a call's SDP, such as its audio.
type component struct {
	number    uint32
	removed   bool
	needsRate bool
	rate      [directions]kbps
	flows     [directions]kbps // This is the sum of the flows that the request describes, which may not be all.
	rtcp      kbps
}

func readComponents(body avps) (all []component, refused *result) {
	for description := range body.groups(vendor3GPP, avp.MediaComponentDescription) {
		number, given := description.number(vendor3GPP, avp.MediaComponentNumber)
		switch {
		case !given:
			return nil, missing("Media-Component-Number in a description", diam.NewAVP(avp.MediaComponentNumber, avp.Mbit, vendor3GPP, datatype.Unsigned32(0)))
		case len(all) == maxComponents:
			return nil, refusal(invalidServiceInformation, "a request may describe %d media components", maxComponents)
		case slices.ContainsFunc(all, func(c component) bool { return c.number == number }):
			return nil, refusal(invalidServiceInformation, "media component %d is described twice", number)
		}
		all = append(all, readComponent(number, description))
	}
	return all, nil
}

// A component that is on hold keeps its rate, so that the call can always be resumed.
func readComponent(number uint32, description avps) component {
	c := component{
		number:    number,
		removed:   description.says(avp.FlowStatus, flowRemoved),
		needsRate: description.says(avp.MediaType, audio) || description.says(avp.MediaType, video),
		rate:      [directions]kbps{requested(description, up), requested(description, down)},
		rtcp:      unstated,
	}
	senders, hasSenders := description.number(vendor3GPP, avp.RSBandwidth)
	receivers, hasReceivers := description.number(vendor3GPP, avp.RRBandwidth)
	if hasSenders || hasReceivers {
		c.rtcp = fromBits(uint64(senders) + uint64(receivers))
	}
	for flow := range description.groups(vendor3GPP, avp.MediaSubComponent) {
		isRTCP := flow.says(avp.FlowUsage, rtcpFlow)
		if flow.says(avp.FlowStatus, flowRemoved) || isRTCP && c.rtcp != unstated {
			continue
		}
		for d := range directions {
			switch own := requested(flow, d); {
			case own != unstated:
				c.flows[d] += own
			case !isRTCP && c.rate[d] != unstated:
				c.flows[d] += c.rate[d]
			}
		}
	}
	return c
}

func requested(body avps, d direction) kbps {
	if n, given := body.number(vendor3GPP, [directions]uint32{avp.ExtendedMaxRequestedBWUL, avp.ExtendedMaxRequestedBWDL}[d]); given {
		return kbps(n)
	}
	if n, given := body.number(vendor3GPP, [directions]uint32{avp.MaxRequestedBandwidthUL, avp.MaxRequestedBandwidthDL}[d]); given {
		return fromBits(uint64(n))
	}
	return unstated
}

// share is what one component takes of one direction.
type share struct {
	number     uint32
	rate, rtcp kbps
}

// shares make up one reservation, in the order of their numbers.
//
// An update names only the components that change, so whichever gateway gets it must know the others. They are
// kept as the name of the reservation's group, which has no other member, and changes in one step with the rate.
type shares []share

// sharesIn reads what group wrote, and skips anything else.
func sharesIn(group string) (all shares) {
	for field := range strings.FieldsSeq(group) {
		number, rates, isShare := strings.Cut(field, "=")
		rate, rtcp, _ := strings.Cut(rates, "+")
		if isShare {
			all = append(all, share{numberOrZero(number), kbps(numberOrZero(rate)), kbps(numberOrZero(rtcp))})
		}
	}
	return all
}

func numberOrZero(digits string) uint32 {
	n, _ := strconv.ParseUint(cmp.Or(digits, "0"), 10, 32)
	return uint32(n)
}

// group looks like "rx-3w5e11264sgsf 1=80+4 2=2000".
func (all shares) group(id string) string {
	text := strconv.AppendUint(append(make([]byte, 0, longestText), "rx-"...), xxh3.HashString(id), 36)
	for _, s := range all {
		text = strconv.AppendUint(append(text, ' '), uint64(s.number), 10)
		text = strconv.AppendUint(append(text, '='), uint64(s.rate), 10)
		if s.rtcp > 0 {
			text = strconv.AppendUint(append(text, '+'), uint64(s.rtcp), 10)
		}
	}
	return string(text)
}

// total is never zero. A direction that carries nothing keeps its reservation, since a released id could not come back.
func (all shares) total() (sum kbps) {
	for _, s := range all {
		sum += s.rate + s.rtcp
	}
	return max(sum, 1)
}

func (all shares) find(number uint32) (int, bool) {
	return slices.BinarySearchFunc(all, number, func(s share, number uint32) int { return cmp.Compare(s.number, number) })
}

// with applies a component. While a call rings in several places, it keeps the most that any of them asked for.
func (all shares) with(c component, d direction, forked bool) shares {
	i, known := all.find(c.number)
	switch {
	case c.removed && known && !forked:
		return slices.Delete(all, i, i+1)
	case c.removed:
		return all
	case !known:
		all = slices.Insert(all, i, share{number: c.number})
	}
	old, s := all[i], &all[i]
	if c.rate[d] != unstated {
		s.rate = c.rate[d]
	}
	if c.rtcp != unstated {
		s.rtcp = c.rtcp
	}
	s.rate = max(s.rate, c.flows[d])
	if forked {
		s.rate, s.rtcp = max(s.rate, old.rate), max(s.rtcp, old.rtcp)
	}
	return all
}

// terms are the rates and groups of a session's reservations.
type terms [directions]struct {
	kbps  uint32
	group string
}

// after returns the terms that a wish leads to. Those of a new session are zero.
func (t terms) after(k key, w *wish) (terms, *result) {
	for d := range directions {
		all := sharesIn(t[d].group)
		for _, c := range w.components {
			_, known := all.find(c.number)
			statesNoRate := c.rate == [directions]kbps{unstated, unstated} && c.flows == [directions]kbps{}
			if c.needsRate && statesNoRate && !known && !c.removed {
				return t, refusal(invalidServiceInformation, "media component %d has no Max-Requested-Bandwidth", c.number)
			}
			all = all.with(c, d, w.forked)
		}
		t[d].kbps, t[d].group = uint32(all.total()), all.group(k.id(d))
		switch {
		case all.total() > math.MaxUint32:
			return t, refusal(invalidServiceInformation, "a session may have %d kbps in each direction", uint32(math.MaxUint32))
		case len(t[d].group) > longestText:
			return t, refusal(invalidServiceInformation, "%d media components are too many for one session", len(all))
		}
	}
	return t, nil
}

// covers reports whether these terms hold enough for each component of the others. The totals would not do,
// since a later update builds on the components.
func (t terms) covers(others terms) bool {
	for d := range directions {
		held := sharesIn(t[d].group)
		for _, s := range sharesIn(others[d].group) {
			if i, known := held.find(s.number); !known || held[i].rate < s.rate || held[i].rtcp < s.rtcp {
				return false
			}
		}
	}
	return true
}

package rx

import (
	"cmp"
	"strconv"
	"strings"
)

// A breakdown is kept as the name of its reservation's group, which is the one text that changes in a step with the rate.
//
//	rx-3w5E11_6AAAD6Q 1=80+1+3,1,2r 2=2000,1,3=500
//
// After the stamp, and a ? if the call is forked, come the components. Each has its number, its rate, any RS and RR, and its flows.
// A flow has its number, an r for RTCP or an x once it is removed, and its rate unless that is the usual one.
const forkMark = "?"

var useMarks = [...]string{forRTCP: "r", forNothing: "x"}

// splitGroup gives a blank stamp and no media for a group that no gateway wrote.
func splitGroup(group string) (stamp, media string) {
	if !strings.HasPrefix(group, stampPrefix) {
		return stampPrefix, ""
	}
	group = strings.TrimSuffix(group, ttlSeal)
	if i := strings.IndexAny(group, forkMark+" "); i >= 0 {
		return group[:i], group[i:]
	}
	return group, ""
}

func (b *breakdown) group() string {
	text := append(make([]byte, 0, longestText), b.stamp...)
	put := func(separator byte, n uint64) { text = strconv.AppendUint(append(text, separator), n, 10) }
	if b.forked {
		text = append(text, forkMark...)
	}
	for _, s := range b.shares {
		put(' ', uint64(s.number))
		put('=', uint64(s.rate))
		if s.senders+s.receivers > 0 {
			put('+', uint64(s.senders))
			put('+', uint64(s.receivers))
		}
		for _, f := range s.flows {
			put(',', uint64(f.number))
			text = append(text, useMarks[f.use]...)
			if f.rate != f.use.usualRate(s.rate) {
				put('=', uint64(f.rate))
			}
		}
	}
	return string(text)
}

// breakdownIn reads what group wrote. Anything else, such as no group, gives an empty breakdown.
func breakdownIn(group string) (b breakdown) {
	var shares string
	b.stamp, shares = splitGroup(group)
	shares, b.forked = strings.CutPrefix(shares, forkMark)
	for text := range strings.FieldsSeq(shares) {
		b.shares = append(b.shares, shareIn(text))
	}
	return b
}

func shareIn(text string) share {
	parts := strings.Split(text, ",")
	number, rates, _ := strings.Cut(parts[0], "=")
	rate, rtcp, _ := strings.Cut(rates, "+")
	senders, receivers, _ := strings.Cut(rtcp, "+")
	s := share{number: numberOrZero(number), rate: kbps(numberOrZero(rate)), senders: kbps(numberOrZero(senders)), receivers: kbps(numberOrZero(receivers))}
	for _, part := range parts[1:] {
		name, rate, hasRate := strings.Cut(part, "=")
		f := flowShare{use: forMedia}
		for _, u := range []use{forRTCP, forNothing} {
			if number, marked := strings.CutSuffix(name, useMarks[u]); marked {
				name, f.use = number, u
			}
		}
		f.number, f.rate = numberOrZero(name), f.use.usualRate(s.rate)
		if hasRate {
			f.rate = kbps(numberOrZero(rate))
		}
		s.flows = append(s.flows, f)
	}
	return s
}

func numberOrZero(digits string) uint32 {
	n, _ := strconv.ParseUint(cmp.Or(digits, "0"), 10, 32)
	return uint32(n)
}

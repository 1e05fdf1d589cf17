package topology

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"headroom/internal/core/plan"
)

// prefixEntry is where a file gives a prefix.
type prefixEntry struct {
	edge string
	line int
}

// subscribers reads an edge's prefixes. One may lie within another edge's, but no two may be the same.
func (p *parser) subscribers(n *node, edge string) plan.Prefixes {
	var list []netip.Prefix
	for _, item := range p.noneOrMore(n, "subscribers", MaxPrefixes) {
		text, ok := p.text(item, "a prefix in subscribers")
		if !ok {
			continue
		}
		prefix, err := parsePrefix(text)
		switch first, repeated := p.prefixes[prefix]; {
		case err != nil:
			p.fail(item, "subscribers: %.70q %v", text, err)
		case repeated:
			p.fail(item, "subscribers: %s is repeated; edge %s has it on line %d", prefix, first.edge, first.line)
		case len(p.prefixes) == MaxAllPrefixes:
			p.fail(item, "the edges' subscribers have more than %d prefixes in all", MaxAllPrefixes)
			p.stopped = true
		default:
			list, p.prefixes[prefix] = append(list, prefix), prefixEntry{edge, item.Line()}
		}
	}
	return plan.PackPrefixes(list...)
}

// parsePrefix gives all spellings of a prefix one form. An address by itself is a prefix of one, and one that maps IPv4 into IPv6 is IPv4.
func parsePrefix(text string) (netip.Prefix, error) {
	const mappingBits = 96
	prefix, err := netip.ParsePrefix(text)
	if single, notAddress := netip.ParseAddr(text); notAddress == nil {
		prefix, err = single.Prefix(single.BitLen())
	}
	switch {
	case strings.Contains(text, "%"):
		return prefix, errors.New("has a zone, which means nothing on another machine")
	case strings.Count(text, "/") > 1:
		return prefix, errors.New("is more than one prefix; put several in brackets, with commas between them")
	case err != nil:
		return prefix, errors.New("is not an IP prefix, such as 10.1.0.0/16 or 2001:db8:1::/48")
	case prefix != prefix.Masked():
		return prefix, fmt.Errorf("has bits set beyond its length; write %s for the network, or %s for the one address", prefix.Masked(), prefix.Addr())
	case prefix.Addr().Is4In6():
		return netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-mappingBits), nil
	}
	return prefix, nil
}

// FormatPrefixes writes each prefix as a file has it.
func FormatPrefixes(prefixes plan.Prefixes) (texts []string) {
	for p := range prefixes.All() {
		texts = append(texts, p.String())
	}
	return texts
}

package topology

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	edgeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	hostPattern   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
)

// A command's TARGET is an edge's id, with or without EdgePrefix, or a region, or AllEdges.
const (
	AllEdges   = "all"
	EdgePrefix = "edge:"
	// StewardPrefix tells a steward from a node of the same name, for a command that takes either.
	StewardPrefix = "steward:"
)

// TargetOf is the TARGET that means one edge and no other.
func TargetOf(id string) string {
	if id == AllEdges {
		return EdgePrefix + id
	}
	return id
}

// CheckNewIDs refuses an id that commands would misread. Parse lets it pass, because a cluster that has
// such a node must still be able to apply its topology.
func (t *Topology) CheckNewIDs() error {
	if slices.ContainsFunc(slices.Concat(t.Edges, t.Stewards), func(e Edge) bool { return e.ID == AllEdges }) {
		return fmt.Errorf("a new edge or steward machine cannot have the id %q, which commands take to mean every edge", AllEdges)
	}
	return nil
}

// checkEdgeID is stricter than CheckName, because an edge's id names its folder and its certificate.
func checkEdgeID(id string) error {
	switch {
	case len(id) > MaxEdgeIDBytes:
		return fmt.Errorf("is longer than %d bytes", MaxEdgeIDBytes)
	case !edgeIDPattern.MatchString(id):
		return errors.New("must be ASCII letters, digits, '.', '_' and '-', starting with a letter or digit")
	}
	return nil
}

// CheckName keeps out what a terminal, a log reader or a spreadsheet would take for more than text.
func CheckName(name string) error {
	first, _ := utf8.DecodeRuneInString(name)
	switch {
	case len(name) > MaxNameBytes:
		return fmt.Errorf("is longer than %d bytes", MaxNameBytes)
	case !unicode.IsLetter(first) && !unicode.IsDigit(first):
		return errors.New("must start with a letter or digit")
	case strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return errors.New("has a character that does not print")
	}
	return nil
}

// checkLabel allows any text that fits on one line of a terminal.
func checkLabel(text string) error {
	switch {
	case len(text) > MaxLabelBytes:
		return fmt.Errorf("is longer than %d bytes", MaxLabelBytes)
	case strings.ContainsFunc(text, unicode.IsControl):
		return errors.New("has a line break or another control character")
	}
	return nil
}

func checkAddress(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return errors.New("must be host:port, such as 10.0.0.7:7100")
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return errors.New("needs a port from 1 to 65535")
	}
	if _, err := netip.ParseAddr(host); err != nil && !hostPattern.MatchString(host) {
		return errors.New("needs a host name or an IP address before the port")
	}
	return nil
}

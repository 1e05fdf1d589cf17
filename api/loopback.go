package api

import (
	"net"
	"strings"
)

// IsLoopback reports whether a host, without its port, can only mean this machine. It looks
// nothing up, since whoever owns a name decides where it points.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

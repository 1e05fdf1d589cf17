package plan

import (
	"net"
	"slices"
)

// OtherAddresses lists where a node listens if it has missed the changes that led to its present address:
// at a former one, or at that one's port if its machine has moved.
func OtherAddresses(present string, formers []string) (addresses []string) {
	host, _, _ := net.SplitHostPort(present)
	for _, former := range formers {
		_, port, _ := net.SplitHostPort(former)
		addresses = append(addresses, former, net.JoinHostPort(host, port))
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == present })
}

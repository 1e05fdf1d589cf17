package client_test

import (
	"testing"

	"headroom/client"
)

func TestAnAddressMayHaveAZoneOrAFinalDot(t *testing.T) {
	for address, host := range map[string]string{"[fe80::1%eth0]:7101": "fe80::1%eth0", "E1.lab.test.:7101": "e1.lab.test."} {
		if u, err := client.ParseAddress(address); err != nil || u.Hostname() != host {
			t.Errorf("%s reads as %v, %v", address, u, err)
		}
		c, err := client.New(address, client.Options{}) // It connects only at a call.
		if err != nil {
			t.Fatalf("%s: %v", address, err)
		}
		defer c.Close()
	}
}

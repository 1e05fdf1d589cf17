package pki

import (
	"fmt"
	"testing"
)

func TestACertificateNamesHostsAsCallersExpect(t *testing.T) {
	a, err := NewAuthority("c")
	if err != nil {
		t.Fatal(err)
	}
	text, err := a.Issue(Subject{ID: 3, Name: "e", Hosts: []string{"E1.Lab.Test.", "fe80::1%eth0", "::ffff:10.0.0.7"}}, day)
	if err != nil {
		t.Fatal(err)
	}
	leaf := AllCertificates(text)[0]
	if got, want := fmt.Sprint(leaf.DNSNames, leaf.IPAddresses), "[3.node.headroom.invalid e1.lab.test] [fe80::1 10.0.0.7]"; got != want {
		t.Errorf("it names %s, want %s", got, want)
	}
	if _, err := a.Issue(Subject{ID: 3, Name: "e", Hosts: []string{"4.Node.headroom.invalid."}}, day); err == nil {
		t.Error("a node got another's name")
	}
}

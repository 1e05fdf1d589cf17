package trial

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"headroom/verify/audit/verdict"
)

// recertified renews from a folder that is not the nodes', so each new key has to travel. No renewal is told to the judge as a fault.
var recertified = Trial{Name: "certificates", machines: true, trusted: true, keeps: true, maxTTL: longTTL, Needs: []string{verdict.ReadsAfterCrash}, script: func(s *stage) {
	nodes := slices.Concat(s.network.Machines("all"), s.network.Members("all"))
	s.must(s.cluster.renew(nodes))
	s.wait(2)
	s.killAround("west-1", func() {
		s.must(s.cluster.renew(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return node == "west-1" })))
	})
	s.wait(settle)
	s.must(s.cluster.renew(nodes))
	s.powerOff("all")
	s.wait(settle + 2)
}}

// renew renews every certificate from a copy of the cluster's folder, and demands that some nodes then have theirs.
func (c *cluster) renew(reached []string) error {
	operator, err := os.MkdirTemp(filepath.Dir(c.dir), "operator")
	if err != nil {
		return err
	}
	for _, name := range []string{"headroom.json", "plan.pb", "ca.crt", "ca.key", "admin.json", "client.json"} {
		if err := os.Link(filepath.Join(c.dir, name), filepath.Join(operator, name)); err != nil {
			return err
		}
	}
	said, err := exec.Command(c.binary, "cert", "renew", "--dir", operator).CombinedOutput()
	for _, node := range reached {
		made, madeErr := os.ReadFile(filepath.Join(operator, "nodes", node, "node.pem"))
		held, heldErr := os.ReadFile(filepath.Join(c.folder(node), "node.pem"))
		if err = errors.Join(err, madeErr, heldErr); err != nil || !bytes.Equal(made, held) {
			return errors.Join(err, fmt.Errorf("%s lacks its new certificate: %s", node, said))
		}
	}
	return nil
}

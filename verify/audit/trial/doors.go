package trial

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
)

// openDoors lets the network's tenants in, and starts the gateways if there are to be any.
func (c *cluster) openDoors(network history.Network, gateways bool) error {
	if network.Tenants != nil {
		if err := c.addTenants(network); err != nil {
			return err
		}
	}
	if !gateways {
		return nil
	}
	for _, name := range traffic.Gateways {
		address, err := freeAddress()
		if err != nil {
			return err
		}
		args := []string{"gateway", "--listen", address}
		if _, calls := network.Links[history.Directions[0]]; calls {
			if c.access.Rx[name], err = freeAddress(); err != nil {
				return err
			}
			args = append(args, "--rx", c.access.Rx[name], "--rx-host", name)
		}
		c.access.Gateways[name], c.gateways[name] = "http://"+address, c.program(name, args...)
		if err := c.startGateway(name); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) token(name string) (string, error) {
	var credential struct{ Token string }
	text, err := os.ReadFile(c.credential(name))
	err = errors.Join(err, json.Unmarshal(text, &credential))
	return credential.Token, err
}

func (c *cluster) addTenants(network history.Network) error {
	err := c.apply(network)
	token := func(name string) string {
		token, unread := c.token(name)
		err = errors.Join(err, unread)
		return token
	}
	c.access.Token, c.access.Tokens[""] = token("admin"), token("client")
	for _, tenant := range network.Tenants {
		err = errors.Join(err, c.command("token", "add", tenant.ID, "--role", "reserve", "--tenant", tenant.ID, "--out", c.credential(tenant.ID)))
		c.access.Tokens[tenant.ID] = token(tenant.ID)
	}
	return err
}

func (c *cluster) credential(name string) string { return filepath.Join(c.dir, name+".json") }

func (c *cluster) startGateway(name string) error {
	if err := c.gateways[name].start(); err != nil {
		return err
	}
	return awaitListener(name, strings.TrimPrefix(c.access.Gateways[name], "http://"))
}

func awaitListener(name, address string) error {
	for range 500 {
		if conn, err := net.Dial("tcp", address); err == nil {
			return conn.Close()
		}
		time.Sleep(10 * time.Millisecond)
	}
	return errors.New(name + " does not listen")
}

// gatewayDown kills, stops or pauses the nth gateway for the while, by the signal.
func (s *stage) gatewayDown(n int, signal syscall.Signal, meanwhile func()) {
	name := traffic.Gateways[n]
	gateway := s.cluster.gateways[name]
	label, harm, repair := "kill", gateway.kill, func() { s.must(s.cluster.startGateway(name)) }
	switch signal {
	case syscall.SIGTERM:
		label, harm = "stop", func() { s.must(errors.Join(gateway.signal(signal), gateway.wait())) }
	case syscall.SIGSTOP:
		label, harm, repair = "pause", func() { s.must(gateway.signal(signal)) }, func() { s.must(gateway.signal(syscall.SIGCONT)) }
	}
	s.record(history.Fault{Kind: history.GatewayDown, Label: label, Gateway: name}, harm, meanwhile, repair)
}

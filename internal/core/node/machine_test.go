package node_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/node"
	"headroom/internal/lab/sim/world"
)

// Each method is called with zero values, or pointers to them. It may refuse those in any way but by reaching for the edge.
func TestAStewardMachineTakesEveryCallWithoutAnEdge(t *testing.T) {
	network, err := topology.Parse("test", []byte("max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges: [{id: e, paths: {p: [a]}}]\nstewards: [{id: m}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	p := placement.Found(network, "test")
	for method := range reflect.TypeFor[*node.Node]().Methods() {
		if strings.HasPrefix(method.Name, "Propose") || method.Name == "Saved" || method.Name == "Loaded" {
			continue // These are given a whole plan, or a log that the node has.
		}
		w := world.New(world.Config{Open: func(b world.Boot) (world.Process, error) { return node.Open(b.Config(p), b.Env, b.Logs, b.Now) }})
		var machine *world.Machine
		for _, n := range p.Nodes {
			if m := w.Add(); n.StewardMachine {
				machine = m
			}
		}
		if err := machine.Start(); err != nil {
			t.Fatal(err)
		}
		w.Run(time.Second)
		if cause := callWithZeros(method, machine.Process); strings.Contains(cause, "nil pointer") {
			t.Errorf("%s: %s", method.Name, cause)
		}
	}
}

func callWithZeros(method reflect.Method, receiver any) (cause string) {
	defer func() { cause = fmt.Sprint(recover()) }()
	args := []reflect.Value{reflect.ValueOf(receiver)}
	for i := 1; i < method.Type.NumIn(); i++ {
		if in := method.Type.In(i); in.Kind() == reflect.Pointer {
			args = append(args, reflect.New(in.Elem()))
		} else {
			args = append(args, reflect.Zero(in))
		}
	}
	method.Func.Call(args)
	return ""
}

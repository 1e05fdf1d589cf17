package migrate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// PlanFile is where the earlier releases kept the plan in a cluster's or a node's folder.
const PlanFile = "plan.cbor"

// PlanIn reads a folder's PlanFile. It writes nothing, so the earlier release can still use the folder.
func PlanIn(dir string) (*plan.Plan, error) {
	path := filepath.Join(dir, PlanFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var stored struct{ Plan oldPlan }
	var p *plan.Plan
	if err = cbor.Unmarshal(data, &stored); err == nil {
		p, err = stored.Plan.convert()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return p, nil
}

// convert gives the same bytes on every node, since changes name a plan by its digest.
func (old *oldPlan) convert() (*plan.Plan, error) {
	p := recast[plan.Plan](*old)
	if len(p.Stewards) == 0 {
		return nil, errors.New("the plan has no stewards")
	}
	if err := p.Follows(&plan.Plan{Cluster: p.Cluster}); err != nil {
		return nil, err
	}
	p.Features = firstFeatures
	p.AssignHomes() // Any earlier generation of an edge's home may have known it.
	for i := range p.Nodes {
		n := &p.Nodes[i]
		if n.HomeSince = 0; n.StewardMachine { // It has no log of reservations any more.
			n.Backups, n.FormerBackups = nil, nil
		}
	}
	return &p, nil
}

// The first byte of a frame of the plan's log.
const (
	wholePlan  = 1
	planChange = 2
)

var errMalformed = errors.New("a record is malformed")

func replayPlan(frames []disk.Frame) (*plan.Plan, error) {
	var p oldPlan
	for _, f := range frames {
		if err := p.replay(f.Data); err != nil {
			return nil, err
		}
	}
	return p.convert()
}

func (old *oldPlan) replay(data []byte) error {
	switch {
	case len(data) > 0 && data[0] == wholePlan:
		*old = oldPlan{}
		return cbor.Unmarshal(data[1:], old)
	case len(data) > 0 && data[0] == planChange:
		var c change
		if err := cbor.Unmarshal(data[1:], &c); err != nil {
			return err
		}
		return old.apply(&c)
	}
	return errMalformed
}

func (old *oldPlan) apply(c *change) (err error) {
	c.Head.Nodes, c.Head.Links, c.Head.Stewards, c.Head.Limits = old.Nodes, old.Links, old.Stewards, old.Limits
	if *old = c.Head; c.NewLimits {
		old.Limits, err = unpackLimits(c.Limits)
	}
	return errors.Join(err, patch(&old.Nodes, c.Nodes), patch(&old.Links, c.Links), patch(&old.Stewards, c.Stewards))
}

func patch[T any](list *[]T, changes []changed[T]) error {
	for _, c := range changes {
		switch {
		case int(c.At) < len(*list):
			(*list)[c.At] = c.Value
		case int(c.At) == len(*list):
			*list = append(*list, c.Value)
		default:
			return errMalformed
		}
	}
	return nil
}

func unpackLimits(packed []byte) (limits []classLimit, _ error) {
	r := reader{rest: packed}
	for r.more() {
		limits = append(limits, classLimit{ID: plan.FirstLimit + unit.LinkID(r.varint()), Link: unit.LinkID(r.varint()), Class: int(r.varint()), Capacity: unit.Kbps(r.varint())})
	}
	return limits, r.err
}

type change struct {
	Head      oldPlan
	Nodes     []changed[node]
	Links     []changed[link]
	Stewards  []changed[steward]
	NewLimits bool
	Limits    []byte
}

type changed[T any] struct {
	_     struct{} `cbor:",toarray"`
	At    uint32
	Value T
}

type oldPlan struct {
	Cluster    string        `pb:"1"`
	Version    uint64        `pb:"2"`
	MaxTTL     time.Duration `pb:"3"`
	Lease      time.Duration `pb:"4"`
	Reach      time.Duration `pb:"5"`
	Nodes      []node        `pb:"6"`
	Links      []link        `pb:"7"`
	Stewards   []steward     `pb:"8"`
	Features   uint32        `pb:"9"`
	Classes    []class       `pb:"10"`
	Limits     []classLimit  `pb:"11"`
	LimitsMade uint32        `pb:"12"`
	Tokens     []token       `pb:"13"`
	Keys       keys          `pb:"14"`
	Author     string        `pb:"15"`
	ReachEnds  unit.Time     `pb:"16"`
	Wait       time.Duration `pb:"17"`
}

type node struct {
	Name           string        `pb:"1"`
	Region         string        `pb:"2"`
	PeerAddr       string        `pb:"3"`
	APIAddr        string        `pb:"4"`
	State          uint8         `pb:"5"`
	Paths          []path        `pb:"6"`
	Backups        []unit.NodeID `pb:"7"`
	Peers          []unit.NodeID `pb:"8"`
	TrustDisk      uint8         `pb:"10"`
	Steward        int8          `pb:"11"`
	Labels         []label       `pb:"12"`
	FormerPeers    []string      `pb:"13"`
	FormerAPIs     []string      `pb:"14"`
	FormerBackups  []unit.NodeID `pb:"15"`
	Returns        int           `pb:"16"`
	StewardMachine bool          `pb:"17"`
}

type path struct {
	Name    string        `pb:"1"`
	Links   []unit.LinkID `pb:"2"`
	Protect []unit.LinkID `pb:"3"`
}

type link struct {
	Name      string         `pb:"1"`
	Capacity  unit.Kbps      `pb:"2"`
	Steward   unit.StewardID `pb:"3"`
	Sharers   []unit.NodeID  `pb:"4"`
	Former    []unit.NodeID  `pb:"5"`
	FirstName string         `pb:"6"`
	Was       string         `pb:"7"`
	Between   []string       `pb:"8"`
	Reuses    uint32         `pb:"9"`
	UpTo      []class        `pb:"10"`
	Labels    []label        `pb:"11"`
}

type steward struct {
	Name       string          `pb:"1"`
	Region     string          `pb:"2"`
	Generation unit.Generation `pb:"3"`
	Founders   []unit.NodeID   `pb:"4"`
	FoundedAt  unit.Time       `pb:"5"`
	Seats      []unit.NodeID   `pb:"6"`
}

type label struct {
	Key   string `pb:"1"`
	Value string `pb:"2"`
}

type class struct {
	Name string     `pb:"1"`
	UpTo plan.Share `pb:"2"`
}

type classLimit struct {
	ID       unit.LinkID `pb:"1"`
	Link     unit.LinkID `pb:"2"`
	Class    int         `pb:"3"`
	Capacity unit.Kbps   `pb:"4"`
}

type token struct {
	Name   string    `pb:"1"`
	Role   plan.Role `pb:"2"`
	Digest string    `pb:"3"`
}

type keys struct {
	Authorities [][]byte     `pb:"1"`
	Retired     []string     `pb:"2"`
	Revocations []revocation `pb:"3"`
}

type revocation struct {
	Node  unit.NodeID `pb:"1"`
	Count int         `pb:"2"`
}

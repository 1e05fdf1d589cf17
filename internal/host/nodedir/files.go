// Package nodedir lays out the folders that `headroom init` makes: one for the cluster, which
// stays with the operator, and in it a self-contained one for each node.
//
//	cluster folder                     node folder
//	  headroom.json  identity            node.json  identity
//	  plan.pb        newest plan seen    plan.pb    the plan when the folder was made
//	  ca.crt ca.key                      ca.crt
//	  admin.json admin.token             node.pem   key and certificate
//	  client.json client.token           data/      all that the node writes
//	  nodes/EDGE/    node folders          stamp.json, anchor, log/
//	                                     secret.json  only at the first steward machines
package nodedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
	"headroom/internal/host/fsync"
	"headroom/internal/host/migrate"
	"headroom/internal/host/pki"
)

// Names that operators and other commands use.
const (
	DefaultDir = "headroom-data"
	AdminFile  = "admin.json"
	ClientFile = "client.json"

	// AllTenantsToken has the role read, and AllTenantsFile is its credential. Commands list every tenant with it,
	// since the client token sees only one, and the admin's may not go to every edge.
	AllTenantsToken = plan.AllTenantsToken
	AllTenantsFile  = AllTenantsToken + ".json"
)

const (
	clusterFile = "headroom.json"
	nodeFile    = "node.json"
	planFile    = "plan.pb"
	caCertFile  = pki.AuthoritiesFile
	caKeyFile   = "ca.key"
	certFile    = "node.pem"
	nodesDir    = "nodes"
	dataDir     = "data"
	stampFile   = "stamp.json"
	logDir      = "log"

	public  = 0o644
	private = 0o600
)

// format is the version of every file's layout here.
const format = 1

var (
	errFormat  = errors.New("written by another version of headroom")
	errDamaged = errors.New("damaged")
)

// versioned starts each stored structure.
type versioned struct {
	Format int `json:"format"`
}

func current() versioned { return versioned{Format: format} }

// load reads a file, looking at its version before trusting the rest to fit v.
func load(path string, unmarshal func([]byte, any) error, v any) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var head versioned
	if err = unmarshal(b, &head); err == nil && head.Format > format {
		return fmt.Errorf("%s was %w: it has format %d, and this one reads %d", path, errFormat, head.Format, format)
	}
	if err = errors.Join(err, unmarshal(b, v)); err != nil || head.Format != format {
		return fmt.Errorf("%s is %w", path, errDamaged)
	}
	return nil
}

func jsonOf(v any) []byte {
	b, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		panic(err) // only a type that cannot be encoded gets here
	}
	return append(b, '\n')
}

func encodePlan(p *plan.Plan) []byte { return (&wire.NewPlan{Plan: p}).Encoded() }

// planCopies puts one plan in many nodes' folders. They share it as hard links, because a plan grows
// with the fleet, and copies would grow with its square. Nothing writes to the file again, and a
// folder that is copied to its machine takes the contents along.
type planCopies struct {
	encoded []byte

	mu    sync.Mutex
	first string // The path that the others link to, once that has been saved.
}

func (p *planCopies) saveIn(dir string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	path := filepath.Join(dir, planFile)
	if p.first != "" && os.MkdirAll(dir, 0o700) == nil && os.Link(p.first, path) == nil {
		return nil
	}
	// This is the first copy, or the file system has no hard links.
	err := save(dir, file{planFile, public, p.encoded})
	if err == nil {
		p.first = path
	}
	return err
}

func loadPlan(dir, cluster string) (*plan.Plan, error) {
	p, err := readPlan(dir)
	if err == nil && p.Cluster != cluster {
		return nil, fmt.Errorf("the plan in %s belongs to another cluster", dir)
	}
	return p, err
}

func readPlan(dir string) (*plan.Plan, error) {
	path := filepath.Join(dir, planFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if p, err := migrate.PlanIn(dir); !errors.Is(err, fs.ErrNotExist) {
			return p, err
		}
	}
	if err != nil {
		return nil, err
	}
	switch stored, err := wire.DecodePlan(encoded); {
	case errors.Is(err, codec.ErrUnknown):
		return nil, fmt.Errorf("%s is damaged, or was %w", path, errFormat)
	case err != nil, stored.Plan == nil:
		return nil, fmt.Errorf("%s is damaged", path)
	default:
		return stored.Plan, nil
	}
}

type file struct {
	name string
	mode os.FileMode
	data []byte
}

// save replaces files in a folder, each whole or not at all, and syncs them.
func save(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if err := fsync.Replace(filepath.Join(dir, f.name), f.data, f.mode); err != nil {
			return err
		}
	}
	return syncDir(dir)
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

// clutter is what systems put in a folder unasked: in a file system's root, and where Finder has looked.
var clutter = []string{"lost+found", ".DS_Store"}

// IsEmpty reports whether a folder is missing or has nothing in it.
func IsEmpty(dir string) (bool, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !slices.Contains(clutter, e.Name()) }), err
}

func requireEmpty(dir string) error {
	empty, err := IsEmpty(dir)
	if err == nil && !empty {
		return fmt.Errorf("%s is not empty; give a new or empty folder", dir)
	}
	return err
}

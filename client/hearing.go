package client

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"headroom/internal/host/pki"
)

// A fleet without a directory cannot know who may speak for the cluster, and a seed may be a stolen edge that names only itself.
// So it hears all seeds and some of the nodes that each lists, and counts keys. See journal/first-directory.md.

const (
	// witnessesOfEachKind is how many speakers, and how many edges, are heard of those that a seed lists.
	witnessesOfEachKind = 4
	// leastPromoted is how many edges must say that the steward machines have gone, while their certificates say otherwise.
	leastPromoted = 3
	// hearingPatience is how long nodes that are slow may still overturn what the others have said.
	hearingPatience = 2 * time.Second
)

var errTooFewAgree = status.Error(codes.Unavailable, "too few nodes agree on the directory, and one edge's word is not enough; give a steward machine or more edges as seeds")

// testimony is one node's directory, or the reason why it gave none.
type testimony struct {
	from      *Node
	isSeed    bool              // The operator has named it. Any other witness may have been named by a thief.
	leaf      *x509.Certificate // Nil without TLS.
	directory *Directory
	digest    [sha256.Size]byte // It leaves the version out, which also rises with what no directory shows.
	err       error
}

// hear returns the directory that a fleet may begin with.
func (f *Fleet) hear(ctx context.Context) (*Directory, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	testimonies, asked := make(chan *testimony, len(f.follower.seeds)*(1+2*witnessesOfEachKind)), map[string]bool{}
	summon := func(n *Node) {
		if key := fmt.Sprintln(n.ID, n.URL, n.Revocations); !asked[key] { // One seed's lie about a node must not keep another's witness away.
			asked[key] = true
			go func() { testimonies <- f.testify(ctx, n) }()
		}
	}
	for _, seed := range f.follower.seeds {
		summon(&Node{URL: seed})
	}
	var heard hearing
	failure, patience := errNoSeed, time.After(hearingPatience)
	for ended := 0; ended < len(asked) && (patience != nil || heard.verdict(len(f.follower.seeds)) == nil); {
		var t *testimony
		select {
		case <-patience:
			patience = nil
			continue
		case t = <-testimonies:
			ended++
		}
		switch {
		case t.err != nil:
			failure = noDirectoryFrom(t.from, t.err)
		case t.isSeed && t.leaf == nil: // On loopback there are no keys to count.
			return t.directory, nil
		case t.isSeed:
			heard.add(t)
			for _, n := range slices.Concat(someOf(t.directory.speakers, witnessesOfEachKind), someOf(t.directory.edges, witnessesOfEachKind)) {
				if n.hasTLS() {
					summon(n)
				}
			}
		case pki.IsNode(t.leaf): // Anything else may be a gateway, which passes the question back to the seed.
			heard.add(t)
		}
	}
	if d := heard.verdict(len(f.follower.seeds)); d != nil {
		return d, nil
	} else if len(heard) > 0 {
		failure = errTooFewAgree
	}
	return nil, failure
}

func (f *Fleet) testify(ctx context.Context, n *Node) *testimony {
	answer, leaf, err := f.fetch(ctx, n, nil)
	t := &testimony{from: n, isSeed: n.ID == "", leaf: leaf, err: err}
	if err == nil && leaf != nil && pki.IsNode(leaf) {
		t.err = pki.CheckNode(leaf, answer.Cluster, leaf.Subject.CommonName, 0)
	}
	if t.err == nil {
		t.directory, t.err = NewDirectory(answer)
		answer.Generation, answer.Version = 0, 0
		text, _ := proto.MarshalOptions{Deterministic: true}.Marshal(answer) // It has just been decoded.
		t.digest = sha256.Sum256(text)
	}
	return t
}

// witness is the same for all certificates of one node, at whatever address.
func (t *testimony) witness() string {
	if pki.IsNode(t.leaf) {
		return t.leaf.Subject.CommonName
	}
	return t.from.URL
}

// backs reports whether t says the same as another, or says that the other may speak for the cluster.
func (t *testimony) backs(other *testimony) bool {
	switch {
	case t.digest == other.digest && !t.directory.isOlderThan(other.directory): // A version that is too high would keep every later one out.
		return true
	case pki.IsNode(other.leaf):
		return t.directory.checkSpeaker(other.leaf) == nil
	}
	return slices.ContainsFunc(t.directory.speakers, func(n *Node) bool { return n.URL == other.from.URL })
}

// hearing has one testimony of each witness.
type hearing []*testimony

func (h *hearing) add(t *testimony) {
	if i := slices.IndexFunc(*h, func(o *testimony) bool { return o.witness() == t.witness() }); i < 0 {
		*h = append(*h, t)
	} else if t.isSeed {
		(*h)[i].isSeed = true
	}
}

// verdict is the newest of the directories with the most backers, or nil unless those are a majority and carry weight.
func (h *hearing) verdict(seeds int) (best *Directory) {
	most := len(*h) / 2
	for _, t := range *h {
		backers := slices.DeleteFunc(slices.Clone(*h), func(o *testimony) bool { return !o.backs(t) })
		if n := len(backers); (n > most || n == most && best != nil && best.isOlderThan(t.directory)) && h.carryWeight(backers, seeds) {
			best, most = t.directory, n
		}
	}
	return best
}

// carryWeight reports whether a majority can be more than one stolen seed and the edges that it has named itself.
func (h *hearing) carryWeight(backers []*testimony, seeds int) bool {
	heard := 0
	for _, t := range *h {
		if t.isSeed {
			heard++
		}
	}
	promoted := 0
	for _, t := range backers {
		if pki.IsNode(t.leaf) && t.directory.checkSpeaker(t.leaf) == nil {
			promoted++
		}
	}
	return heard > 1 || promoted >= leastPromoted || slices.ContainsFunc(backers, func(t *testimony) bool {
		// An older certificate may be a speaker's, so it counts unless it is alone while other seeds are silent.
		return !pki.IsNode(t.leaf) || pki.IsSpeaker(t.leaf) || !pki.IsMereEdge(t.leaf) && (len(backers) > 1 || seeds == 1)
	})
}

package wire

import (
	"iter"
	"strings"

	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

// This file has what an edge and its backups say about the volumes of its older events. Either side may lack some, and asks the other.

// Volume names some consecutive events of one stream.
type Volume struct {
	Stream uint64    `pb:"1"`
	First  uint64    `pb:"2"`
	Next   uint64    `pb:"3"` // It stands for the events from First up to this one.
	Rest   uint64    `pb:"4"` // Those from this one on are all renewals, so it holds none of them.
	At     unit.Time `pb:"5"` // The last that it stands for happened then.
	Bytes  int       `pb:"6"`
	Sum    uint64    `pb:"7"` // This is the hash of those bytes.

	Packed   bool       `pb:"8" since:"6"`  // Its events refer to those before them.
	Flooders TenantList `pb:"9" since:"6"`  // These tenants were flooding the edge, which therefore made two volumes of the events.
	Abridged bool       `pb:"10" since:"6"` // This is the one that lacks the flooders' events.

	Proof proof.Tag `pb:"11" since:"6"` // It is the edge's, if that has a LogKey.

	Follows PriorStream `pb:"12" since:"7"` // This stream had the last event before the volume's stream began.
}

// PriorStream lets the volumes name the streams that the log has forgotten.
type PriorStream struct {
	ID       uint64 `pb:"1" since:"7"`
	First    uint64 `pb:"2" since:"7"`
	Sequence uint64 `pb:"3" since:"7"`
}

// Surplus reports whether an abridged volume has all that is in this one, but for a flood.
func (v *Volume) Surplus() bool { return v.Flooders != "" && !v.Abridged }

// TenantList is some tenants' ids, each followed by a line feed. It is a string so that volumes can be compared.
type TenantList string

// With returns a list that is longer by one.
func (l TenantList) With(tenant string) TenantList { return l + TenantList(tenant+"\n") }

// All yields the ids.
func (l TenantList) All() iter.Seq[string] {
	return func(yield func(string) bool) {
		for line := range strings.Lines(string(l)) {
			if !yield(strings.TrimSuffix(line, "\n")) {
				return
			}
		}
	}
}

// Has reports whether a tenant is listed.
func (l TenantList) Has(tenant string) bool {
	for listed := range l.All() {
		if listed == tenant {
			return true
		}
	}
	return false
}

// Inventory asks for a Catalogue of an edge's volumes, unless the receiver has just the same as the sender.
type Inventory struct {
	Owner  unit.NodeID `pb:"1"` // In each of these messages, it is the sender or the receiver.
	Digest uint64      `pb:"2"`

	Before *Volume `pb:"3" since:"7"` // It asks for the page of the volumes that are older than this.
	Doubts bool    `pb:"4" since:"7"` // The sender is stopping, so its volumes may go. It may have one of the receiver's that it cannot read.
}

// Catalogue lists volumes that the sender has, and that the receiver may lack. The oldest comes first.
type Catalogue struct {
	Owner   unit.NodeID `pb:"1"`
	Volumes []Volume    `pb:"2"`

	Digest   uint64 `pb:"3" since:"6"` // An answer that lists nothing gives the Inventory's.
	Fetching bool   `pb:"4" since:"6"` // The sender is the owner, and may yet fetch from the receiver.

	Before   *Volume `pb:"5" since:"7"` // It is the Inventory's.
	More     bool    `pb:"6" since:"7"` // The sender has older volumes too.
	Complete bool    `pb:"7" since:"7"` // It answers Doubts: the owner lacks no event that it has room for.
}

// AskPiece asks for a volume's bytes from some place on.
type AskPiece struct {
	Owner  unit.NodeID `pb:"1"`
	Volume Volume      `pb:"2"`
	From   int         `pb:"3"`
	Extra  int         `pb:"4" since:"6"` // The piece may be so much longer than the least.
}

// Piece answers an AskPiece. It has no data if the volume is gone.
type Piece struct {
	Asked AskPiece `pb:"1"`
	Data  []byte   `pb:"2"`
}

func init() {
	register[Inventory]()
	register[Catalogue]()
	register[AskPiece]()
	register[Piece]()
}

func (*Inventory) kind() kind { return 140 }
func (*Catalogue) kind() kind { return 141 }
func (*AskPiece) kind() kind  { return 142 }
func (*Piece) kind() kind     { return 143 }

// Class implements Message.
func (*Inventory) Class() Class { return ClassBackup }

// Class implements Message.
func (*Catalogue) Class() Class { return ClassBackup }

// Class implements Message.
func (*AskPiece) Class() Class { return ClassBackup }

// Class implements Message.
func (*Piece) Class() Class { return ClassBackup }

package wire

import (
	"reflect"
	"testing"

	"headroom/internal/core/disk"
)

func TestABorrowerLeavesNothingOfOneMessageInTheNext(t *testing.T) {
	long := Part{Frame: disk.Frame{Base: true, Trim: true, Data: []byte("first")}, Unsynced: true, Proof: PartProof{Logged: 1}}
	var d Borrower
	for _, sent := range []Message{
		&Ship{Parts: []Part{long, long}, Gap: true, Commits: []Commit{{}}},
		&Ship{Parts: []Part{{Frame: disk.Frame{Data: []byte("second")}}, {}}},
		&Piece{Asked: AskPiece{From: 1}, Data: []byte("third")},
		&Piece{},
		&Mirror{Parts: []Part{long}},
	} {
		b := Append(nil, sent)
		m, lent, err := d.Decode(b)
		if lent {
			m = Kept(m)
		}
		d.Return()
		if clear(b); err != nil || !reflect.DeepEqual(m, sent) {
			t.Errorf("%+v comes as %+v (%v)", sent, m, err)
		}
	}
}

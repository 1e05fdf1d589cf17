package peer

import (
	"bytes"
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/wire"
)

func TestEachPieceOfAChunkSaysThatItIsComing(t *testing.T) {
	const fullPieces = 5
	c, frame := newCluster(t, 2), disk.Frame{Data: bytes.Repeat([]byte("0123456"), fullPieces*pieceBytes)[:fullPieces*pieceBytes]}
	from, to := c.nodes[0], c.nodes[1]
	reach(t, from, 1, to)
	from.Send(1, &wire.Ship{Parts: []wire.Part{{Frame: frame}}}) // Its pieces say nothing.
	from.Send(1, &wire.Chunk{Frames: []disk.Frame{frame}, Last: true})
	notes := 0
	for whole := false; !whole; {
		chunk, ok := next(t, to.arrivals).message.(*wire.Chunk)
		if whole = ok && chunk.Last; ok && chunk.Note == wire.ChunkComing {
			notes++
		}
		if whole && !bytes.Equal(chunk.Frames[0].Data, frame.Data) {
			t.Error("the chunk changed on the way")
		}
	}
	if notes != fullPieces {
		t.Errorf("%d notes came before the last of %d pieces", notes, fullPieces+1)
	}
}

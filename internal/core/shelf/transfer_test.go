package shelf

import (
	"testing"
	"time"
)

func TestPiecesGrowAgainOnALineThatHasGrownLonger(t *testing.T) {
	var l line
	for _, trip := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond, 170 * time.Millisecond} {
		for range 30 {
			l.measure(leastPiece+l.extra, trip)
		}
		if piece := leastPiece + l.extra; piece != MaxBytes {
			t.Errorf("a piece has only %d bytes at a round trip of %v", piece, trip)
		}
	}
}

func TestPiecesStayShortOnALineThatHasGrownThinner(t *testing.T) {
	var l line
	l.measure(leastPiece, time.Millisecond)
	for range 100 {
		piece := leastPiece + l.extra
		if piece > 2*leastPiece {
			t.Fatalf("a piece has crept up to %d bytes", piece)
		}
		l.measure(piece, time.Duration(piece)*time.Microsecond)
	}
}

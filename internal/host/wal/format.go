package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A segment is a header, then pieces, and may end in the two slots that mirror.go describes.
// The pieces begin in the second block, though earlier releases put them straight after the header.
// Numbers are little-endian, and checksums are CRC-32C.
//
// The header is written once, before the file gets its name:
//
//	 0  "headroom"
//	 8  format version  u32
//	12  checksum of the above; every version starts with these three
//	16  marker          8 random bytes
//	24  file size       u32
//	28  checksum of the above
//
// A piece is a frame, part of a long frame, or a seal:
//
//	 0  the file's marker, which lets a reader find pieces beyond a bad one, and which a
//	    client cannot know and so cannot plant in an id
//	 8  checksum of the rest
//	12  data length u16, flags u16
//	16  run u32, sequence number u64: the piece's name; a seal's number is zero
//	28  run of the piece before it u32
//	32  name of the last piece known to be synced when this one was written
//	44  attempt u32: how many writes or syncs of this run had failed
//	48  data
const (
	formatVersion   = 2
	segmentMagic    = "headroom"
	segmentOverhead = 32
	pieceOverhead   = 48
	maxPiece        = 8 << 10
	maxPieceData    = maxPiece - pieceOverhead
)

// ErrFormat means that the folder was written by a later release, or by an earlier one and has not been converted.
var ErrFormat = errors.New("written in another format")

// errDamaged starts every explanation of why saved frames cannot be read.
var errDamaged = errors.New("damaged")

// errCut is damage that leaves a segment's marker known.
var errCut = fmt.Errorf("%w: it has the wrong size", errDamaged)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

type marker [8]byte

func segmentHeader(version uint32, m marker, size int) []byte {
	b := le.AppendUint32([]byte(segmentMagic), version)
	b = le.AppendUint32(b, checksum(b))
	b = le.AppendUint32(append(b, m[:]...), uint32(size))
	return le.AppendUint32(b, checksum(b))
}

func parseSegmentHeader(file []byte) (marker, error) {
	summed := func(n int) bool { return len(file) >= n+4 && le.Uint32(file[n:]) == checksum(file[:n]) }
	if summed(12) && le.Uint32(file[8:]) != formatVersion {
		return marker{}, fmt.Errorf("%w (%d; this release reads %d)", ErrFormat, le.Uint32(file[8:]), formatVersion)
	}
	if !summed(28) {
		if m, proven := provenMarker(file); proven {
			return m, nil
		}
		return marker{}, fmt.Errorf("%w: its header is unreadable", errDamaged)
	}
	if size := int(le.Uint32(file[24:])); size != len(file) {
		return marker(file[16:]), fmt.Errorf("%w: %d bytes, and not %d", errCut, len(file), size)
	}
	return marker(file[16:]), nil
}

// pieceName tells a piece from all others of its log. A run begins when the log is opened, or drops frames after a failure. Numbers
// go on from one run to the next, so those of a torn end are used again, but under a new run.
type pieceName struct {
	run uint32
	seq uint64
}

type flags uint16

const (
	flagBase      flags = 1 << iota // Set on a frame's first piece.
	flagTrim                        // Set on a frame's last piece.
	flagMore                        // Set on all but a frame's last piece.
	flagTwice                       // Set on every piece of a frame that is written twice.
	flagJournaled                   // Set on a piece that the journal has synced before any segment has it.
)

type piece struct {
	name    pieceName
	prevRun uint32
	synced  pieceName
	attempt uint32
	flags   flags
	data    []byte
}

func (p *piece) appendTo(b []byte, m marker) []byte {
	b = le.AppendUint32(append(b, m[:]...), 0)
	start := len(b)
	b = le.AppendUint16(le.AppendUint16(b, uint16(len(p.data))), uint16(p.flags))
	b = le.AppendUint64(le.AppendUint32(b, p.name.run), p.name.seq)
	b = le.AppendUint32(b, p.prevRun)
	b = le.AppendUint64(le.AppendUint32(b, p.synced.run), p.synced.seq)
	b = append(le.AppendUint32(b, p.attempt), p.data...)
	le.PutUint32(b[start-4:], checksum(b[start:]))
	return b
}

func parsePiece(b []byte) (piece, bool) {
	if len(b) < pieceOverhead {
		return piece{}, false
	}
	end := pieceOverhead + int(le.Uint16(b[12:]))
	if end > len(b) || le.Uint32(b[8:]) != checksum(b[12:end]) {
		return piece{}, false
	}
	return piece{
		flags:   flags(le.Uint16(b[14:])),
		name:    pieceName{le.Uint32(b[16:]), le.Uint64(b[20:])},
		prevRun: le.Uint32(b[28:]),
		synced:  pieceName{le.Uint32(b[32:]), le.Uint64(b[36:])},
		attempt: le.Uint32(b[44:]),
		data:    b[pieceOverhead:end:end],
	}, true
}

// scanPieces visits every sound piece in a segment or a part of one, old or new, wherever it lies.
func scanPieces(file []byte, m marker, visit func(p piece, offset int)) {
	for at := 0; at < len(file); {
		skip := bytes.Index(file[at:], m[:])
		if skip < 0 {
			return
		}
		at += skip
		if p, ok := parsePiece(file[at:]); ok {
			visit(p, at)
			at += pieceOverhead + len(p.data)
		} else {
			at++
		}
	}
}

// piecesFor returns how many pieces carry that much data.
func piecesFor(length int) int { return max(1, (length+maxPieceData-1)/maxPieceData) }

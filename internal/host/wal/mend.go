package wal

import (
	"bytes"
	"slices"
)

// A header holds nothing but the marker and the file's size. If what is left of a damaged one proves both, the segment
// is read exactly as if it were sound. Its pieces then say whether it is a spare, as they do of any other.

// provenMarker returns the marker of a segment whose header is damaged, unless the damage may have taken a piece.
func provenMarker(file []byte) (marker, bool) {
	if len(file) < minSegment {
		return marker{}, false
	}
	m, found := markerByChecksum(file)
	if !found {
		m, found = markerOneByteAway(file[:segmentOverhead], len(file))
	}
	body := file[firstPiece(file):]
	if found && (bytes.HasPrefix(body, m[:]) || isZero(body)) {
		return m, true
	}
	return markerOfSecondBlock(file)
}

// markerOfSecondBlock is for a segment that has lost its whole first block. If a piece begins the second, none lay in the first.
func markerOfSecondBlock(file []byte) (marker, bool) {
	first, sound := parsePiece(file[blockSize:])
	if !sound || len(file)%minSegment != 0 {
		return marker{}, false
	}
	rest := file[blockSize+pieceOverhead+len(first.data):]
	if _, sound := parsePiece(rest); sound { // No checksum covers a marker, and this one lies further from the damage.
		return marker(rest), true
	}
	return marker(file[blockSize:]), true
}

func isZero(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// firstPiece returns where a segment's pieces begin. That is the second block, if it has only ever been mirrored.
func firstPiece(file []byte) int {
	if isZero(file[segmentOverhead:blockSize]) {
		return blockSize
	}
	return segmentOverhead
}

// markerByChecksum tries the header's copy of the marker and the first piece's.
func markerByChecksum(file []byte) (marker, bool) {
	for _, m := range []marker{marker(file[16:]), marker(file[firstPiece(file):])} {
		if bytes.Equal(segmentHeader(formatVersion, m, len(file))[28:], file[28:segmentOverhead]) {
			return m, true
		}
	}
	return marker{}, false
}

// markerOneByteAway looks for a sound header that differs in one byte of the marker or of the checksum.
func markerOneByteAway(header []byte, size int) (marker, bool) {
	for at := 16; at < segmentOverhead; at++ {
		mended := slices.Clone(header)
		for range 255 {
			mended[at]++
			if m := marker(mended[16:]); bytes.Equal(mended, segmentHeader(formatVersion, m, size)) {
				return m, true
			}
		}
	}
	return marker{}, false
}

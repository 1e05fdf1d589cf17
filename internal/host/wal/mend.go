package wal

import (
	"bytes"
	"slices"
)

// A header holds nothing but the marker and the file's size. If what is left of a damaged one proves both, the segment
// is read exactly as if it were sound. Its pieces then say whether it is a spare, as they do of any other.

// provenMarker returns the marker of a segment whose header is damaged, unless the damage may go beyond the header.
func provenMarker(file []byte) (marker, bool) {
	if len(file) < minSegment {
		return marker{}, false
	}
	m, found := markerByChecksum(file)
	if !found {
		m, found = markerOneByteAway(file[:segmentOverhead], len(file))
	}
	body := file[firstPiece(file):]
	return m, found && (bytes.HasPrefix(body, m[:]) || isZero(body))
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

package http1

import (
	"bytes"
	"io"
)

// lineMender ends each line of a connection's first headers with CRLF. A person who types a request ends
// lines with a bare newline, which RFC 9112 lets a server accept, and fasthttp would wait for more in silence.
type lineMender struct {
	in       io.Reader
	previous byte
	hasText  bool // The current line is not blank.
	done     bool // The blank line has passed.
}

func (m *lineMender) Read(b []byte) (int, error) {
	if m.done || len(b) < 2 {
		return m.in.Read(b)
	}
	n, err := m.in.Read(b[:len(b)/2])
	mended := b[:0]
	for _, c := range bytes.Clone(b[:n]) {
		if c == '\n' && !m.done {
			if m.previous != '\r' {
				mended = append(mended, '\r')
			}
			m.done, m.hasText = !m.hasText, false
		} else if c != '\r' {
			m.hasText = true
		}
		mended, m.previous = append(mended, c), c
	}
	return len(mended), err
}

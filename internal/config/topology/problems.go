package topology

import (
	"fmt"
	"strings"
)

// maxShown keeps one mistake, repeated on every line, from burying the first report of it.
const maxShown = 50

// Problem is one mistake in a file.
type Problem struct {
	Line  int    `json:"line,omitempty"` // from 1; zero if it concerns the whole file
	Cause string `json:"cause"`
}

// FileError lists what is wrong with an input file, in order of line.
type FileError struct {
	File     string
	Problems []Problem
}

func (e *FileError) Error() string {
	var lines []string
	for _, p := range e.Problems[:min(len(e.Problems), maxShown)] {
		if p.Line == 0 {
			lines = append(lines, fmt.Sprintf("%s: %s", e.File, p.Cause))
		} else {
			lines = append(lines, fmt.Sprintf("%s: line %d: %s", e.File, p.Line, p.Cause))
		}
	}
	if more := len(e.Problems) - maxShown; more > 0 {
		lines = append(lines, fmt.Sprintf("%s: and %d more problems", e.File, more))
	}
	return strings.Join(lines, "\n")
}

package placement

import (
	"fmt"
	"strings"
)

// Summary is the first few steps, in a line.
func (d Diff) Summary() string {
	const longest = 160 // in characters
	if len(d) == 0 {
		return "upkeep"
	}
	var line string
	for i, step := range d {
		text := strings.Join(strings.Fields(step.String()), " ")
		switch {
		case i == 0:
			line = fmt.Sprintf("%.*s", longest, text)
		case len(line)+len(text) > longest:
			return fmt.Sprintf("%s; and %d more", line, len(d)-i)
		default:
			line += "; " + text
		}
	}
	return line
}

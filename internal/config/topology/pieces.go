package topology

import (
	"bytes"
	"iter"
	"regexp"
	"slices"
)

// The YAML library has no stream of events. It builds a document's whole tree, at 170 bytes for each key
// and value, and at six times that for some shapes. So a large file is cut between the entries of its
// top-level lists, and each piece is made a document of its own. A piece that begins within a list
// gets a key to hold the rest of that list, and one that ends within brackets gets them closed.
//
// The cuts are found without parsing. One in a wrong place cannot change what is read: it leaves a quote or
// a bracket open, which the library refuses, or it continues what is no list, which join refuses.

// piece is one document.
type piece struct {
	text        []byte
	linesBefore int  // Adding this to one of its line numbers gives the file's.
	continues   bool // Its first key only holds more entries of the last list.
}

// cut is a place where an entry of a list begins, with what makes a document of either side.
type cut struct {
	at, line       int
	closer, opener string
}

// pieces cuts a file at the first chance after every so many bytes.
func pieces(data []byte, size int) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		last := cut{line: 1}
		upTo := func(next cut) piece {
			p := piece{text: data[last.at:next.at], linesBefore: last.line - 1, continues: last.at > 0}
			if p.continues {
				p.linesBefore-- // The opener is a line of its own.
			}
			if last.opener+next.closer != "" {
				p.text = slices.Concat([]byte(last.opener), p.text, []byte(next.closer))
			}
			return p
		}
		for next := range cuts(data) {
			if next.at-last.at >= size {
				if !yield(upTo(next)) {
					return
				}
				last = next
			}
		}
		yield(upTo(cut{at: len(data)}))
	}
}

var (
	documentStart = regexp.MustCompile(`^(?:%.*|---(?:\s+|$))`)
	topLevelKey   = regexp.MustCompile(`^["']?\w+["']?\s*:`)
	firstKey      = regexp.MustCompile(`^\{\s*(?:$|(?:["']?\w+["']?|<<)\s*:)`)
)

// outline is what cuts knows of the lines so far.
type outline struct {
	begun      bool
	bracketed  bool   // The whole document is in brackets.
	margin     []byte // This comes before each top-level key.
	afterKey   bool   // No line has followed the last top-level key.
	dashIndent int    // The entries of the present list are indented so far. It is negative outside such a list.
	previous   byte   // This is the last character that is no space, and in no comment.
}

// cuts yields every entry of the top-level lists but the first of each.
func cuts(data []byte) iter.Seq[cut] {
	return func(yield func(cut) bool) {
		o, start := outline{dashIndent: -1}, cut{line: 1}
		for line := range bytes.Lines(data) {
			if !o.take(withoutComment(line), start, yield) {
				return
			}
			start.at, start.line = start.at+len(line), start.line+1
		}
	}
}

// take yields the cuts within a line, which begins at start.
func (o *outline) take(line []byte, start cut, yield func(cut) bool) bool {
	text := bytes.TrimLeft(line, " \t")
	if !o.begun {
		text = text[len(documentStart.Find(text)):]
	}
	indent := len(line) - len(text)
	if len(text) == 0 {
		return true
	} else if !o.begun {
		o.begun, o.bracketed, o.margin = true, text[0] == '{', line[:indent]
	}
	dashed := text[0] == '-' && (len(text) == 1 || text[1] == ' ')
	opensList := dashed && o.afterKey
	switch o.afterKey = false; {
	case o.bracketed:
		return o.takeBrackets(line, cut{start.at, start.line, "\n]}", "{more: [\n"}, yield)
	case opensList:
		o.dashIndent = indent
	case dashed && indent == o.dashIndent:
		start.opener = string(o.margin) + "more:\n"
		return yield(start)
	case indent <= len(o.margin):
		o.afterKey, o.dashIndent = topLevelKey.Match(text), -1
	}
	return o.dashIndent >= 0 || o.takeBrackets(line, cut{start.at, start.line, "\n ]", string(o.margin) + "more: [\n"}, yield)
}

// takeBrackets yields each mapping that follows a comma, and so is an entry of a list.
func (o *outline) takeBrackets(line []byte, start cut, yield func(cut) bool) bool {
	const longestKey = 32
	for i, c := range line {
		if c == '{' && o.previous == ',' && firstKey.Match(line[i:min(i+longestKey, len(line))]) && !yield(cut{start.at + i, start.line, start.closer, start.opener}) {
			return false
		}
		if c != ' ' && c != '\t' {
			o.previous = c
		}
	}
	return true
}

// withoutComment also drops the end of the line. It may take part of a quoted text for a comment.
func withoutComment(line []byte) []byte {
	for i, c := range line {
		if c == '#' && (i == 0 || !isWordByte(line[i-1])) {
			line = line[:i]
			break
		}
	}
	return bytes.TrimRight(line, " \t\r\n")
}

func isWordByte(c byte) bool {
	return c >= '0' && c <= '9' || c >= 'A' && c <= 'Z' || c >= 'a' && c <= 'z'
}

// join adds the tree of a piece that continues a list to the tree of those before it.
func (b *builder) join(root, more node) {
	before, after := root.items(), more.items()
	if root.kind != mapping || len(before) == 0 || before[len(before)-1].kind != sequence || len(after) < 2 || after[1].kind != sequence {
		b.fail(more.Line()+1, "not valid YAML: this entry is not in a list under links or edges")
		return
	}
	b.add(before[len(before)-1], after[1].items()...)
	b.add(root, after[2:]...)
}

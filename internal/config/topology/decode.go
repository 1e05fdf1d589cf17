package topology

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// pieceBytes is about how much of a large YAML file the library reads at a time.
const pieceBytes = 64 << 10

// decode returns the root of the file's one document, or else why there is none.
func decode(data []byte) (*node, Problem) {
	if len(data) > MaxFileBytes {
		return nil, Problem{Cause: fmt.Sprintf("the file is larger than the limit of %d MiB", MaxFileBytes>>20)}
	}
	if !utf8.Valid(data) { // It may be UTF-16.
		var err error
		if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
			return nil, Problem{Cause: err.Error()}
		}
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	b := builder{anchors: map[string]node{}}
	var root *node
	switch count := marks(data); {
	case count > MaxValues:
		return nil, Problem{Cause: tooManyValues}
	case json.Valid(data) && utf8.Valid(data):
		root = b.fromJSON(data)
	case tagDirective.Match(data):
		return nil, Problem{Cause: "a topology has no use for a %TAG directive"}
	case count > MaxEntryValues:
		root = b.fromPieces(data, pieceBytes)
	default:
		root = b.fromPieces(data, len(data)+1)
	}
	return root, b.problem
}

// tagDirective would have the library copy a prefix of any length into every value. It begins a line.
var tagDirective = regexp.MustCompile(`(?:^|[\r\n\x{85}\x{2028}\x{2029}\x{FEFF}])%TAG[ \t]+!`)

// marks counts the characters that can begin a key, a value or a comment, so that a file with too many
// can be refused before memory is spent on them. A sound file has a separator for each quoted text, and for
// each alias, anchor or tag, but one that lacks its commas does not.
func marks(data []byte) (n int) {
	var quotes, sigils int
	for i, c := range data {
		switch c {
		case ',', ':', '[', '{':
			n++
		case '"', '\'':
			quotes++
		case '*', '&', '!':
			if i == 0 || data[i-1] != c { // A row of them is an ornament.
				sigils++
			}
		case '-', '?':
			if i+1 == len(data) || !isWordByte(data[i+1]) {
				n++
			}
		case '#':
			if i == 0 || data[i-1] != '#' {
				n++
			}
		}
	}
	return max(n, quotes/2, sigils)
}

// fromPieces reads YAML, in pieces of about the given size.
func (b *builder) fromPieces(data []byte, size int) (root *node) {
	for p := range pieces(data, size) {
		if marks(p.text) > MaxEntryValues {
			b.fail(p.linesBefore+1, "more than %d keys, values and comments follow without a new link or edge, which is the limit in YAML but not in valid JSON", MaxEntryValues)
			return nil
		}
		y, problem := decodeYAML(p.text, p.linesBefore)
		if y == nil {
			b.problem = problem
		} else if n := b.fromYAML(y, p.linesBefore); p.continues {
			b.join(*root, n)
		} else {
			root = &n
		}
		if !b.ok() {
			return nil
		}
	}
	return root
}

// bracketedStart matches the comments before a document in brackets, and then captures the start of its first line.
var bracketedStart = regexp.MustCompile(`\A(?:[ \t]*(?:#.*)?\r?\n)*([ \t]*[\[{])`)

// decodeYAML gives the lines of a problem as the file has them.
func decodeYAML(data []byte, linesBefore int) (*yaml.Node, Problem) {
	// A document that begins with a bracket might be one long key, so the library would hold all of its
	// tokens, at four times the tree's size. After a document marker it cannot be a key.
	start := bracketedStart.FindSubmatchIndex(data)
	if start != nil {
		data = slices.Concat(data[:start[2]], []byte("--- "), data[start[2]:])
	}
	var root *yaml.Node
	loader, err := yaml.NewLoader(bytes.NewReader(data), yaml.WithV3Defaults(), yaml.WithPlugin(anyAlias{}))
	if err != nil {
		return nil, Problem{Cause: err.Error()}
	}
	for {
		var doc yaml.Node
		switch err := loader.Load(&doc); {
		case errors.Is(err, io.EOF):
			return root, Problem{Cause: "the file is empty; it needs max_ttl, links and edges"}
		case err != nil:
			problem := syntaxProblem(data, start != nil, linesBefore, err)
			problem.Line += linesBefore
			return nil, problem
		case doc.Content[0].Tag == "!!null":
		case root != nil:
			return nil, Problem{Line: doc.Line + linesBefore, Cause: "a second document starts here; a topology is one"}
		default:
			root = doc.Content[0]
		}
	}
}

func syntaxProblem(data []byte, bracketed bool, linesBefore int, err error) Problem {
	e, ok := errors.AsType[*yaml.LoadError](err)
	switch {
	case !ok:
		return Problem{Cause: "not valid YAML or JSON: " + err.Error()}
	case e.Stage == yaml.ReaderStage: // which knows only the offset
		line := 1 + bytes.Count(data[:min(e.Mark.Index, len(data))], []byte("\n"))
		return Problem{Line: line, Cause: "not text in UTF-8, nor in UTF-16 with a byte order mark: " + e.Message}
	case e.Stage == yaml.ScannerStage && !bracketed && indentedByTab(data, e.Mark.Line):
		return Problem{Line: e.Mark.Line, Cause: "not valid YAML, which is indented with spaces, never tabs"}
	case bytes.HasPrefix(lineOf(data, e.Mark.Line), []byte("```")):
		return Problem{Line: e.Mark.Line, Cause: "not valid YAML or JSON: remove this Markdown fence"}
	case bracketed && slashComment.Match(data):
		line := 1 + bytes.Count(data[:slashComment.FindIndex(data)[1]], []byte("\n"))
		return Problem{Line: line, Cause: "not valid YAML or JSON: a comment begins with #, not with a slash"}
	case bytes.Contains(data, gluedKey): // the library notices it only on a later line
		before, _, _ := bytes.Cut(data, gluedKey)
		line := 1 + bytes.Count(before, []byte("\n"))
		return Problem{Line: line, Cause: "not valid YAML or JSON: a colon is followed by a no-break space; type a plain one"}
	case e.ContextMark.Line > 0 && e.ContextMark.Line != e.Mark.Line:
		return Problem{Line: e.Mark.Line, Cause: fmt.Sprintf("not valid YAML or JSON: %s, %s from line %d", e.Message, e.ContextMsg, e.ContextMark.Line+linesBefore)}
	}
	return Problem{Line: e.Mark.Line, Cause: "not valid YAML or JSON: " + e.Message}
}

var slashComment = regexp.MustCompile(`\s/[/*]`)

// gluedKey comes of copying from a web page.
var gluedKey = []byte(":\u00a0")

// lineOf counts from one, and is empty outside the text.
func lineOf(data []byte, line int) []byte {
	for text := range bytes.Lines(data) {
		if line--; line == 0 {
			return text
		}
	}
	return nil
}

func indentedByTab(data []byte, line int) bool {
	return bytes.HasPrefix(bytes.TrimLeft(lineOf(data, line), " "), []byte("\t"))
}

package topology

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decode returns the root of the file's one document, or else why there is none.
func decode(data []byte) (*yaml.Node, Problem) {
	if len(data) > MaxFileBytes {
		return nil, Problem{Cause: fmt.Sprintf("the file is larger than the limit of %d MiB", MaxFileBytes>>20)}
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	switch {
	case err != nil:
		return nil, Problem{Cause: err.Error()}
	case separators(data) > MaxValues:
		return nil, Problem{Cause: fmt.Sprintf("the file has more than the limit of %d keys and values", MaxValues)}
	case json.Valid(data) && utf8.Valid(data):
		return decodeJSON(data)
	}
	return decodeYAML(data)
}

// separators counts the marks that can begin a key or a value. A tree takes about 180 bytes for each, so
// they are counted before it is built.
func separators(data []byte) (n int) {
	for _, mark := range []string{",", ":", "[", "{", "? ", "?\n", "?\r", "?\t", "- ", "-\n", "-\r", "-\t"} {
		n += bytes.Count(data, []byte(mark))
	}
	return n
}

// decodeJSON builds the tree that YAML would give. YAML's reader refuses some valid JSON, such as
// an escaped character from beyond the Basic Multilingual Plane.
func decodeJSON(data []byte) (*yaml.Node, Problem) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	document := &yaml.Node{}
	open, line, read := []*yaml.Node{document}, 1, int64(0)
	for len(open) > 1 || len(document.Content) == 0 {
		token, err := decoder.Token()
		if err != nil {
			return nil, Problem{Line: line, Cause: "not valid JSON: " + err.Error()}
		}
		line, read = line+bytes.Count(data[read:decoder.InputOffset()], []byte("\n")), decoder.InputOffset()
		if token == json.Delim(']') || token == json.Delim('}') {
			open = open[:len(open)-1]
			continue
		}
		n, parent := jsonNode(token, line), open[len(open)-1]
		if parent.Content = append(parent.Content, n); n.Kind != yaml.ScalarNode {
			open = append(open, n)
		}
	}
	return document.Content[0], Problem{}
}

func jsonNode(token json.Token, line int) *yaml.Node {
	n := &yaml.Node{Kind: yaml.ScalarNode, Line: line}
	switch v := token.(type) {
	case json.Delim:
		if n.Kind = yaml.SequenceNode; v == '{' {
			n.Kind = yaml.MappingNode
		}
	case string:
		n.Value = v
	case json.Number:
		n.Value = v.String()
	case bool:
		n.Value = strconv.FormatBool(v)
	default:
		n.Tag, n.Value = "!!null", "null"
	}
	return n
}

// bracketedStart matches the comments before a document in brackets, and then captures the start of its first line.
var bracketedStart = regexp.MustCompile(`\A(?:[ \t]*(?:#.*)?\r?\n)*([ \t]*[\[{])`)

func decodeYAML(data []byte) (*yaml.Node, Problem) {
	// A document that begins with a bracket might be one long key, so the library would hold all of its
	// tokens, at four times the tree's size. After a document marker it cannot be a key.
	start := bracketedStart.FindSubmatchIndex(data)
	if start != nil {
		data = slices.Concat(data[:start[2]], []byte("--- "), data[start[2]:])
	}
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var doc yaml.Node
		switch err := decoder.Decode(&doc); {
		case errors.Is(err, io.EOF):
			return root, Problem{Cause: "the file is empty; it needs max_ttl, links and edges"}
		case err != nil:
			return nil, syntaxProblem(data, start != nil, err)
		case doc.Content[0].Tag == "!!null":
		case root != nil:
			return nil, Problem{Line: doc.Line, Cause: "a second document starts here; a topology is one"}
		default:
			root = doc.Content[0]
		}
	}
}

func syntaxProblem(data []byte, bracketed bool, err error) Problem {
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
		return Problem{Line: e.Mark.Line, Cause: fmt.Sprintf("not valid YAML or JSON: %s, %s from line %d", e.Message, e.ContextMsg, e.ContextMark.Line)}
	}
	return Problem{Line: e.Mark.Line, Cause: "not valid YAML or JSON: " + e.Message}
}

var slashComment = regexp.MustCompile(`\s/[/*]`)

// gluedKey comes of copying from a web page.
var gluedKey = []byte(":\u00a0")

// lineOf counts from one, and is empty outside the text.
func lineOf(data []byte, line int) []byte {
	if lines := bytes.SplitN(data, []byte("\n"), line+1); line > 0 && line <= len(lines) {
		return lines[line-1]
	}
	return nil
}

func indentedByTab(data []byte, line int) bool {
	return bytes.HasPrefix(bytes.TrimLeft(lineOf(data, line), " "), []byte("\t"))
}

package topology

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

// node is a key or a value of a file. It takes a fifth of the memory of the YAML library's own.
type node struct {
	text     string
	children *[]node // An alias shares them with its anchor. A mapping's are keys and values in turn.
	line     int32
	kind     kind
	bare     bool // It is YAML without quotes.
}

type kind uint8

const (
	scalar kind = iota
	null
	mergeKey
	longText // Its text is left out, as aliases could have it read millions of times.
	sequence
	mapping
)

const (
	// These are well above every limit on a single value, and on a list or mapping.
	maxTextBytes = 1024
	maxChildren  = 2 * MaxLinks

	// maxAnchors bounds the table of anchors, whose entries take more memory than the values do.
	maxAnchors = 200_000
)

// Line counts from one.
func (n *node) Line() int { return int(n.line) }

func (n *node) items() []node {
	if n.children == nil {
		return nil
	}
	return *n.children
}

// builder makes a tree, and keeps the first problem that it meets.
type builder struct {
	anchors map[string]node
	values  int
	problem Problem
}

func (b *builder) fail(line int, format string, args ...any) {
	if b.ok() {
		b.problem = Problem{Line: line, Cause: fmt.Sprintf(format, args...)}
	}
}

func (b *builder) ok() bool { return b.problem.Cause == "" }

func (b *builder) newNode(k kind, text string, line int) node {
	if b.values++; b.values > MaxValues {
		b.fail(0, "%s", tooManyValues)
	}
	n := node{kind: k, line: int32(line)}
	switch {
	case k >= sequence:
		n.children = new([]node)
	case len(text) > maxTextBytes:
		n.kind, n.text = longText, strings.Clone(text[:maxTextBytes/16])
	default:
		n.text = text
	}
	return n
}

var tooManyValues = fmt.Sprintf("the file has more than the limit of %d keys and values", MaxValues)

func (b *builder) add(parent node, children ...node) {
	if len(*parent.children)+len(children) > maxChildren {
		b.fail(parent.Line(), "the list or mapping that starts here is too long; the longest limit is that of %d links", MaxLinks)
		return
	}
	*parent.children = append(*parent.children, children...)
}

// fromJSON reads valid JSON into the tree that YAML would give. YAML's reader refuses some valid JSON,
// such as an escaped character from beyond the Basic Multilingual Plane.
func (b *builder) fromJSON(data []byte) *node {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	document := node{children: new([]node)}
	open, line, read := []node{document}, 1, int64(0)
	for b.ok() && (len(open) > 1 || len(document.items()) == 0) {
		token, err := decoder.Token()
		line, read = line+bytes.Count(data[read:decoder.InputOffset()], []byte("\n")), decoder.InputOffset()
		switch parent := open[len(open)-1]; {
		case err != nil:
			b.fail(line, "not valid JSON: %v", err)
		case token == json.Delim(']') || token == json.Delim('}'):
			if open = open[:len(open)-1]; cap(parent.items()) > len(parent.items()) {
				*parent.children = slices.Clone(parent.items())
			}
		default:
			k, text := jsonValue(token)
			n := b.newNode(k, text, line)
			if b.add(parent, n); k >= sequence {
				open = append(open, n)
			}
		}
	}
	if !b.ok() {
		return nil
	}
	return &document.items()[0]
}

func jsonValue(token json.Token) (kind, string) {
	switch v := token.(type) {
	case json.Delim:
		if v == '{' {
			return mapping, ""
		}
		return sequence, ""
	case string:
		return scalar, v
	case json.Number:
		return scalar, v.String()
	case bool:
		return scalar, strconv.FormatBool(v)
	}
	return null, "null"
}

// fromYAML converts the library's tree of a piece, whose lines are so many short of the file's.
func (b *builder) fromYAML(y *yaml.Node, linesBefore int) node {
	line := y.Line + linesBefore
	if y.Kind == yaml.AliasNode {
		n, known := b.anchors[y.Value]
		if b.values++; !known {
			b.fail(line, "not valid YAML: no anchor &%.40s comes before this alias", y.Value)
		}
		n.line = int32(line)
		return n
	}
	n := b.newNode(yamlKind(y), y.Value, line)
	n.bare = y.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) == 0
	if y.Anchor != "" {
		if b.anchors[y.Anchor] = n; len(b.anchors) > maxAnchors {
			b.fail(line, "the file has more than the limit of %d anchors", maxAnchors)
		}
	}
	if n.children != nil {
		*n.children = make([]node, 0, len(y.Content))
	}
	for _, child := range y.Content {
		b.add(n, b.fromYAML(child, linesBefore))
	}
	return n
}

func yamlKind(y *yaml.Node) kind {
	switch {
	case y.Kind == yaml.SequenceNode:
		return sequence
	case y.Kind == yaml.MappingNode:
		return mapping
	case y.Tag == "!!null":
		return null
	case y.Tag == "!!merge":
		return mergeKey
	}
	return scalar
}

// anyAlias has the library accept every alias. The builder looks them up, since an anchor may be in an earlier piece.
type anyAlias struct{}

func (a anyAlias) NewAliasDataContext(yaml.AliasDataServices) (yaml.AliasDataContext, error) {
	return a, nil
}

func (anyAlias) BeginDocument() error                  { return nil }
func (anyAlias) EndDocument() error                    { return nil }
func (anyAlias) DefineAnchor(string, *yaml.Node) error { return nil }

func (anyAlias) ResolveAlias(string) (*yaml.Node, bool, error) {
	return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str"}, true, nil
}

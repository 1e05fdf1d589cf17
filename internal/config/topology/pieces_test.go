package topology

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// styles are one network, as people and programs write it.
var styles = map[string]string{
	"block": `%YAML 1.1
---
max_ttl: 4h  # a, {id: no}
links:
  - {id: &a a, capacity: 1G}
  # - {id: gone, capacity: 1G}

  - id: b
    capacity: 1G
    labels:
      note: >-
        - one, {id: two}
  -
    id: c
    capacity: 1G
edges:
- &first
  id: e1
  paths:
    p:
    - *a
    - b
- {id: e2, <<: *first}
`,
	"indented": "  max_ttl: 4h\r\n  links:\r\n  - {id: a, capacity: 1G}\r\n  - {id: b, capacity: 1G}\r\n  edges:\r\n    - id: e1\r\n    - id: e2\r\n",
	"lists in brackets": `links: [
  {id: a, capacity: 1G}, # , {id: gone, capacity: 1G},
  {id: b, capacity: 1G}, {id: c,
    capacity: 1G},
]
edges: [{id: e1}, {id: e2, paths: {p: [a, b]}}]
max_ttl: 4h
`,
	"all in brackets": `# A comment.
{"max_ttl":"4h","links":[{"id":"a","capacity":"1G"},{"id":"b","capacity":"1G"}],
 "edges": [
  {
    "id": "e1"
  },
  {
    "id": "e2",
  },
]}`,
}

// outlineOf shows a tree's values with their lines. Aliases can make a tree endless, so it stops at a depth.
func outlineOf(n *node, depth int) string {
	text := fmt.Sprintf("%d:%d:%q", n.kind, n.line, n.text)
	for i := 0; i < len(n.items()) && depth < 6; i++ {
		text += "(" + outlineOf(&n.items()[i], depth+1) + ")"
	}
	return text
}

func readInPieces(text string, size int) (string, Problem) {
	b := builder{anchors: map[string]node{}}
	if root := b.fromPieces([]byte(text), size); root != nil {
		return outlineOf(root, 0), Problem{}
	}
	return "", b.problem
}

func TestEveryStyleIsCutAndReadsTheSame(t *testing.T) {
	for name, text := range styles {
		if _, err := Parse(name, []byte(text)); err != nil {
			t.Fatal(err)
		}
		count := 0
		for range pieces([]byte(text), 1) {
			count++
		}
		want, _ := readInPieces(text, len(text))
		if got, problem := readInPieces(text, 1); got != want || count < 3 {
			t.Errorf("%s in %d pieces: %v\n%s\nwant\n%s", name, count, problem, got, want)
		}
	}
}

func TestACutNeverChangesWhatIsRead(t *testing.T) {
	scraps := []string{"\n", " ", "  ", "- ", "\n- ", "\n  - ", "#", " #", `"`, "'", "[", "]", "{", "}", ", {id: x}", ",", ": ", "|\n", "\n---\n", "\n...\n", "\r", "\nedges:\n"}
	for name, text := range styles {
		random := rand.New(rand.NewPCG(1, uint64(len(name))))
		for range 3000 {
			changed := text
			for range 1 + random.IntN(3) {
				at := random.IntN(len(changed))
				changed = changed[:at] + scraps[random.IntN(len(scraps))] + changed[min(at+random.IntN(3), len(changed)):]
			}
			want, problem := readInPieces(changed, len(changed)+1)
			// The library also takes a lone carriage return for the end of a line, so the numbers may differ after one.
			if got, _ := readInPieces(changed, 1); got != "" && got != want && (want == "" || !strings.Contains(changed, "\r")) {
				t.Fatalf("%s\nreads as\n%s\nwant %v\n%s", changed, got, problem, want)
			}
		}
	}
}

func TestAMistakeInALaterPieceGivesItsLine(t *testing.T) {
	if _, problem := readInPieces(strings.Replace(styles["block"], "    id: c", "\tid: c", 1), 1); problem.Line != 14 {
		t.Errorf("got %+v", problem)
	}
}

func TestCostlyShapesAreRefusedCheaply(t *testing.T) {
	const many = 4_000_000
	for cause, text := range map[string]string{
		"without a new link or edge": "edges:\n- [" + strings.Repeat("a,", many) + "]",
		"4500000 keys and values":    strings.Repeat("#\n\n", 2*many),
		"is too long":                "[" + strings.Repeat("1,", many) + "1]",
		"%TAG":                       "%TAG ! " + strings.Repeat("x", 1<<20) + "\n--- [" + strings.Repeat("!a a,", 10_000) + "]",
		"longer than 1024 bytes":     edited("[core-1]", "[&a "+strings.Repeat("x", 1<<20)+strings.Repeat(", *a", 60)+"]"),
	} {
		data := []byte(text)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse("t.yaml", data)
		runtime.ReadMemStats(&after)
		if spent := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || !strings.Contains(err.Error(), cause) || spent > 100 {
			t.Errorf("want %q; got %.200v for %d MiB", cause, err, spent)
		}
	}
}

func TestAddressesAreReadFromAnyListOfEdges(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	if err := os.WriteFile(path, []byte(`{"other":1,"edges":[{"id":"e1","api":"http://127.0.0.1:1"},{"ID":"e2","region":"north","api":null}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	want := []Edge{{ID: "e1", API: "http://127.0.0.1:1"}, {ID: "e2", Region: "north"}}
	if got, err := LoadAddresses(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// Package schema writes the structs that nodes send and store as a .proto file, so that buf can tell
// whether a change would break an earlier release, and so that any protobuf tool can read their data.
package schema

import (
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"headroom/internal/core/codec"
)

// Proto returns a file with a message for each root, given as a pointer, and for every struct that those hold.
func Proto(pkg string, roots ...any) string {
	layouts := layoutsOf(roots)
	var b strings.Builder
	fmt.Fprintf(&b, "// Code generated from Go structs by verify/schema. DO NOT EDIT.\n\nsyntax = \"proto3\";\n\npackage %s;\n", pkg)
	for _, name := range slices.Sorted(maps.Keys(layouts)) {
		fmt.Fprintf(&b, "\nmessage %s {\n", name)
		for _, f := range layouts[name].Fields {
			fmt.Fprintf(&b, "  %s%s %s = %d;%s\n", labels[f.Count], typeName(f), f.Name, f.Number, unitOf(f))
		}
		b.WriteString("}\n")
	}
	return b.String()
}

func layoutsOf(roots []any) map[string]*codec.Layout {
	layouts := map[string]*codec.Layout{}
	for _, root := range roots {
		collect(layouts, codec.LayoutOf(reflect.TypeOf(root).Elem()))
	}
	return layouts
}

func collect(layouts map[string]*codec.Layout, l *codec.Layout) {
	name := messageName(l.Type)
	if other, ok := layouts[name]; ok && other.Type != l.Type {
		panic(fmt.Sprintf("%v and %v would both be the message %s", other.Type, l.Type, name))
	}
	layouts[name] = l
	for _, f := range l.Fields {
		if f.Kind == codec.Struct {
			collect(layouts, f.Layout)
		}
	}
}

var (
	labels     = [...]string{codec.One: "", codec.Optional: "optional ", codec.Repeated: "repeated ", codec.Fixed: "repeated "}
	importPath = regexp.MustCompile(`[\w/]+/`)
	word       = regexp.MustCompile(`\w+`)
)

// messageName makes PlanEntryPlanNode of plan.Entry[plan.Node].
func messageName(t reflect.Type) (name string) {
	for _, w := range word.FindAllString(importPath.ReplaceAllString(t.String(), ""), -1) {
		name += strings.ToUpper(w[:1]) + w[1:]
	}
	return name
}

func typeName(f *codec.Field) string {
	switch f.Kind {
	case codec.Bool:
		return "bool"
	case codec.Unsigned:
		return fmt.Sprint("uint", max(32, f.Type.Bits()))
	case codec.Signed:
		return fmt.Sprint("sint", max(32, f.Type.Bits()))
	case codec.Float:
		return "double"
	case codec.String:
		return "string"
	case codec.Struct:
		return messageName(f.Type)
	default:
		return "bytes"
	}
}

// unitOf names the Go type where that says more than protobuf's.
func unitOf(f *codec.Field) string {
	if f.Kind == codec.Struct || f.Type.PkgPath() == "" {
		return ""
	}
	return " // " + f.Type.String()
}

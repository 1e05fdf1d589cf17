package main

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func (o output) decoder(m *protogen.Message) {
	o.line("\nfunc (r *plainReader) %s(m *%s) {\nvar seen fieldSet", methodOf(m), m.GoIdent)
	o.line("for more := r.open('{', '}'); more; more = r.next('}') {\nswitch string(r.key()) {")
	for _, f := range m.Fields {
		names := slices.Compact([]string{strconv.Quote(f.Desc.JSONName()), strconv.Quote(f.Desc.TextName())})
		o.line("case %s:\nr.once(&seen, 1<<%d)", strings.Join(names, ", "), placeOf(f))
		if f.Desc.IsList() {
			o.line("for more := r.open('[', ']'); more; more = r.next(']') {")
		}
		if o.value(f, "r.%s(v)"); f.Desc.IsList() {
			o.line("}")
		}
	}
	o.line("default:\nr.decline()\n}\n}\n}")
}

func (o output) wireDecoder(m *protogen.Message) {
	o.line("\nfunc (r *wireReader) %s(m *%s) {\nvar seen fieldSet\nfor r.more() {\nswitch r.key() {", methodOf(m), m.GoIdent)
	for _, f := range m.Fields {
		kind := protowire.VarintType
		if f.Message != nil || f.Desc.Kind() == protoreflect.StringKind {
			kind = protowire.BytesType
		}
		if protowire.SizeTag(f.Desc.Number()) > 1 || f.Desc.IsPacked() {
			panic(fmt.Sprint("wireReader reads no long keys or packed lists, which are needed for ", f.Desc.FullName()))
		}
		if o.line("case %d<<3 | %d:", f.Desc.Number(), kind); !f.Desc.IsList() {
			o.line("r.once(&seen, 1<<%d)", placeOf(f))
		}
		o.value(f, "outer := r.enter()\nr.%s(v)\nr.leave(outer)")
	}
	o.line("default:\nr.decline()\n}\n}\n}")
}

// placeOf is the same for the fields of a oneof, which exclude one another as a field does itself.
func placeOf(f *protogen.Field) int {
	if inOneof(f) {
		f = f.Oneof.Fields[0]
	}
	return f.Desc.Index()
}

// value reads one value of a field into m. The format is for reading a message into v.
func (o output) value(f *protogen.Field, readMessage string) {
	kind := f.Desc.Kind().String()
	switch name := f.Desc.Name(); {
	case f.Message != nil:
		kind = o.QualifiedGoIdent(f.Message.GoIdent)
		o.line("v := %s\n"+readMessage, o.take(kind), methodFor(f))
		kind = "*" + kind
	case name == "id", name == "owner":
		o.line("v := r.arena.passing(r.bytes())")
	case kind == "string":
		o.line("v := r.arena.name(r.bytes())")
	default:
		o.line("v := r.%s()", kind)
	}
	switch {
	case f.Desc.IsList():
		o.line("m.%s = r.arena.%s(m.%[1]s, v)", f.GoName, o.use("extend", slab{kind, true}))
	case inOneof(f):
		o.line("one := %s\none.%s, m.%s = v, one", o.take(o.QualifiedGoIdent(f.GoIdent)), f.GoName, f.Oneof.GoName)
	case f.Desc.HasPresence() && f.Message == nil:
		o.line("m.%s = %s\n*m.%[1]s = v", f.GoName, o.take(kind))
	default:
		o.line("m.%s = v", f.GoName)
	}
}

// slab is a part of the arena.
type slab struct {
	kind  string
	lists bool
}

func (o output) take(kind string) string { return "r.arena." + o.use("new", slab{kind: kind}) + "()" }

// use returns the name of the arena's method for a slab.
func (o output) use(verb string, s slab) string {
	name := s.kind[strings.Index(s.kind, ".")+1:]
	name = verb + strings.ToUpper(name[:1]) + name[1:]
	o.slabs[name] = s
	return name
}

func (o output) arena() {
	methods := slices.Sorted(maps.Keys(o.slabs))
	o.line("\ntype slabs struct {")
	for _, method := range methods {
		o.line("%sIn slab[%s]", method, o.slabs[method].kind)
	}
	o.line("}\n\nfunc (s *slabs) clearSlabs() {")
	for _, method := range methods {
		o.line("s.%sIn.clear()", method)
	}
	o.line("}")
	for _, method := range methods {
		format := "\nfunc (a *Arena) %s() *%s {\nif a == nil {\nreturn new(%[2]s)\n}\na.items++\nreturn a.%[1]sIn.take()\n}"
		if o.slabs[method].lists {
			format = "\nfunc (a *Arena) %s(list []%s, v %[2]s) []%[2]s {\nif a == nil {\nreturn append(list, v)\n}\na.items++\nreturn a.%[1]sIn.extend(list, v)\n}"
		}
		o.line(format, method, o.slabs[method].kind)
	}
}

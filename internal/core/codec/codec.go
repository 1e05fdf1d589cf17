// Package codec encodes the core's own structs as Protocol Buffers, so that each message is defined once
// and keeps its real types. A field's tag gives its number:
//
//	type Amount struct {
//		Link unit.LinkID `pb:"1"`
//		Kbps unit.Kbps   `pb:"2"`
//	}
//
// Every exported field has a number, or `pb:"-"` if it is not encoded. Any other is encoded if it has one.
// A field may be a bool, an integer,
// a float64, a string, a slice or array of bytes, or a struct; a pointer to one of those; a slice of either; or an array of numbers.
// Zero values take no room, an empty slice comes back nil, and equal values have equal encodings.
//
// A field that is added later also has a tag such as `since:"6"`, and stays zero until the cluster runs at that feature version.
// See journal/schema.md.
package codec

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrUnknown marks data that has a field which this program lacks.
var ErrUnknown = errors.New("a later release of headroom wrote it")

// Marshal encodes a struct, given a pointer to it.
func Marshal(v any) []byte { return Append(nil, v) }

// Append is Marshal onto b.
func Append(b []byte, v any) []byte {
	value := reflect.ValueOf(v).Elem()
	return LayoutOf(value.Type()).append(b, value)
}

// Unmarshal sets the struct that v points to, which then does not refer to b. It fails with ErrUnknown
// rather than drop a field.
func Unmarshal(b []byte, v any) error { return decoder{}.unmarshal(b, v) }

// Borrow is Unmarshal for a struct that is used again. Its slices of bytes then refer to b. It must be zero,
// but its lists may have room, which must be zero too.
func Borrow(b []byte, v any) error {
	value := reflect.ValueOf(v).Elem()
	return decoder{borrow: true}.fields(b, LayoutOf(value.Type()), value)
}

// Skim is Unmarshal for a reader that only shows what it reads. It skips the fields that it does not know.
func Skim(b []byte, v any) error { return decoder{skim: true}.unmarshal(b, v) }

// Kind is how one value is encoded.
type Kind uint8

// The kinds. Those up to Float are packed when they are repeated.
const (
	Bool Kind = iota
	Unsigned
	Signed
	Float
	String
	Bytes
	ByteArray
	Struct
)

func (k Kind) packs() bool { return k <= Float }

func (k Kind) wireType() protowire.Type {
	switch k {
	case Bool, Unsigned, Signed:
		return protowire.VarintType
	case Float:
		return protowire.Fixed64Type
	default:
		return protowire.BytesType
	}
}

// Count is how many values a field holds.
type Count uint8

// The counts.
const (
	One      Count = iota
	Optional       // The field is a pointer.
	Repeated       // The field is a slice.
	Fixed          // The field is an array of numbers. Its last zeros are left out, so it can grow.
)

// Layout is how a struct is encoded.
type Layout struct {
	Type   reflect.Type
	Fields []*Field // Sorted by number.

	byNumber []*Field
}

// Field is one field of a Layout.
type Field struct {
	Name   string
	Number protowire.Number
	Count  Count
	Kind   Kind
	Type   reflect.Type // This is the type of one value.
	Layout *Layout      // Set for a Struct.
	Since  uint32       // The feature version that added the field, or zero if the first had it.

	index    int
	private  bool
	tag      uint64
	latest   uint32 // This is the highest Since of the field and of all within it.
	indirect bool   // The slice holds pointers, none of them nil.
}

// In returns the field of a struct, so that it can be set.
func (f *Field) In(v reflect.Value) reflect.Value {
	value := v.Field(f.index)
	if f.private {
		return reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Elem()
	}
	return value
}

const maxNumber = 2047 // A tag then fits two bytes.

var layouts sync.Map

// LayoutOf panics if the struct cannot be encoded, which is a mistake in the program. No struct may contain itself.
func LayoutOf(t reflect.Type) *Layout {
	if l, ok := layouts.Load(t); ok {
		return l.(*Layout)
	}
	l := &Layout{Type: t}
	for f := range t.Fields() {
		if tag := f.Tag.Get("pb"); (f.IsExported() || f.Anonymous || tag != "") && tag != "-" {
			l.add(f)
		}
	}
	slices.SortFunc(l.Fields, func(a, b *Field) int { return int(a.Number - b.Number) })
	layouts.Store(t, l)
	return l
}

func (l *Layout) add(from reflect.StructField) {
	number, err := strconv.Atoi(from.Tag.Get("pb"))
	if err != nil || number < 1 || number > maxNumber || l.field(protowire.Number(number)) != nil {
		panic(fmt.Sprintf("%v.%s needs a pb tag with a number of its own, from 1 to %d", l.Type, from.Name, maxNumber))
	}
	f := &Field{Name: strings.ToUpper(from.Name[:1]) + from.Name[1:], private: !from.IsExported() && !from.Anonymous, Number: protowire.Number(number), Type: from.Type, index: from.Index[0]}
	switch t := from.Type; {
	case t.Kind() == reflect.Pointer:
		f.Count, f.Type = Optional, t.Elem()
	case t.Kind() == reflect.Array && t.Elem().Kind() != reflect.Uint8:
		f.Count, f.Type = Fixed, t.Elem()
	case t.Kind() == reflect.Slice && t.Elem().Kind() != reflect.Uint8:
		f.Count, f.Type, f.indirect = Repeated, t.Elem(), t.Elem().Kind() == reflect.Pointer
		if f.indirect {
			f.Type = f.Type.Elem()
		}
	}
	if since, added := from.Tag.Lookup("since"); added {
		if _, err := fmt.Sscan(since, &f.Since); err != nil {
			panic(fmt.Sprintf("the since tag of %v.%s is no feature version", l.Type, f.Name))
		}
	}
	var ok bool
	if f.Kind, ok = kindOf(f.Type); !ok || f.Count == Fixed && !f.Kind.packs() {
		panic(fmt.Sprintf("%v.%s is a %v, which cannot be encoded", l.Type, f.Name, from.Type))
	}
	if f.latest = f.Since; f.Kind == Struct {
		f.Layout = LayoutOf(f.Type)
		for _, inner := range f.Layout.Fields {
			f.latest = max(f.latest, inner.latest)
		}
	}
	f.tag = protowire.EncodeTag(f.Number, f.Kind.wireType())
	if f.Count == Repeated || f.Count == Fixed {
		f.tag = protowire.EncodeTag(f.Number, protowire.BytesType)
	}
	l.Fields = append(l.Fields, f)
	l.byNumber = append(l.byNumber, make([]*Field, max(0, number+1-len(l.byNumber)))...)
	l.byNumber[number] = f
}

func (l *Layout) field(n protowire.Number) *Field {
	if int(n) < len(l.byNumber) {
		return l.byNumber[n]
	}
	return nil
}

func kindOf(t reflect.Type) (Kind, bool) {
	switch t.Kind() {
	case reflect.Bool:
		return Bool, true
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return Unsigned, true
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return Signed, true
	case reflect.Float64:
		return Float, true
	case reflect.String:
		return String, true
	case reflect.Slice:
		return Bytes, t.Elem().Kind() == reflect.Uint8
	case reflect.Array:
		return ByteArray, t.Elem().Kind() == reflect.Uint8
	case reflect.Struct:
		return Struct, true
	default:
		return 0, false
	}
}

// Since returns the latest feature version that added a field which is set in a struct, given a pointer to it.
// A program that supports less could not decode it.
func Since(v any) uint32 {
	value := reflect.ValueOf(v).Elem()
	return LayoutOf(value.Type()).since(value)
}

func (l *Layout) since(v reflect.Value) (latest uint32) {
	for _, f := range l.Fields {
		value := v.Field(f.index)
		if f.latest <= latest || value.IsZero() || f.Count == Repeated && value.Len() == 0 {
			continue
		}
		switch latest = max(latest, f.Since); {
		case f.Kind != Struct:
		case f.Count == Repeated:
			for i := range value.Len() {
				latest = max(latest, f.Layout.since(reflect.Indirect(value.Index(i))))
			}
		default:
			latest = max(latest, f.Layout.since(reflect.Indirect(value)))
		}
	}
	return latest
}

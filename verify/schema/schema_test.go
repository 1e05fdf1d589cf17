package schema

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"testing"

	"headroom/internal/core/plan"
)

//go:embed released/internal.proto
var released string

// ungated lists the fields that a schema lacks, unless they name a later feature version than it does, and one that is supported.
func ungated(t *testing.T, schema string, supported plan.Features, roots ...any) (fields []string) {
	var version uint32
	if _, err := fmt.Sscanf(schema, versionLine, &version); err != nil {
		t.Fatal(err)
	}
	for name, l := range layoutsOf(roots) {
		_, message, _ := strings.Cut(schema, "message "+name+" {")
		message, _, _ = strings.Cut(message, "}")
		for _, f := range l.Fields {
			gated := f.Since > version && f.Since <= uint32(supported)
			if !gated && !strings.Contains(message, fmt.Sprintf(" = %d;", f.Number)) {
				fields = append(fields, fmt.Sprint(l.Type, ".", f.Name))
			}
		}
	}
	slices.Sort(fields)
	return fields
}

func TestEveryNewFieldIsBehindAFeatureVersion(t *testing.T) {
	for _, field := range ungated(t, released, plan.SupportedFeatures, roots()...) {
		t.Errorf("the last release cannot read %s: give it a since tag with the next feature version, and set it only if the plan allows that", field)
	}
}

func TestAFieldWithoutItsVersionIsFound(t *testing.T) {
	type grown struct {
		Old      int `pb:"1"`
		Gated    int `pb:"2" since:"6"`
		Untagged int `pb:"3"`
		Early    int `pb:"4" since:"5"`
		Late     int `pb:"5" since:"7"`
	}
	got := ungated(t, fmt.Sprintf(versionLine, 5)+"message SchemaGrown {\n  sint64 Old = 1;\n}\n", 6, new(grown))
	if want := []string{"schema.grown.Early", "schema.grown.Late", "schema.grown.Untagged"}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

package access

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"headroom/internal/core/plan"
)

// The protobuf registry has every service that this package imports, whether or not anybody has thought of it here.
func TestEveryMethodHasARuleOfItsShape(t *testing.T) {
	shapes := map[string]Shape{}
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				m, shape := service.Methods().Get(j), Unary
				if m.IsStreamingClient() {
					shape = TwoWay
				} else if m.IsStreamingServer() {
					shape = Feed
				}
				shapes[fmt.Sprintf("/%s/%s", service.FullName(), m.Name())] = shape
			}
		}
		return true
	})
	for path, shape := range shapes {
		if rule, known := Of(path); !known || rule.Shape != shape || rule.MaxBytes == 0 {
			t.Errorf("%s has the shape %d, and the rule %+v, which is known: %t", path, shape, rule, known)
		}
	}
	for path := range All() {
		if _, isMethod := shapes[path]; !isMethod && strings.Count(path, "/") > 1 {
			t.Errorf("there is no method %s", path)
		}
	}
}

func TestTheLessACallNeedsTheLessItMayTakeOrShow(t *testing.T) {
	for path, rule := range All() {
		switch {
		case rule.Scope == 0:
			t.Errorf("%s has no scope", path)
		case rule.Role == plan.RoleNone && (rule.Scope != Common || rule.MaxBytes > Small):
			t.Errorf("%s needs no token, and has the rule %+v", path, rule)
		case rule.MaxBytes > long && rule.Role != plan.RoleAdmin && path != Alerts: // The gateway counts those.
			t.Errorf("%s is too large to be counted, and needs only the role %v", path, rule.Role)
		}
	}
}

func TestAPathWithNoRuleCannotBeServed(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it has been given a rule")
		}
	}()
	Declared("/debug")
}

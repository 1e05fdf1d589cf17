package schema

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"headroom/internal/config/routing"
	"headroom/internal/core/backup"
	"headroom/internal/core/edge"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/replica"
	"headroom/internal/core/shelf"
	"headroom/internal/core/wire"
	"headroom/internal/host/peer"
	"headroom/internal/serve/operator"
)

const versionLine = "// Feature version %d.\n"

// roots lists every struct that a node or a command encodes.
func roots() []any {
	return slices.Concat(
		slices.Collect(maps.Values(wire.Bodies())), peer.SentTypes(), operator.SentTypes(),
		ledger.StoredTypes(), replica.StoredTypes(), backup.StoredTypes(), edge.StoredTypes(), record.StoredTypes(), shelf.StoredTypes(),
		routing.StoredTypes())
}

// Current returns this program's schema.
func Current() string {
	text := fmt.Sprintf(versionLine, plan.SupportedFeatures) + Proto("headroom.internal", roots()...)
	text += "\n// A peer message is a byte, which is one of these numbers, and then that field's message.\nmessage Kinds {\n"
	bodies := wire.Bodies()
	for _, kind := range slices.Sorted(maps.Keys(bodies)) {
		text += fmt.Sprintf("  %s kind%d = %[2]d;\n", messageName(reflect.TypeOf(bodies[kind]).Elem()), kind)
	}
	return text + "}\n"
}

package world

import (
	"fmt"
	"strings"

	"headroom/internal/core/disk"
	"headroom/internal/core/wire"
)

// maxDescription keeps a message that carries a log or a snapshot to one readable line.
const maxDescription = 600

func describe(m wire.Message) string {
	s := strings.TrimPrefix(fmt.Sprintf("%T%+v", m, m), "*wire.")
	s = strings.NewReplacer("&{", "{", "_:{} ", "").Replace(s)
	if len(s) > maxDescription {
		s = s[:maxDescription] + "..."
	}
	return s
}

func logName(id disk.LogID) string {
	switch id.Kind {
	case disk.Edge:
		return "its edge log"
	case disk.Plan:
		return "its plan log"
	case disk.Replica:
		return fmt.Sprintf("its replica of s%d", id.N)
	default:
		return fmt.Sprintf("its backup of n%d", id.N)
	}
}

package topology

import (
	"fmt"
	"strings"
)

// SomeOf lists the first few names.
func SomeOf(names []string) string {
	const shown = 8
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}

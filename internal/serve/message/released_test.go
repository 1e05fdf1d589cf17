package message

import (
	"slices"
	"testing"

	"headroom/api"
	"headroom/api/reason"
)

func TestOnlyTheErrorsThatReleasedCommandsCompareLoseTheirDetails(t *testing.T) {
	for err, compared := range map[error]bool{api.ErrJustStarted: true, api.ErrEarlyToken: true, api.ErrNoRoute: true, api.WrongEdge("not mine"): false} {
		fields := AppendStatus(nil, AsReleased(err))
		read := ReadStatus(func(name string) string {
			if i := slices.Index(fields, name); i >= 0 {
				return fields[i+1]
			}
			return ""
		})
		if slices.Contains(fields, detailsField) == compared || reason.Of(read) != reason.Of(err) {
			t.Errorf("%v was written as %q", err, fields)
		}
	}
}

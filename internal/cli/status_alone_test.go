package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

func TestStatusSaysWhyAnEdgeAdmitsNoNewIds(t *testing.T) {
	until := timestamppb.New(time.Now().Add(time.Hour))
	for want, backups := range map[string][]*v1.Backup{
		"After a mere power loss, run 'headroom fence end e0 --keep-restored'": nil,
		"it may have lost releases": {{Edge: "e1"}},
	} {
		var out strings.Builder
		printRecovery(&out, &v1.GetEdgeResponse{Id: "e0", NoNewIdsUntil: until, DoubtUntil: until, Backups: backups})
		if !strings.Contains(out.String(), want) {
			t.Errorf("want %q in:\n%s", want, &out)
		}
	}
}

package bench

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
)

func TestCallsPastTheLimitWaitUntilTheyAreGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun, answered, silent atomic.Int64
		c := &unaryConn{ctx: t.Context(), call: func(context.Context, *v1.Operation) (proto.Message, error) {
			begun.Add(1)
			time.Sleep(giveUp * 2 / 3)
			return &v1.ReleaseResponse{}, nil
		}}
		for round := int64(1); round <= 2; round++ {
			for range 3 * maxCalls {
				c.submit(nil, func(r *v1.Result) {
					if r == nil {
						silent.Add(1)
					} else {
						answered.Add(1)
					}
				})
			}
			if synctest.Wait(); begun.Load() != (2*round-1)*maxCalls {
				t.Fatalf("%d calls have begun", begun.Load())
			}
			if time.Sleep(2 * giveUp); answered.Load() != 2*round*maxCalls || silent.Load() != round*maxCalls {
				t.Fatalf("%d were answered, and %d given up", answered.Load(), silent.Load())
			}
		}
	})
}

package export

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

// This file tells each edge how far the export has got, so that none is retired before its last event is safe.

const (
	reportPeriod  = time.Minute // An edge that drains, or has missed a report, is told at each save.
	reportTimeout = 3 * time.Second
)

func (f *follower) keepReporting(ctx context.Context) {
	answered := sync.OnceFunc(func() { close(f.answered) })
	for failing := false; ; {
		directory, period := f.Fleet.Directory(), reportPeriod
		r, renamed := f.State.nextReport(f.edge)
		err := f.report(ctx, r)
		switch code := status.Code(err); {
		case code == codes.AlreadyExists:
			if name, isNew := f.State.leaveName(r.Name); isNew {
				f.Log.Warn("another export has had this one's name, or its state file was put back or lost; 'headroom retire' now waits for both names", "former", r.Name, "name", name)
			}
		case code == codes.PermissionDenied:
			f.State.unawaited.Store(true)
			f.denied.Do(func() {
				f.Log.Error("'headroom retire' cannot learn how far this export is, which may leave a gap; give it a credential from 'headroom token add NAME --role export'",
					"cause", status.Convert(err).Message())
			})
		case err != nil && !failing:
			f.log.Warn("the edge has not heard how far the export is, which 'headroom retire' goes by", "cause", status.Convert(err).Message())
		}
		answered()
		failing = err != nil && status.Code(err) != codes.PermissionDenied
		if n, unlisted := directory.Node(f.edge); failing || unlisted == nil && n.Draining {
			period = savePeriod
		}
		select {
		case <-time.After(period):
		case <-directory.Replaced():
		case <-renamed:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// report outlasts its context, so that it cannot arrive after a later one.
func (f *follower) report(ctx context.Context, r *v1.ReportExportRequest) error {
	edge, err := f.Fleet.Edge(f.edge)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	answer, err := edge.Status.ReportExport(ctx, r)
	if err == nil {
		f.State.noteConfirmed(f.edge, r.Run, answer.Standby)
	}
	return err
}

// reportToAll is for when all followers have ended.
func (x *exporter) reportToAll(ctx context.Context) {
	var all sync.WaitGroup
	for _, f := range x.followers {
		if f.reports {
			r, _ := x.State.nextReport(f.edge)
			all.Go(func() { _ = f.report(ctx, r) }) // An edge that misses it only waits for the next run.
		}
	}
	all.Wait()
}

package export

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

// This file tells each edge how far the export has got, so that none is retired before its last event is safe.

const (
	reportPeriod  = time.Minute // An edge that drains, or has missed a report, is told at each save.
	reportTimeout = 3 * time.Second
)

func (f *follower) keepReporting(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		directory, period := f.Fleet.Directory(), reportPeriod
		err := f.report(ctx)
		if err != nil && !failing {
			f.log.Warn("the edge has not heard how far the export is, which 'headroom retire' goes by", "cause", status.Convert(err).Message())
		}
		failing = err != nil
		if n, unlisted := directory.Node(f.edge); failing || unlisted == nil && n.Draining {
			period = savePeriod
		}
		select {
		case <-time.After(period):
		case <-directory.Replaced():
		case <-ctx.Done():
		}
	}
}

// report outlasts its context, so that it cannot arrive after a later one.
func (f *follower) report(ctx context.Context) error {
	edge, err := f.Fleet.Edge(f.edge)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	_, err = edge.Status.ReportExport(ctx, &v1.ReportExportRequest{Name: f.State.stored.Name, Cursor: f.State.sureCursor(f.edge)})
	return err
}

// reportToAll is for when all followers have ended.
func (x *exporter) reportToAll(ctx context.Context) {
	var all sync.WaitGroup
	for _, f := range x.followers {
		if f.reports {
			all.Go(func() { _ = f.report(ctx) }) // An edge that misses it only waits for the next run.
		}
	}
	all.Wait()
}

package workload

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"headroom/internal/config/topology"
)

// Write saves the workload as a folder that Load reads back with the same rows and events.
// The folder must be missing or empty.
func (w *Workload) Write(ctx context.Context, dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if entries, err := os.ReadDir(dir); err != nil {
		return err
	} else if len(entries) > 0 {
		return fmt.Errorf("%s is not empty; name a new folder", dir)
	}
	if err := writeFile(dir, traceFile, func(out io.Writer) error { return w.writeTrace(ctx, out) }); err != nil {
		return err
	}
	if err := writeFile(dir, eventsFile, w.writeEvents); err != nil {
		return err
	}
	// Last, so that an interrupted folder does not load as a shorter workload.
	return writeFile(dir, topologyFile, w.Topology.Write)
}

func writeFile(dir, name string, write func(io.Writer) error) error {
	f, err := os.Create(filepath.Join(dir, name))
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(f, 256<<10)
	if err = write(out); err == nil {
		err = out.Flush()
	}
	return errors.Join(err, f.Close())
}

func (w *Workload) writeTrace(ctx context.Context, out io.Writer) error {
	rows, err := w.Open()
	if err != nil {
		return err
	}
	defer rows.Close()
	c := csv.NewWriter(out)
	header := traceColumns
	if len(w.Terms) > 0 {
		header = slices.Concat(traceColumns, termColumns)
	}
	if err := c.Write(header); err != nil {
		return err
	}
	for row, ok := rows.Next(); ok && ctx.Err() == nil; row, ok = rows.Next() {
		edge, hold := &w.Topology.Edges[row.Edge], ""
		if row.Hold != Never {
			hold = decimal(row.Hold, time.Second)
		}
		fields := []string{
			decimal(row.At, time.Millisecond), edge.ID, edge.Paths[row.Path].Name,
			strconv.FormatInt(int64(row.Rate), 10), decimal(row.TTL, time.Second), hold,
		}
		if len(w.Terms) > 0 {
			fields = append(fields, w.Terms.At(row.Terms).fields()...)
		}
		if err := c.Write(fields); err != nil {
			return err
		}
	}
	c.Flush()
	return errors.Join(ctx.Err(), rows.Err(), c.Error())
}

func (w *Workload) writeEvents(out io.Writer) error {
	records := [][]string{eventColumns}
	columns := columnAmount // leave the last one out unless it is used
	for _, e := range w.Events {
		amount := ""
		if e.Action.TakesAmount() {
			amount, columns = topology.FormatDuration(e.Amount), len(eventColumns)
		}
		records = append(records, []string{decimal(e.At, time.Millisecond), string(e.Action), e.Target, amount})
	}
	for i := range records {
		records[i] = records[i][:columns]
	}
	return csv.NewWriter(out).WriteAll(records)
}

func decimal(d, of time.Duration) string {
	return strconv.FormatFloat(float64(d)/float64(of), 'f', -1, 64)
}

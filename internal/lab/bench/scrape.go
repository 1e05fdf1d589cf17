package bench

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/record"
)

// wantedMetrics are how the names start that a sample needs. The rest is not parsed: it is most of
// the page on a steward's leader, whose core the parser may share.
var wantedMetrics = []string{
	"messages_sent_total", "quota_moved_kbps_total", "admitted_kbps_total", "process_cpu_seconds_total", "process_resident_memory_bytes",
	"peer_connections", "steward_leading", "call_duration_seconds", "sync_seconds", "turn_seconds", "refill_seconds",
}

const metricPrefix = "headroom_"

func (e *edge) scrape(ctx context.Context) (record.Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url+"/metrics", nil)
	if err != nil {
		return record.Sample{}, err
	}
	resp, err := e.doHTTP(req)
	if err != nil {
		return record.Sample{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return record.Sample{}, fmt.Errorf("metrics: %s", resp.Status)
	}
	s, err := parseSample(resp.Body)
	s.Edge = e.id
	return s, err
}

func parseSample(page io.Reader) (s record.Sample, err error) {
	var wanted bytes.Buffer
	lines := bufio.NewScanner(page)
	for lines.Scan() {
		name := bytes.TrimPrefix(bytes.TrimPrefix(lines.Bytes(), []byte("# TYPE ")), []byte(metricPrefix))
		if slices.ContainsFunc(wantedMetrics, func(start string) bool { return bytes.HasPrefix(name, []byte(start)) }) {
			wanted.Write(lines.Bytes())
			wanted.WriteByte('\n')
		}
	}
	if err := lines.Err(); err != nil {
		return s, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&wanted)
	m := metrics(families)
	for class := range wire.Classes {
		s.Messages[class] = uint64(m.sum("messages_sent_total", class.String()))
	}
	s.Moved, s.Admitted = unit.Kbps(m.sum("quota_moved_kbps_total", "")), unit.Kbps(m.sum("admitted_kbps_total", ""))
	s.CPU = fromSeconds(m.sum("process_cpu_seconds_total", ""))
	s.Memory, s.Peers = int64(m.sum("process_resident_memory_bytes", "")), int(m.sum("peer_connections", ""))
	s.Leading = int(m.sum("steward_leading", ""))
	s.Timings = &[record.Timings]record.Durations{
		record.AnswerTime: m.durations("call_duration_seconds", ""), record.Turn: m.durations("turn_seconds", ""),
		record.EdgeSync: m.durations("sync_seconds", "edge"), record.ReplicaSync: m.durations("sync_seconds", "replica"),
	}
	s.Refills = m.refills()
	return s, err
}

type metrics map[string]*dto.MetricFamily

// find returns a family's metrics whose first label has a value, or all for "".
func (m metrics) find(name, label string) []*dto.Metric {
	return slices.DeleteFunc(slices.Clone(m[metricPrefix+name].GetMetric()), func(one *dto.Metric) bool {
		return label != "" && (len(one.GetLabel()) == 0 || one.GetLabel()[0].GetValue() != label)
	})
}

func (m metrics) sum(name, label string) (sum float64) {
	for _, one := range m.find(name, label) {
		sum += one.GetCounter().GetValue() + one.GetGauge().GetValue()
	}
	return sum
}

// durations counts as over a bound whatever the node's buckets do not show to be within it.
func (m metrics) durations(name, label string) (d record.Durations) {
	for _, one := range m.find(name, label) {
		h := one.GetHistogram()
		d.Count, d.Sum = d.Count+h.GetSampleCount(), d.Sum+fromSeconds(h.GetSampleSum())
		for i, bound := range record.Bounds {
			var within uint64
			for _, b := range h.GetBucket() {
				if b.GetUpperBound() <= bound.Seconds() {
					within = max(within, b.GetCumulativeCount())
				}
			}
			d.Over[i] += h.GetSampleCount() - within
		}
	}
	return d
}

// refills is nil for a release that does not time them.
func (m metrics) refills() *view.Refills {
	found := m.find("refill_seconds", "")
	if len(found) == 0 || len(found[0].GetHistogram().GetBucket()) != view.RefillBuckets {
		return nil
	}
	h := found[0].GetHistogram()
	r, before := &view.Refills{Sum: fromSeconds(h.GetSampleSum())}, uint64(0)
	for i, b := range h.GetBucket() {
		r.Within[i], before = uint32(b.GetCumulativeCount()-before), b.GetCumulativeCount()
	}
	return r
}

func fromSeconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

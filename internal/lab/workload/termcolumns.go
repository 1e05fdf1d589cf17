package workload

import (
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// termColumns are the optional columns of a trace.
var termColumns = []string{"class", "group", "fallback", "renew_s"}

// leastRenew keeps a mistaken unit from flooding the edges.
const leastRenew = 100 * time.Millisecond

// termsKey is the same for equal terms, however a row spelled them.
type termsKey struct {
	class, group, fallbacks string
	renew                   time.Duration
}

// terms reads the optional columns of the current row. Only the survey adds to the table, so that
// later passes may run together.
func (r *traceReader) terms(row *Row) (TermsID, error) {
	if r.field(columnClass) == "" && r.field(columnGroup) == "" && r.field(columnFallback) == "" && r.field(columnRenew) == "" {
		return 0, nil
	}
	t, err := r.parseTerms(row)
	if err != nil {
		return 0, err
	}
	tr, key := r.trace, termsKey{t.Class, t.Group, formatFallbacks(t.Fallbacks), t.Renew}
	id, known := tr.termsIDs[key]
	switch {
	case known:
	case !r.surveying:
		return 0, r.problem("the file has changed since it was checked")
	case len(tr.terms) == MaxTerms:
		return 0, r.problem("the trace has more than %d combinations of %s", MaxTerms, strings.Join(termColumns, ", "))
	default:
		t.Group = strings.Clone(t.Group) // or it would keep its whole line in memory
		id, key.group = tr.terms.Add(t), t.Group
		tr.termsIDs[key] = id
	}
	return id, nil
}

func (r *traceReader) parseTerms(row *Row) (t Terms, err error) {
	if name := r.field(columnClass); name != "" {
		class, ok := r.trace.classes.find(name)
		if !ok {
			return t, r.problem("class %.70q is not among the topology's classes", name)
		}
		t.Class = r.trace.topology.Classes[class].Name
	}
	if t.Group = r.field(columnGroup); len(t.Group) > call.MaxGroupBytes {
		return t, r.problem("group %.40q is longer than %d bytes", t.Group, call.MaxGroupBytes)
	} else if !utf8.ValidString(t.Group) {
		return t, r.problem("group %.40q is not UTF-8 text; save the file as CSV UTF-8", t.Group)
	}
	for word := range strings.FieldsSeq(r.field(columnFallback)) {
		f, err := r.fallback(row.Edge, word)
		if err != nil {
			return t, err
		}
		if t.Fallbacks = append(t.Fallbacks, f); len(t.Fallbacks) > MaxFallbacks {
			return t, r.problem("a row may have at most %d fallbacks", MaxFallbacks)
		}
	}
	if r.field(columnRenew) == "" {
		return t, nil
	}
	if t.Renew, err = r.duration(columnRenew, time.Second); err == nil && (t.Renew < leastRenew || t.Renew >= row.TTL) {
		return t, r.problem("renew_s %.40q must be at least %g and below ttl_s; leave it empty for no renewals", r.field(columnRenew), leastRenew.Seconds())
	}
	return t, err
}

// fallback reads KBPS, PATH or PATH:KBPS.
func (r *traceReader) fallback(edge unit.NodeID, word string) (f Fallback, err error) {
	path, rate, both := strings.Cut(word, ":")
	if !both && isWhole(word) {
		path, rate = "", word
	}
	if path != "" {
		i, ok := r.trace.paths[edge].find(path)
		if !ok {
			return f, r.problem("fallback %.70q is neither a whole number of kbps, nor a path of %s, nor PATH:KBPS; put spaces between fallbacks", word, r.field(columnEdge))
		}
		f.Path = r.trace.topology.Edges[edge].Paths[i].Name
	}
	if rate != "" || path == "" {
		n, err := strconv.ParseUint(rate, 10, 32)
		if f.Rate = unit.Kbps(n); err != nil || n == 0 {
			return f, r.problem("the kbps of fallback %.70q is not a whole number from 1 to %d", word, uint32(math.MaxUint32))
		}
	}
	return f, nil
}

func isWhole(s string) bool { return strings.Trim(s, "0123456789") == "" }

func formatFallbacks(fallbacks []Fallback) string {
	var words []string
	for _, f := range fallbacks {
		word := f.Path
		if f.Path != "" && (f.Rate != 0 || isWhole(f.Path)) {
			word += ":"
		}
		if f.Rate != 0 {
			word += strconv.FormatInt(int64(f.Rate), 10)
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// fields returns the terms as the optional columns of a row.
func (t *Terms) fields() []string {
	renew := ""
	if t.Renew > 0 {
		renew = decimal(t.Renew, time.Second)
	}
	return []string{t.Class, t.Group, formatFallbacks(t.Fallbacks), renew}
}

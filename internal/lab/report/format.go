// Package report shows a judge's result: as text for a terminal, as JSON, as a self-contained
// HTML page, and as standalone SVG plots.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"headroom/internal/lab/judge"
)

// JSON writes every figure of the result.
func JSON(w io.Writer, res *judge.Result) error {
	enc := json.NewEncoder(w)
	enc.SetIndent("", "  ")
	return enc.Encode(res)
}

// Count writes a number with its thousands apart.
func Count[T ~int | ~int64](n T) string {
	s := strconv.FormatInt(int64(n), 10)
	for i := len(s) - 3; i > 0 && s[i-1] != '-'; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

func percent(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }

func perMillion(r judge.Ratio) string {
	if r.N == 0 {
		return "0"
	}
	if rate := r.PerMillion(); rate < 10 {
		return fmt.Sprintf("%s (%.1f a million)", Count(r.N), rate)
	}
	return fmt.Sprintf("%s (%s a million)", Count(r.N), Count(int64(r.PerMillion()+0.5)))
}

func outOf(r judge.Ratio) string {
	if r.Of == 0 {
		return "0 of 0"
	}
	return fmt.Sprintf("%s of %s (%s)", Count(r.N), Count(r.Of), percent(r.Share()))
}

func latency(l judge.Latency) string {
	return fmt.Sprintf("p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f ms", l.P50, l.P99, l.P999, l.Max)
}

// Printable keeps names from a workload from driving the terminal.
func Printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, s)
}

func formatMillis(m judge.Millis) string { return fmt.Sprintf("%.2f ms", m) }

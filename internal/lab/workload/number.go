package workload

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// numbers reads the numbers of one file. Where commas do not separate fields they may mark
// decimals, and then 1,234 and 1.234 each have two meanings unless another number settles it.
type numbers struct {
	decimal byte // '.', ',' or zero if unknown
}

var (
	mayBeThousands = regexp.MustCompile(`^[-+]?[1-9][0-9]{0,2}[.,][0-9]{3}$`)
	hasOneMark     = regexp.MustCompile(`^[-+]?[0-9]+[.,][0-9]+$`)
)

// numbersOf finds a file's decimal mark from its separator and its first rows.
func numbersOf(separator rune, start string) numbers {
	if separator == ',' {
		return numbers{decimal: '.'}
	}
	start = start[:strings.LastIndexByte(start, '\n')+1] // the last number may be cut short
	for field := range strings.FieldsFuncSeq(start, func(r rune) bool { return r == separator || r == '\n' }) {
		if field = strings.Trim(field, "\" \r"); hasOneMark.MatchString(field) && !mayBeThousands.MatchString(field) {
			return numbers{decimal: field[strings.IndexAny(field, ".,")]}
		}
	}
	return numbers{}
}

// maxScaled leaves room to add a time and a hold without overflow.
const maxScaled = 1 << 60

// parse returns the number times scale, which is a power of ten, rounded.
func (n numbers) parse(s string, scale int64) (int64, error) {
	if v, ok := n.plain(s, scale); ok {
		return v, nil
	}
	if n.decimal != '.' {
		var err error
		if s, err = n.withDecimalPoint(s); err != nil {
			return 0, err
		}
	}
	f, err := strconv.ParseFloat(s, 64)
	switch {
	case s == "":
		return 0, errors.New("is empty")
	case err != nil || math.IsNaN(f):
		return 0, errors.New("is not a plain number, with no unit or thousands separator")
	case math.Abs(f*float64(scale)) > maxScaled:
		return 0, errors.New("is too large")
	}
	return int64(math.Round(f * float64(scale))), nil
}

// plain reads the usual number, a few digits that need no rounding, much faster than strconv.
func (n numbers) plain(s string, scale int64) (v int64, ok bool) {
	const mostWhole = 9 // digits, so that it cannot overflow at a scale of up to 1e9
	i := 0
	for ; i < len(s) && i < mostWhole && s[i]-'0' <= 9; i++ {
		v = 10*v + int64(s[i]-'0')
	}
	if v *= scale; i == 0 || i == len(s) {
		return v, i > 0
	}
	if s[i] != n.decimal || n.decimal == 0 {
		return 0, false
	}
	for i++; i < len(s) && scale > 1 && s[i]-'0' <= 9; i++ {
		scale /= 10
		v += scale * int64(s[i]-'0')
	}
	return v, i == len(s)
}

func (n numbers) withDecimalPoint(s string) (string, error) {
	i := strings.LastIndexAny(s, ".,")
	switch {
	case i < 0:
		return s, nil
	case n.decimal == 0 && mayBeThousands.MatchString(s):
		return "", errors.New("may have decimals or thousands; save numbers with no thousands separator, in a file separated by commas")
	case n.decimal != 0 && n.decimal != s[i]:
		return "", errors.New("has a point, but other numbers have a decimal comma; remove any thousands separator")
	}
	return s[:i] + "." + s[i+1:], nil
}

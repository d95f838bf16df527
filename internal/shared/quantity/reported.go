package quantity

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"unicode"
)

// idDigits is the length from which digits are an ID, since no counter of 63 bits has so many.
const idDigits = 20

// ParseValue reads a host's value that may be a number or text. The error says that it may be meant either way.
//
// 1b is text, like 1a and 1c. So is 89990000111222333442, which as a number would equal its neighbours.
func ParseValue(text string) (_ Quantity, isNumber bool, _ error) {
	number, isNumber := Parse(text)
	_, lacksB := Parse(text + "B")
	bare, isBare := Parse(strings.TrimSuffix(text, "b"))
	switch {
	case lacksB && strings.HasSuffix(text, "i"):
		return Quantity{}, false, fmt.Errorf("%s is no size: write %sB", text, text)
	case !isNumber && isWrittenNumber(text):
		return Quantity{}, false, fmt.Errorf("%s looks like a number: write one with the digits 0 to 9, a plain minus, a decimal point and no separators, such as -12500.5", text)
	case !isNumber, isBare && bare.Unit != number.Unit:
		return Quantity{}, false, nil
	}
	whole, isWhole := new(big.Int).SetString(text, 10)
	switch {
	case !isWhole || whole.CmpAbs(big.NewInt(1<<53)) <= 0:
		return number, true, nil
	case len(text) >= idDigits:
		return Quantity{}, false, nil
	}
	return Quantity{}, false, fmt.Errorf("%s has more digits than a number keeps: write %g to have it rounded", text, number.Value)
}

// written matches what people and localized tools write for a number, once [plainRune] has been through it. What follows may be a unit.
// Its digits come in groups, as in 12,500.5 or 1.234,5 or 1,23,456, or with a decimal comma, or without either.
// Dots alone make groups only in 1.234.567, since more of them are an address and shorter ones a version.
var written = regexp.MustCompile(`^[-+]? ?(?:` +
	`\d{1,3}(?:[, ]\d{2,3})*[, ]\d{3}(?:\.\d+)?|\d{1,3}(?:[. ]\d{3})+,\d+|\d{1,3}(?:\.\d{3}){2}|` +
	`\d*[.,]\d+|\d+)(?:[eE][-+]?\d{1,2})? ?([%A-Za-z]*)$`)

// isWrittenNumber is for text that [Parse] does not read.
func isWrittenNumber(text string) bool {
	parts := written.FindStringSubmatch(strings.TrimSpace(strings.Map(plainRune, text)))
	if parts == nil || len(text) > maxLength {
		return false
	}
	unit := parts[1]
	return unit == "" || IsUnit(unit) || strings.HasSuffix(unit, "i") && IsUnit(unit+"B")
}

// plainRune gives the ASCII that a character stands for in a number. Every digit becomes 0, and what has no width is dropped.
func plainRune(r rune) rune {
	switch {
	case unicode.IsDigit(r):
		return '0'
	case r == '\u2212', unicode.Is(unicode.Pd, r):
		return '-'
	case unicode.IsSpace(r), strings.ContainsRune("_'\u2019\u066c", r):
		return ' '
	case r == '\u066b', r == '\uff0c':
		return ','
	case r == '\uff0e':
		return '.'
	case r == '\u066a', r == '\uff05':
		return '%'
	case unicode.Is(unicode.Cf, r):
		return -1
	}
	return r
}

// UnitOf is the unit of an attribute that the agent measures, or of a capacity for the same thing. It is [Plain] for any other name.
func UnitOf(name string) Unit {
	switch name {
	case "cpu":
		return Percent
	case "ram_free", "ram_total", "ram_capacity", "ram_left", "disk_free", "disk_total", "disk_capacity", "disk_left":
		return Bytes
	}
	return Plain
}

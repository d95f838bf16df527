// Package quantity reads numbers with units, such as 50%, 4GB and 4 gib.
package quantity

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
)

// Unit is what a number measures.
type Unit string

// The units. A plain number fits any attribute.
const (
	Plain   Unit = ""
	Percent Unit = "a percentage"
	Bytes   Unit = "a size in bytes"
)

// Quantity is a number of bytes, of percentage points or of nothing in particular.
type Quantity struct {
	Value float64
	Unit  Unit
}

var suffixes = map[string]Quantity{
	"": {1, Plain}, "%": {1, Percent}, "b": {1, Bytes},
	"kb": {1e3, Bytes}, "mb": {1e6, Bytes}, "gb": {1e9, Bytes}, "tb": {1e12, Bytes}, "pb": {1e15, Bytes},
	"kib": {1 << 10, Bytes}, "mib": {1 << 20, Bytes}, "gib": {1 << 30, Bytes},
	"tib": {1 << 40, Bytes}, "pib": {1 << 50, Bytes},
}

const (
	maxLength         = 64
	maxExponentDigits = 2
)

// Parse reads a decimal number and an optional unit in any case.
func Parse(text string) (Quantity, bool) {
	digits := text[:len(text)-len(strings.TrimLeft(text, "0123456789+-.eE"))]
	_, exponent, _ := strings.Cut(strings.ToLower(digits), "e")
	if digits == "" || len(text) > maxLength || len(strings.TrimLeft(exponent, "+-")) > maxExponentDigits {
		return Quantity{}, false
	}
	scale, known := suffixes[strings.ToLower(strings.TrimSpace(text[len(digits):]))]
	value, err := strconv.ParseFloat(digits, 64)
	if !known || err != nil {
		return Quantity{}, false
	}
	if scale.Value != 1 && strings.ContainsAny(digits, ".eE") {
		// Rounding once keeps 4.1GB equal to 4100MB.
		exact, _ := new(big.Rat).SetString(digits)
		value, _ = exact.Mul(exact, new(big.Rat).SetFloat64(scale.Value)).Float64()
		return Quantity{value, scale.Unit}, true
	}
	return Quantity{value * scale.Value, scale.Unit}, true
}

// ParseBytes reads a size, such as 4096 or 1.5GiB.
func ParseBytes(text string) (int64, error) {
	size, ok := Parse(text)
	if !ok || size.Unit == Percent || size.Value < 0 || size.Value >= math.MaxInt64 {
		return 0, fmt.Errorf("%q is not a size such as 4096 or 64MiB", text)
	}
	return int64(size.Value), nil
}

// IsUnit reports whether a word is a unit.
func IsUnit(word string) bool {
	_, known := suffixes[strings.ToLower(word)]
	return known && word != ""
}

// FormatAttribute writes a host's value for people. Those of memory and disks are sizes.
func FormatAttribute(name string, value float64) string {
	if strings.HasPrefix(name, "ram_") || strings.HasPrefix(name, "disk_") {
		return FormatBytes(value)
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// FormatBytes writes a size for people, to two decimal places of its largest unit.
func FormatBytes(bytes float64) string {
	for _, unit := range []string{"PiB", "TiB", "GiB", "MiB", "KiB"} {
		if scale := suffixes[strings.ToLower(unit)].Value; bytes >= scale {
			return strconv.FormatFloat(math.Round(bytes/scale*100)/100, 'f', -1, 64) + unit
		}
	}
	return strconv.FormatFloat(bytes, 'f', -1, 64)
}

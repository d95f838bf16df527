package limits

import (
	"fmt"
	"strconv"
	"strings"
)

// HighestNumber keeps a pool's numbers exact in JSON.
const HighestNumber = 1<<53 - 1

// Aliases checks a list of them for one record.
func Aliases(aliases []string) error {
	if len(aliases) > RecordAliases {
		return fmt.Errorf("%d aliases are over the limit of %d for one record", len(aliases), RecordAliases)
	}
	for _, alias := range aliases {
		if _, err := Home(alias); err != nil {
			return fmt.Errorf("an alias is a key, but %w", err)
		}
	}
	return nil
}

// Numbers checks a pool of them.
func Numbers(prefix string, first, last uint64) error {
	if first > last || last > HighestNumber {
		return fmt.Errorf("the numbers from %d to %d are none, or not all below 2^53", first, last)
	}
	if !strings.HasSuffix(prefix, "/") {
		return fmt.Errorf("the prefix of a pool of numbers ends in a slash, like nyc/ip/, and %q does not", prefix)
	}
	return Aliases([]string{NumberAlias(prefix, last)})
}

// NumberAlias is the alias that stands for a number.
func NumberAlias(prefix string, number uint64) string { return prefix + strconv.FormatUint(number, 10) }

// SplitNumber is the reverse of [NumberAlias]. It reports false for any other key, such as "nyc/ip/007".
func SplitNumber(alias string) (prefix string, number uint64, isNumber bool) {
	start := strings.LastIndexByte(alias, '/') + 1
	digits := alias[start:]
	if digits == "" || digits[0] < '1' && digits != "0" || digits[0] > '9' {
		return "", 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 53)
	return alias[:start], number, err == nil
}

// FindNumber returns the first of some aliases that is one of a pool's numbers.
func FindNumber(aliases []string, prefix string, first, last uint64) (number uint64, found bool) {
	for _, alias := range aliases {
		if its, number, isNumber := SplitNumber(alias); isNumber && its == prefix && first <= number && number <= last {
			return number, true
		}
	}
	return 0, false
}

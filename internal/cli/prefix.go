package cli

import (
	"strings"

	"example.com/kestrel/internal/shared/limits"
)

// checkPrefixes refuses prefixes that were meant as patterns or lists, since those would cover none of the keys in mind.
func checkPrefixes(prefixes ...string) error {
	for _, prefix := range prefixes {
		home, _, _ := strings.Cut(prefix, "/")
		_, err := limits.CanonicalPrefix(prefix)
		switch {
		case err != nil:
			return usagef("%w", err)
		case strings.Contains(strings.TrimPrefix(prefix, limits.AnyHome), "*"):
			return usagef("prefix %q is no pattern: nyc/ covers every key that begins so, and only a leading */ stands for every home", prefix)
		case strings.Contains(home, ",") || strings.Contains(prefix, "/,"):
			return usagef("prefix %q is no list: give each by itself", prefix)
		}
	}
	return nil
}

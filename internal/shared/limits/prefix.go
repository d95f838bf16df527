package limits

import "strings"

// AnyHome begins a prefix that holds in every home, such as "*/subscribers/". No home has this name.
const AnyHome = "*/"

// Covers reports whether a certificate's prefix allows a key. Given the beginning of keys, it
// reports whether the prefix allows all of them.
func Covers(prefix, key string) bool {
	within, everywhere := strings.CutPrefix(prefix, AnyHome)
	if !everywhere {
		return strings.HasPrefix(key, prefix)
	}
	_, name, _ := strings.Cut(key, "/")
	return strings.HasPrefix(name, within)
}

// Meet reports whether some key is allowed by both of two prefixes.
func Meet(a, b string) bool {
	if strings.HasPrefix(a, AnyHome) || strings.HasPrefix(b, AnyHome) {
		// A prefix without a slash allows every name in its homes.
		_, a, _ = strings.Cut(a, "/")
		_, b, _ = strings.Cut(b, "/")
	}
	return strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
}

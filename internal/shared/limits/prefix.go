package limits

import (
	"fmt"
	"strings"
)

// A certificate's prefix names whole homes, and may go on with the beginning of names in them:
//
//	""              every home
//	"*/radios/"     radios/ in every home
//	"nyc", "nyc/"   the home nyc, and not nyc2
//	"nyc/radios/"   radios/ in that home
//	"subscribers."  the homes of that key space, and not those of subscribers.eu

// AnyHome begins a prefix that holds in every home, such as "*/subscribers/". No home has this name.
const AnyHome = "*/"

// Opens reports whether a certificate's prefix allows any key of a home, and what those keys' names begin with.
func Opens(prefix, home string) (names string, opened bool) {
	homes, names, inHome := strings.Cut(prefix, "/")
	switch {
	case prefix == "" || strings.HasPrefix(prefix, AnyHome):
		return names, true
	case !inHome && strings.HasSuffix(prefix, SpaceSeparator):
		return "", inSpace(prefix, home)
	}
	return names, home == homes
}

// Covers reports whether a certificate's prefix allows a key. Given a home, a slash and the beginning
// of names, it reports whether the prefix allows all those keys.
func Covers(prefix, key string) bool {
	home, name, inHome := strings.Cut(key, "/")
	names, opened := Opens(prefix, home)
	return prefix == "" || inHome && opened && strings.HasPrefix(name, names)
}

// FirstHome is the first home that a certificate's prefix names. It is empty if the prefix holds in every home.
func FirstHome(prefix string) string {
	home, _, inHome := strings.Cut(prefix, "/")
	switch space, whole := strings.CutSuffix(home, SpaceSeparator); {
	case strings.HasPrefix(prefix, AnyHome):
		return ""
	case whole && !inHome:
		return SpaceHome(space, 0)
	}
	return home
}

// Meet reports whether some key is allowed by both of two prefixes.
func Meet(a, b string) bool {
	// If they share a home, it is the first of the one that names fewer.
	for _, home := range []string{FirstHome(a), FirstHome(b)} {
		inA, openedA := Opens(a, home)
		inB, openedB := Opens(b, home)
		if openedA && openedB {
			return strings.HasPrefix(inA, inB) || strings.HasPrefix(inB, inA)
		}
	}
	return false
}

// Lists reports whether a certificate's prefix allows a list of the homes whose names begin with some
// text. That list must still leave out those that the prefix does not cover: "nyc" lists no nyc2.
func Lists(prefix, text string) bool {
	// A space's homes end in two digits, so text that stops short of them stands for a home with zeros there.
	if strings.HasSuffix(prefix, SpaceSeparator) && strings.HasPrefix(text, prefix) {
		text += FirstHome(prefix)[min(len(text), len(FirstHome(prefix))):]
	}
	return Covers(prefix, text+"/")
}

// CanonicalPrefix checks a prefix, and gives all ways to write it one spelling: "nyc" becomes "nyc/", and "" becomes "*/".
func CanonicalPrefix(prefix string) (string, error) {
	switch {
	case len(prefix) > KeyBytes:
		return "", fmt.Errorf("prefix is %d bytes; the limit is %d", len(prefix), KeyBytes)
	case !printable(prefix):
		return "", fmt.Errorf("prefix %q is not UTF-8 text without control characters", prefix)
	case strings.HasPrefix(prefix, "/"):
		return "", fmt.Errorf("prefix %q names no home", prefix)
	case prefix == "":
		return AnyHome, nil
	case strings.Contains(prefix, "/"), strings.HasSuffix(prefix, SpaceSeparator):
		return prefix, nil
	}
	return prefix + "/", nil
}

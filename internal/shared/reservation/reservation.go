// Package reservation says how parts of hosts are written as records, for the client and the node alike.
//
// A host names a home by a label, and reports a capacity for each thing that can be reserved. A reservation is a record of
// that home whose key has the amounts, and it counts while it has an owner or a pool. The cell creates it only if it fits beside
// the host's other reservations. Before format 8 its maker creates it, lists the others, and keeps it only if all fit.
// Of any that are kept at once, the last to be created was checked against all the others, so together they fit.
package reservation

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	// HomeLabel names the home of a host's reservations.
	HomeLabel = "reserve_in"
	// CapacitySuffix ends the name of what a host has, as in "cores_capacity".
	CapacitySuffix = "_capacity"
	// LeftSuffix ends that of the attribute which its node adds, as in "cores_left".
	LeftSuffix = "_left"
	// Sweeper is the controller that takes the records of ended reservations, only to delete them.
	Sweeper = "reservation-sweeper"
	// MaxAmount is the largest whole number that an attribute holds exactly.
	MaxAmount = 1 << 53
)

// Amounts are whole numbers, by name.
type Amounts map[string]int64

// Add saturates far above any capacity.
func (a Amounts) Add(more Amounts) {
	for name, amount := range more {
		a[name] = min(a[name]+amount, 2*MaxAmount)
	}
}

// Lacking names one of these amounts whose total, with the others, is over its capacity. It is empty if all fit.
func (a Amounts) Lacking(others Amounts, capacities map[string]float64) string {
	for _, name := range slices.Sorted(maps.Keys(a)) {
		if total := a[name] + others[name]; total > MaxAmount || float64(total) > capacities[name] {
			return name
		}
	}
	return ""
}

var (
	escaper   = strings.NewReplacer("%", "%25", "/", "%2F")
	unescaper = strings.NewReplacer("%25", "%", "%2F", "/")
)

// HomePrefix begins the keys of all a home's reservations.
func HomePrefix(home string) string { return home + "/reserved/" }

// HostPrefix begins the keys of one host's.
func HostPrefix(home, host string) string { return HomePrefix(home) + escaper.Replace(host) + "/" }

// Key is such as "nyc/reserved/web-7/5f3a,cores=2,gpus=1". No two reservations may have the same nonce.
func Key(home, host string, nonce uint64, amounts Amounts) string {
	return fmt.Sprintf("%s%x%s", HostPrefix(home, host), nonce, amounts.Suffix())
}

// Suffix is what follows the nonce in a key. A sum of over MaxAmount is written as that.
func (a Amounts) Suffix() string {
	var suffix []byte
	for _, name := range slices.Sorted(maps.Keys(a)) {
		suffix = fmt.Appendf(suffix, ",%s=%d", name, min(a[name], MaxAmount))
	}
	return string(suffix)
}

// Parse returns a key's [HostPrefix] and amounts. Those are nil if it is no reservation's. A name that comes twice is added up.
func Parse(key string) (prefix string, amounts Amounts) {
	// A name may have slashes, but a home or an escaped host has none.
	parts := strings.SplitN(key, "/", 4)
	if len(parts) < 4 {
		return "", nil
	}
	prefix = strings.TrimSuffix(key, parts[3])
	nonce, pairs, _ := strings.Cut(parts[3], ",")
	if strings.Contains(nonce, "/") {
		return prefix, nil
	}
	amounts = Amounts{}
	for pair := range strings.SplitSeq(pairs, ",") {
		name, number, _ := strings.Cut(pair, "=")
		amount, err := strconv.ParseUint(number, 10, 64)
		if err != nil || amount > MaxAmount {
			return prefix, nil
		}
		amounts[name] = min(amounts[name]+int64(amount), MaxAmount)
	}
	return prefix, amounts
}

// Of returns the host and the amounts of a reservation's key. For any other key they are empty and nil.
func Of(key string) (host string, amounts Amounts) {
	_, name, _ := strings.Cut(key, "/")
	name, reserved := strings.CutPrefix(name, "reserved/")
	if !reserved {
		return "", nil
	}
	if _, amounts = Parse(key); amounts == nil {
		return "", nil
	}
	host, _, _ = strings.Cut(name, "/")
	return unescaper.Replace(host), amounts
}

// Held reports whether a record counts. One that was handed to a pool may have an owner again.
func Held(owner, pool string) bool { return owner+pool != "" && !strings.HasPrefix(owner, Sweeper+"@") }

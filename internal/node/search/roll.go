package search

import (
	"cmp"
	"encoding/base64"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

// Release 0.5.0 kept a site's hosts on its disk, in a roll and the changes since. They become an outbox that enrols them all.
const (
	rollFile = "search-roll"
	// unsyncedFile says that hosts may have returned by later calls than those saved.
	unsyncedFile = "search-unsynced"
	// The rest of a mark's name is a change that a full disk could not take.
	markPrefix = "search-unsaved-"
)

func rollFiles(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); name == rollFile || name == unsyncedFile || strings.HasPrefix(name, markPrefix) {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

// convertRoll is given the file of changes and the error of reading it. After an error, hosts may be missing.
func convertRoll(dir string, changes []*searchwire.RollChange, changesErr error) (*searchwire.Outbox, error) {
	// No call was answered on the strength of a torn end.
	if errors.Is(changesErr, errTorn) {
		changesErr = nil
	}
	roll := &searchwire.Roll{}
	err := readSealed(filepath.Join(dir, rollFile), roll)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	unordered := false
	for _, path := range rollFiles(dir) {
		unordered = unordered || filepath.Base(path) == unsyncedFile
		name, isMark := strings.CutPrefix(filepath.Base(path), markPrefix)
		change := &searchwire.RollChange{}
		if encoded, err := base64.RawURLEncoding.DecodeString(name); isMark && err == nil && change.UnmarshalVT(encoded) == nil {
			changes = append(changes, change)
		}
	}
	hosts, farewells := map[uint64]*searchwire.Roll_Order{}, roll.Farewells
	for i, hash := range slices.Concat(roll.Heard, roll.Missing) {
		if hosts[hash] = nil; i < len(roll.Orders) {
			hosts[hash] = roll.Orders[i]
		}
	}
	for _, change := range inOrder(changes) {
		if takesIn(roll, change.Stamp) {
			continue
		}
		unordered = unordered || change.AnyReturned
		for _, hash := range change.Arrived {
			hosts[hash] = change.Order
		}
		for _, hash := range change.Retired {
			delete(hosts, hash)
			for _, site := range change.OtherSites {
				farewells = append(farewells, &searchwire.Roll_Farewell{Site: site, Host: hash, Order: change.Order})
			}
		}
	}
	outbox := &searchwire.Outbox{}
	for _, hash := range slices.Sorted(maps.Keys(hosts)) {
		listing := &hostwire.Listing{Host: hash}
		if !unordered {
			listing.Sender, listing.Serial = hosts[hash].GetSender(), hosts[hash].GetSerial()
		}
		outbox.Own = append(outbox.Own, listing)
	}
	for _, farewell := range farewells {
		strike := &hostwire.Listing{Host: farewell.Host, Sender: farewell.Order.GetSender(), Serial: farewell.Order.GetSerial(), Struck: true}
		outbox.Others = append(outbox.Others, &hostwire.HostList{Home: farewell.Site, Listings: []*hostwire.Listing{strike}})
	}
	gossip.MarkRoll(outbox)
	return outbox, errors.Join(err, changesErr)
}

// inOrder sorts each run's changes by their numbers, and keeps the runs in the order of the file.
func inOrder(changes []*searchwire.RollChange) []*searchwire.RollChange {
	first := map[uint32]int{}
	for i, change := range slices.Backward(changes) {
		first[change.Stamp.GetRun()] = i
	}
	return slices.SortedStableFunc(slices.Values(changes), func(a, b *searchwire.RollChange) int {
		return cmp.Or(first[a.Stamp.GetRun()]-first[b.Stamp.GetRun()], cmp.Compare(a.Stamp.GetNumber(), b.Stamp.GetNumber()))
	})
}

// takesIn reports whether a roll was saved after a change. A run read the changes of all earlier ones as it began.
func takesIn(roll *searchwire.Roll, stamp *searchwire.Roll_Stamp) bool {
	i := slices.IndexFunc(roll.Seen, func(seen *searchwire.Roll_Stamp) bool { return seen.Run == stamp.GetRun() })
	return i > 0 || i == 0 && stamp.GetNumber() <= roll.Seen[0].Number
}

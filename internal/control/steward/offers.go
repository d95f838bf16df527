package steward

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/wire"
)

const (
	offersFile = "founders.json"
	// A founder's latest disks are remembered, up to so many.
	mostOffers = 4
)

// offers are the disks that the root's founders have been heard to have, now or earlier. The incarnation is only a digest, so
// these are what shows which disks it names once one of them has been replaced. A wrong one matches no digest.
type offers struct {
	path     string
	founders []string

	mu     sync.Mutex
	bySite map[string][]uint64
}

// loadOffers does without a file that it cannot read. The other founders have their own.
func loadOffers(dataDir string, founders []string) *offers {
	o := &offers{path: filepath.Join(dataDir, offersFile), founders: founders}
	if saved, err := os.ReadFile(o.path); err != nil || json.Unmarshal(saved, &o.bySite) != nil || o.bySite == nil {
		o.bySite = map[string][]uint64{}
	}
	return o
}

// note remembers the founders' disks among some.
func (o *offers) note(disks ...*wire.FounderDisk) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	news := false
	for _, disk := range disks {
		known := o.bySite[disk.Site]
		if disk.Id != 0 && slices.Contains(o.founders, disk.Site) && !slices.Contains(known, disk.Id) {
			o.bySite[disk.Site] = append(known[max(len(known)-mostOffers+1, 0):], disk.Id)
			news = true
		}
	}
	if !news {
		return nil
	}
	encoded, _ := json.Marshal(o.bySite) // Plain fields always encode.
	return renameio.WriteFile(o.path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(o.path)))
}

func (o *offers) all() (disks []*wire.FounderDisk) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, site := range o.founders {
		for _, id := range o.bySite[site] {
			disks = append(disks, &wire.FounderDisk{Site: site, Id: id})
		}
	}
	return disks
}

// namedBy returns the disk of each founder that an incarnation is the digest of, or nil if they are not all among those offered.
func namedBy(incarnation uint64, founders []string, offered []*wire.FounderDisk) []uint64 {
	var extend func(disks []uint64) []uint64
	extend = func(disks []uint64) []uint64 {
		if len(disks) == len(founders) {
			if incarnationOf(disks) == incarnation {
				return disks
			}
			return nil
		}
		var tried []uint64
		for _, disk := range offered {
			if disk.Site != founders[len(disks)] || slices.Contains(tried, disk.Id) {
				continue
			}
			tried = append(tried, disk.Id)
			if found := extend(append(disks, disk.Id)); found != nil {
				return found
			}
		}
		return nil
	}
	return extend(nil)
}

package lease

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/wire"
)

// A home's values can be staged at its new cell while the old one still serves it. The freeze then lasts only as long as
// the rest takes: the records' owners, and the values that have changed since.
//
// A stage is only a cache, so its steps may be late, lost or repeated. A staged record has nothing but its key, value,
// fence and version, and is never served as it is. A page that is installed names the fence and version of each value that
// it leaves out, and is refused unless the stage has just that one. Each write raises a record's version, and one that is
// created again has a higher fence, so within one history of the old cell those two fix the value. Whoever
// stages draws the stage's number and forgets it with its leadership, so no stage spans two histories.

// Stamp stands for one value of a record. If two are confused, the new cell refuses the page.
func Stamp(key string, fence, version uint64) uint64 {
	var numbers [24]byte
	binary.LittleEndian.PutUint64(numbers[:], xxhash.Sum64String(key))
	binary.LittleEndian.PutUint64(numbers[8:], fence)
	binary.LittleEndian.PutUint64(numbers[16:], version)
	return xxhash.Sum64(numbers[:])
}

type stamps map[uint64]bool

func newStamps(list []uint64) stamps {
	set := make(stamps, len(list))
	for _, stamp := range list {
		set[stamp] = true
	}
	return set
}

func (set stamps) has(r *record) bool {
	return len(set) > 0 && set[Stamp(r.key, uint64(r.fence), r.version)]
}

// takesStage reports whether the cell has no use for the home's records.
func (h *home) takesStage() bool {
	return h.Phase == wire.HomeState_MOVED || h.Phase == wire.HomeState_REFUSED
}

// hasStage reports whether the home's records are all of the page's stage.
func (h *home) hasStage(page *wire.ExportPage) bool {
	return h.takesStage() && h.Stage != 0 && h.Stage == page.GetStage()
}

// stage applies STAGE or UNSTAGE. A page of another stage replaces the one that the cell has.
func (s *State) stage(h *home, step *wire.MoveStep) *wire.Result {
	page := step.Page
	if refusal := checkPage(step); refusal != nil {
		return refusal
	}
	switch {
	case page.Stage == 0:
		return failure(wire.Code_INVALID, "the page names no stage")
	case step.Step == wire.MoveStep_UNSTAGE:
		if h != nil && h.hasStage(page) {
			s.purge(h, maxRecords)
		}
		return &wire.Result{}
	case h != nil && !h.takesStage():
		return failure(wire.Code_HELD, "the cell has home %q", step.Home)
	}
	if refusal := s.refusePage(); refusal != nil {
		return refusal
	}
	if h == nil {
		h = s.newHome(&wire.HomeState{Name: strings.Clone(step.Home), Phase: wire.HomeState_REFUSED})
	}
	if !h.hasStage(page) {
		s.purge(h, maxRecords)
		h.Stage = page.Stage
	}
	s.saved.Fence = max(s.saved.Fence, page.Fence)
	for _, saved := range page.Records {
		if saved.Staged {
			continue
		}
		if earlier := s.records.find(saved.Key); earlier != nil {
			s.remove(earlier)
		}
		s.restore(s.createFrom(h, saved), &wire.SavedRecord{Fence: saved.Fence, Version: saved.Version})
		s.records.share()
	}
	return &wire.Result{}
}

// takeStaged returns the records that have the values which a page leaves out, in its order. It drops
// the other staged records among the page's keys, which have since changed or been deleted. A refusal changes nothing.
func (s *State) takeStaged(h *home, page *wire.ExportPage) (staged []*record, refusal *wire.Result) {
	var wanted []*wire.SavedRecord
	for _, saved := range page.Records {
		if saved.Staged {
			wanted = append(wanted, saved)
		}
	}
	var outdated []*record
	if h.Stage != 0 {
		s.ascend(h.Name+"/", page.After, func(r *record) bool {
			if page.Next != "" && r.key > page.Next {
				return false
			}
			if next := len(staged); next < len(wanted) && h.Stage == page.Stage && r.hasValueOf(wanted[next]) {
				staged = append(staged, r)
			} else {
				outdated = append(outdated, r)
			}
			return true
		})
	}
	if len(staged) < len(wanted) {
		return nil, failure(wire.Code_NOT_FOUND, "the value of %q is not staged", wanted[len(staged)].Key)
	}
	for _, r := range outdated {
		s.remove(r)
	}
	return staged, nil
}

func (r *record) hasValueOf(saved *wire.SavedRecord) bool {
	return r.key == saved.Key && r.fence == Fence(saved.Fence) && r.version == saved.Version
}

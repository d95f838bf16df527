package lease

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// home is a home that this cell serves, or once had to do with.
type home struct {
	*wire.HomeState
	// bundles holds the records of each bundle in key order.
	bundles map[string][]*record
	events  fifo[event]
	hosts   hostList
	meters  []meter
	// passage is where the next event of a followed home goes, if it has had one since the last checkpoint.
	passage *passage
	// dropped holds the keys of the last few events before those.
	dropped fifo[string]
	// relabelled, if set, holds the records that are marked so, in the order of their marks.
	relabelled *recordIndex
}

func (h *home) serving() bool { return h.Phase == wire.HomeState_SERVING }

func (s *State) newHome(state *wire.HomeState) *home {
	h := &home{HomeState: state, bundles: map[string][]*record{}}
	s.homes[state.Name] = h
	s.fitMeters(h)
	return h
}

func (s *State) servedHome(name string) (*home, *wire.Result) {
	h := s.homes[name]
	if h != nil && h.serving() {
		return h, nil
	}
	result := &wire.Result{Code: wire.Code_WRONG_CELL}
	if h != nil && (h.Target != 0 || h.Restoring) {
		result.Home = proto.CloneOf(h.HomeState)
	}
	return nil, result
}

func checkHomeName(name string) *wire.Result {
	if err := limits.Name("home", name); err != nil {
		return failure(wire.Code_INVALID, "%v", err)
	}
	if name == "" || strings.Contains(name, "/") {
		return failure(wire.Code_INVALID, "home %q is empty or holds a slash", name)
	}
	return nil
}

func (s *State) addHome(name string, floor uint64) *wire.Result {
	if refusal := checkHomeName(name); refusal != nil {
		return refusal
	}
	h := s.homes[name]
	if h == nil {
		h = s.newHome(&wire.HomeState{Name: strings.Clone(name)})
		if s.has(revisionFloors) {
			// A watcher of an earlier home of this name must not take the new changes for the next of its own.
			h.Revision = floor
		}
	}
	return &wire.Result{Home: proto.CloneOf(h.HomeState)}
}

// ascend visits in order the records whose keys have the prefix and come after a key.
func (s *State) ascend(prefix, after string, visit func(*record) bool) {
	s.ordered.AscendGreaterOrEqual(&record{key: max(prefix, after+"\x00")}, func(r *record) bool {
		return strings.HasPrefix(r.key, prefix) && visit(r)
	})
}

// recordsOf lists a home's first records.
func (s *State) recordsOf(h *home, most int) []*record {
	records := make([]*record, 0, min(int(h.Records), most))
	s.ascend(h.Name+"/", "", func(r *record) bool {
		records = append(records, r)
		return len(records) < most
	})
	return records
}

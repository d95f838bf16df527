package lease

import "slices"

// testTimer keeps the last word on each home that has arrived with each session.
type testTimer struct {
	untimed
	pack     func(Session, bool) Permits
	loadedAt uint64
	arrivals map[SessionID][]Arrival
	byHomes  []SessionID
}

func (t *testTimer) Loaded(index uint64, _ func(func(Session) bool), _ []SessionID) {
	t.loadedAt, t.arrivals = index, map[SessionID][]Arrival{}
}

func (t *testTimer) find(id SessionID, home string, index uint64) int {
	return slices.IndexFunc(t.arrivals[id], func(a Arrival) bool { return a.Home == home && a.Index == index })
}

func (t *testTimer) Arrived(session Session, home string, index uint64, attached bool) {
	if t.find(session.ID, home, index) < 0 {
		t.arrivals[session.ID] = append(t.arrivals[session.ID], Arrival{Home: home, Index: index})
	}
	if attached {
		t.byHomes = append(t.byHomes, session.ID)
	}
}

func (t *testTimer) Brought(id SessionID, arrival Arrival) {
	if i := t.find(id, arrival.Home, arrival.Index); i >= 0 {
		t.arrivals[id][i] = arrival
	}
}

func (t *testTimer) Pack(session Session, attached bool) Permits {
	if t.pack == nil {
		return Permits{}
	}
	return t.pack(session, attached)
}

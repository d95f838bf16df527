package wire

// OwnersOnly reports whether a feed wants only changes of owner. All its homes are alike in that.
func (q *FeedQuery) OwnersOnly() bool { return len(q.GetHomes()) > 0 && q.Homes[0].OwnersOnly }

// OmitSameOwners shortens some events. A deal gives each heir a run of records, so that halves the bytes of a failover.
func OmitSameOwners(events []*Event) {
	for i := len(events) - 1; i > 0; i-- {
		before, r := events[i-1].Record, events[i].Record
		if r.Owner == before.Owner && r.OwnerAddress == before.OwnerAddress && r.Pool == before.Pool {
			events[i].SameOwner, r.Owner, r.OwnerAddress, r.Pool = true, "", "", ""
		}
	}
}

// RestoreSameOwners undoes that.
func RestoreSameOwners(events []*Event) {
	for i := 1; i < len(events); i++ {
		if before, r := events[i-1].GetRecord(), events[i].GetRecord(); events[i].SameOwner && r != nil {
			events[i].SameOwner, r.Owner, r.OwnerAddress, r.Pool = false, before.GetOwner(), before.GetOwnerAddress(), before.GetPool()
		}
	}
}

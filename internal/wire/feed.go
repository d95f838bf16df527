package wire

// OwnersOnly reports whether a feed wants only changes of owner. All its homes are alike in that.
func (q *FeedQuery) OwnersOnly() bool { return len(q.GetHomes()) > 0 && q.Homes[0].OwnersOnly }

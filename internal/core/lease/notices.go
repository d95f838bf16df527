package lease

import (
	"errors"
	"fmt"
	"sort"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A session keeps maxNotices notices, or two for each record that it has held or awaited at one time,
// since all those may end at once. One whose reader falls further behind must detach. Those that have
// been read stay only while all fit readNoticeBytes, for a client whose stream broke before it had them.
const (
	maxNotices      = limits.SessionNotices
	readNoticeBytes = limits.ValueBytes
	// Beside its encoding, a notice takes about this much on disk, and this much in memory.
	noticeSavedBytes, noticeIndexBytes = 24, 224
)

func noticeKey(id SessionID, position uint64) string {
	return numberedKey(numberedKey(noticePrefix, uint64(id)), position)
}

// notify tells a session that this cell has stopped keeping a lease alive. Acknowledged renewals
// extend none of its leases here until it has read that.
func (s *State) notify(c *session, grant *wire.Grant) {
	c.Barrier = s.nextPosition(c, true)
	if s.has(countedClaims) {
		c.MostClaims = max(c.MostClaims, uint32(c.held+len(c.waits)))
	}
	notice := &wire.SavedSession_Notice{Position: c.Barrier, Grant: grant}
	s.table.Set(noticeKey(c.id, notice.Position), wire.Encode(grant))
	s.addNotice(c, notice)
	s.trimNotices(c)
	if grant.Kind == wire.Grant_REVOKED && grant.Acquire == 0 {
		s.timer.Revoked(s.describeSession(c))
	}
}

func (s *State) noteRead(c *session, position uint64) {
	if position = min(position, c.Newest); position > c.Read {
		c.Read = position
		s.trimNotices(c)
		s.unsaved.session(c.id)
	}
}

func (s *State) trimNotices(c *session) {
	for len(c.notices) > maxNotices && (len(c.notices) > 2*int(c.MostClaims) || c.noticeBytes > readNoticeBytes && c.notices[0].Position <= c.Read) {
		s.dropNotice(c)
	}
}

func (s *State) addNotice(c *session, notice *wire.SavedSession_Notice) {
	c.notices, c.noticeBytes = append(c.notices, notice), c.noticeBytes+notice.SizeVT()
	s.sizes.notices++
	s.sizes.noticeBytes += notice.SizeVT()
}

func (s *State) dropNotice(c *session) {
	oldest := c.notices[0]
	c.notices[0] = nil
	c.Dropped, c.notices, c.noticeBytes = oldest.Position, c.notices[1:], c.noticeBytes-oldest.SizeVT()
	s.sizes.notices--
	s.sizes.noticeBytes -= oldest.SizeVT()
	if len(c.Notices) > 0 {
		c.Notices = c.Notices[1:]
	} else {
		s.table.Delete(noticeKey(c.id, oldest.Position))
	}
}

func (c *session) noticesAfter(position uint64) []*wire.SavedSession_Notice {
	return c.notices[sort.Search(len(c.notices), func(i int) bool { return c.notices[i].Position > position }):]
}

// loadNotice is called in the order of the keys, and so of each session's positions.
func (s *State) loadNotice(key string, value []byte) error {
	owner := key[:max(len(key)-8, 0)]
	id, badID := keyNumber(noticePrefix, owner)
	position, badPosition := keyNumber(owner, key)
	grant := &wire.Grant{}
	if err := errors.Join(badID, badPosition, grant.UnmarshalVT(value)); err != nil {
		return err
	}
	c := s.sessions[SessionID(id)]
	if c == nil {
		return fmt.Errorf("a notice is for session %x, which has ended", id)
	}
	s.addNotice(c, &wire.SavedSession_Notice{Position: position, Grant: grant})
	return nil
}

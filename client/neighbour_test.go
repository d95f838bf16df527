package client_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func playWithNeighbour(t *testing.T, script func(*scene)) {
	play(t, client.Controller{}, []string{"a:1", "b:1"}, func(s *scene) {
		s.inherit()
		script(s)
	})
}

func (n *scriptedNode) hangFor(length time.Duration) {
	n.locked(func() { n.hung = true })
	time.Sleep(length)
	n.locked(func() { n.hung = false })
	time.Sleep(time.Second)
}

// moved reports whether the session has been opened on b for more than renewals.
func (s *scene) moved() (moved bool) {
	synctest.Wait()
	s.b.locked(func() { moved = s.b.opened != nil && !s.b.opened.Guest })
	return moved
}

func TestANeighbourGetsRenewalsOnlyWhileTheNodeIsLate(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.a.hangFor(time.Second)
		var during, after uint64
		s.b.locked(func() { during = s.b.renewed })
		time.Sleep(5 * time.Second)
		s.b.locked(func() { after = s.b.renewed })
		s.holds(during > 0 && after == during && !s.moved(), "the neighbour had renewal %d, and later %d", during, after)
		s.told()
	})
}

func TestANodeThatHasStumbledBeforeIsWaitedFor(t *testing.T) {
	for _, stumbled := range []bool{false, true} {
		playWithNeighbour(t, func(s *scene) {
			if stumbled {
				s.a.hangFor(time.Second)
			}
			s.a.hangFor(2 * time.Second)
			s.holds(s.moved() != stumbled, "moved is %v", s.moved())
			s.a.hangFor(5 * time.Second)
			s.holds(s.moved(), "the session stayed with a node that hangs")
			s.told()
		})
	}
}

func TestANodeThatAnswersIsLeftOnlyForOneThatConfirms(t *testing.T) {
	for _, better := range []bool{false, true} {
		playWithNeighbour(t, func(s *scene) {
			if s.a.confirm(); !better {
				s.b.confirm()
			}
			time.Sleep(5 * time.Second)
			s.holds(s.moved() == better, "moved is %v", s.moved())
		})
	}
}

func TestASessionIsRenewedWhileItMoves(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.a.locked(func() { s.a.hung = true })
		time.Sleep(time.Second)
		s.b.locked(func() { s.b.openTakes = 2500 * time.Millisecond })
		time.Sleep(5 * time.Second)
		s.holds(s.moved(), "the session has not moved")
		s.told()
	})
}

func TestAGuestVouchesForItsNodeUnlessThatIsBlocked(t *testing.T) {
	for _, blocked := range []bool{false, true} {
		playWithNeighbour(t, func(s *scene) {
			s.a.locked(func() { s.a.blocked = blocked })
			s.a.confirm()
			time.Sleep(2 * time.Second)
			s.b.locked(func() { s.holds(s.b.renewed > 0 && s.b.nodeWorks != blocked, "the guest said %v", s.b.nodeWorks) })
		})
	}
}

func TestOneBlockedCellCountsAgainstNoOtherWhileTheSessionMoves(t *testing.T) {
	play(t, client.Controller{}, []string{"a:1", "b:1"}, func(s *scene) {
		s.a.push(at(2, 20, 0))
		putAsync(s.inherit(), "unanswered")
		s.a.locked(func() { s.a.blocked, s.a.blockedCells = true, []uint64{1} })
		time.Sleep(500 * time.Millisecond)
		s.a.locked(func() { s.a.hung = true })
		for _, moved := range []bool{false, true} {
			time.Sleep(1200 * time.Millisecond)
			s.holds(s.moved() == moved, "moved is %v", s.moved())
			s.b.locked(func() {
				said := s.b.lastRenewal
				s.holds(!said.Stalled && slices.Equal(said.BlockedCells, []uint64{1}) != moved, "the session said %v", said)
			})
		}
	})
}

func TestACursorSaysWhetherItsAttachmentIsIdle(t *testing.T) {
	play(t, client.Controller{}, []string{"a:1", "b:1"}, func(s *scene) {
		s.a.push(at(2, 20, 0))
		s.inherit()
		s.a.hangFor(2 * time.Second)
		s.holds(s.moved() && len(s.b.opened.Cursors) == 2, "b was opened with %v", s.b.opened)
		for _, cursor := range s.b.opened.Cursors {
			s.holds(cursor.Idle == (cursor.Cell == 2), "cursor %v", cursor)
		}
	})
}

func TestANeighbourHearsOfANewAttachment(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.a.hangFor(time.Second)
		s.a.push(at(2, 20, 0))
		s.a.hangFor(time.Second)
		s.holds(!s.moved() && len(s.b.opened.Cursors) == 2, "b was opened with %v", s.b.opened)
	})
}

func TestANodeThatOwesEventsIsLeftAsSoonAsANeighbourShowsThat(t *testing.T) {
	playWithNeighbour(t, func(s *scene) {
		s.a.confirm()
		s.b.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10, Barrier: 2})
		time.Sleep(1500 * time.Millisecond)
		s.holds(s.moved(), "the session has stayed")
	})
}

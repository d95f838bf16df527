package client_test

import (
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

var (
	leaving = &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVING, Home: "home", Epoch: 1}
	moved   = &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_MOVED, Home: "home"}
)

// repeat is a grant as the home's second cell repeats it.
func repeat(event *kestrelv1.SessionEvent) *kestrelv1.SessionEvent {
	event.Grant.Repeated, event.Grant.Epoch = true, 1
	return event
}

// playBetweenCells has both cells confirm the session.
func playBetweenCells(t *testing.T, script func(*scene)) {
	playAlone(t, func(s *scene) {
		s.a.confirm(&kestrelv1.Confirmation{Cell: 1, Attachment: 10}, &kestrelv1.Confirmation{Cell: 2, Attachment: 20})
		time.Sleep(time.Second)
		script(s)
	})
}

func (s *scene) end(cell, attachment uint64) {
	s.a.say(&kestrelv1.RenewResponse{Confirmations: []*kestrelv1.Confirmation{{Cell: cell, Attachment: attachment, Ended: true}}})
}

func TestTheOldCellsLateStreamTakesNoLeaseBack(t *testing.T) {
	playBetweenCells(t, func(s *scene) {
		outcome := start(func() error { _, err := s.session.Acquire(s.Context(), key); return err })
		acquire := s.a.next()
		acquire.queue(at(1, 10, 0))
		s.a.push(at(2, 20, 1), repeat(acquire.grantEvent(7)))
		s.is(<-outcome, nil)
		s.a.push(at(1, 10, 2), acquire.grantEvent(7), leaving)
		s.a.push(at(2, 20, 1), moved)
		s.end(1, 10)
		time.Sleep(time.Minute)
		s.a.expectNothing()
		s.told(client.Granted)
	})
}

func TestGrantsThatAMoveOvertookAreAskedForAgain(t *testing.T) {
	playBetweenCells(t, func(s *scene) {
		s.a.push(at(2, 20, 2), repeat(bundled("home/1", 7, 0, true)), repeat(bundled("home/2", 8, 0, false)))
		again := s.a.next()
		s.holds(again.GetRelease().GetUnseen() && len(again.GetRelease().BundleFences) == 1, "got %v", again.Operation)
		s.a.push(at(1, 10, 2), bundled("home/1", 7, 0, true), bundled("home/2", 8, 0, false))
		s.a.expectNothing()
		s.told()
		again.succeed()
		s.a.push(at(2, 20, 4), bundled("home/1", 9, 0, true), bundled("home/2", 10, 0, false))
		s.told(client.Granted, client.Granted)
	})
}

func TestAMoveEndsThoughItsNewAttachmentHas(t *testing.T) {
	playBetweenCells(t, func(s *scene) {
		lease := s.inherit()
		s.a.push(at(1, 10, 2), leaving)
		s.end(2, 20)
		s.a.push(at(2, 20, 1), moved)
		s.is(lease.Err(), client.ErrLost)
	})
}

func TestACreationOutlivesAMove(t *testing.T) {
	for name, finish := range map[string]func(*scene, request){
		"answered by the new cell": func(_ *scene, create request) {
			answer := &kestrelv1.AcquireResponse{Grant: &kestrelv1.Grant{Key: key, Fence: 7, Epoch: 1}, Cursor: at(2, 20, 0), Epoch: 1}
			create.answer(&kestrelv1.OperationResult{Acquire: answer})
		},
		"answered late by the old": func(s *scene, create request) {
			create.grant(7, at(1, 10, 0))
			s.told()
			s.a.push(at(2, 20, 1), repeat(create.grantEvent(7)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			playBetweenCells(t, func(s *scene) {
				outcome := s.create()
				create := s.a.next()
				s.a.push(at(1, 10, 1), leaving)
				finish(s, create)
				s.is(<-outcome, nil)
				s.a.push(at(2, 20, 1), moved)
				s.told(client.Granted)
			})
		})
	}
}

func TestTheOldCellsLatePushRevivesNoGrant(t *testing.T) {
	playBetweenCells(t, func(s *scene) {
		s.a.push(at(2, 20, 1), repeat(bundled(key, 7, 0, false)))
		s.a.next().succeed()
		time.Sleep(time.Minute)
		s.a.push(at(1, 10, 1), bundled(key, 7, 0, false))
		s.a.expectNothing()
		s.told()

		// After a restore, an earlier epoch has later fences.
		s.a.push(at(1, 10, 2), bundled(key, 8, 0, false))
		s.told(client.Granted)
	})
}

package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func bundled(key string, fence, request uint64, follows bool) *kestrelv1.SessionEvent {
	return &kestrelv1.SessionEvent{Grant: &kestrelv1.Grant{Key: key, Fence: fence, Bundle: "chain", RequestId: request, BundleFollows: follows}}
}

// inheritPair pushes a bundle of two records, under fences 7 and 8.
func (s *scene) inheritPair() []*client.Lease {
	s.a.push(at(1, 10, 2), bundled("home/1", 7, 0, true), bundled("home/2", 8, 0, false))
	s.told(client.Granted, client.Granted)
	return s.session.Leases()[0].Mates()
}

func TestABundleIsHeldBackUntilItIsWhole(t *testing.T) {
	sizes := make(chan int, 3)
	work := func(_ context.Context, lease *client.Lease) { sizes <- len(lease.Mates()) }
	play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
		s.a.push(at(1, 10, 2), bundled("home/2", 7, 0, true), bundled("home/1", 8, 0, true))
		s.told()
		s.holds(len(s.session.Leases())+len(sizes) == 0, "part of the bundle is in use")
		s.a.push(at(1, 10, 3), bundled("home/3", 9, 0, false))
		s.told(client.Granted, client.Granted, client.Granted)
		for range 3 {
			s.holds(<-sizes == 3, "work began on part of the bundle")
		}
	})
}

func TestABundleWhoseRestHasGoneIsNotHeldBack(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.push(at(1, 10, 1), bundled("home/1", 7, 0, true))
		s.a.push(at(1, 10, 2))
		s.told(client.Granted)
	})
}

func TestABundleIsNotBelievedAfterItsRequestWasWithdrawn(t *testing.T) {
	playAlone(t, func(s *scene) {
		ctx, giveUp := context.WithCancel(s.Context())
		outcome := start(func() error { _, err := s.session.Request(ctx, "home/2"); return err })
		request := s.a.next()
		request.queue(at(1, 10, 0))
		id := request.GetAcquire().RequestId
		s.a.push(at(1, 10, 1), bundled("home/1", 7, id, true))
		giveUp()
		s.cancelOf(request).succeed()
		s.is(<-outcome, client.ErrRefused)
		s.a.push(at(1, 10, 2), bundled("home/2", 8, id, false))
		s.told()
	})
}

func TestACreationThatIsRecalledAtOnceHasSucceeded(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := start(func() error {
			_, err := s.session.CreateBundle(s.Context(), "chain", map[string][]byte{"home/1": nil, "home/2": nil})
			return err
		})
		request := s.a.next()
		request.queue(at(1, 10, 0))
		id := request.GetAcquire().RequestId
		first, second := bundled("home/1", 7, id, true), bundled("home/2", 8, id, false)
		first.Grant.Recalled, second.Grant.Recalled = true, true
		s.a.push(at(1, 10, 2), first, second)
		s.is(<-outcome, nil)
	})
}

func TestARecalledBundleStaysWholeWhileWorkOnItGoesOn(t *testing.T) {
	var finish chan struct{}
	work := func(_ context.Context, lease *client.Lease) {
		if lease.Key() == "home/2" {
			<-finish
		}
	}
	play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
		finish = make(chan struct{})
		pair := s.inheritPair()
		first, second := bundled("home/1", 7, 0, true), bundled("home/2", 8, 0, false)
		first.Grant.Recalled, second.Grant.Recalled = true, true
		s.a.push(at(1, 10, 4), first, second)
		s.told(client.Recalled, client.Recalled)
		s.a.expectNothing()
		s.holds(len(pair[1].Mates()) == 2, "the bundle has fallen apart")
		close(finish)
		s.told(client.Released, client.Released)
	})
}

func TestACreationIsNeverSentTwice(t *testing.T) {
	for name, disturb := range map[string]func(*scene, request){
		"unknown": func(_ *scene, r request) { r.fail(kestrelv1.Failure_UNKNOWN) },
		"revoked": func(s *scene, r request) {
			r.queue(at(1, 10, 0))
			synctest.Wait()
			s.a.push(at(1, 10, 1), &kestrelv1.SessionEvent{Kind: kestrelv1.SessionEvent_REVOKED, Grant: &kestrelv1.Grant{Key: key, Fence: 7}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			playAlone(t, func(s *scene) {
				outcome := start(func() error {
					_, err := s.session.CreateBundle(s.Context(), "chain", map[string][]byte{key: nil, key + "/hop": nil})
					return err
				})
				request := s.a.next()
				disturb(s, request)
				s.cancelOf(request).succeed()
				s.is(<-outcome, client.ErrUnknown)
				s.a.expectNothing()
			})
		})
	}
}

func TestNoPartOfABundleIsTakenWithoutTheRest(t *testing.T) {
	playAlone(t, func(s *scene) {
		const withdrawnRequest = 99
		s.a.push(at(1, 10, 2), bundled("home/1", 7, 0, true), bundled("home/2", 8, withdrawnRequest, false))
		s.holds(s.a.next().GetRelease().GetFence()+s.a.next().GetRelease().GetFence() == 7+8, "a grant was kept")
		s.told()
	})
}

func TestAHandoffWaitsForTheWritesOfTheWholeBundle(t *testing.T) {
	playAlone(t, func(s *scene) {
		pair := s.inheritPair()
		putAsync(pair[1], "last")
		write := s.a.next()
		refused := start(func() error { return pair[0].Handoff(s.Context(), "next") })
		s.told(client.Released, client.Released)
		s.a.expectNothing()
		write.succeed(1)
		s.a.next().fail(kestrelv1.Failure_REFUSED)
		s.is(<-refused, client.ErrRefused)
		s.told(client.Resumed, client.Resumed)

		outcome := start(func() error { return pair[0].Handoff(s.Context(), "next") })
		handoff := s.a.next()
		s.holds(len(handoff.GetRelease().BundleFences) == 1 && handoff.GetRelease().BundleFences[0] == 8, "got %v", handoff.Operation)
		handoff.succeed()
		s.is(<-outcome, nil)
		s.is(pair[1].Handoff(s.Context(), "next"), nil)
		s.is(pair[1].Handoff(s.Context(), "another"), client.ErrFenced)
		s.a.expectNothing()
	})
}

func TestAfterAnUnknownHandoffABundleGoesToThePoolAsOne(t *testing.T) {
	playAlone(t, func(s *scene) {
		pair := s.inheritPair()
		outcome := start(func() error { return pair[0].Handoff(s.Context(), "next") })
		for {
			next := s.a.next()
			if release := next.GetRelease(); release.To == "" {
				s.holds(release.ToPool && len(release.BundleFences) == 1, "got %v", release)
				break
			}
		}
		s.is(<-outcome, client.ErrUnknown)
	})
}

func TestNoWorkStartsOnPartOfABundleThatComesRecalled(t *testing.T) {
	work := func(context.Context, *client.Lease) { t.Error("work began on a recalled bundle") }
	play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
		outcome := start(func() error { _, err := s.session.Request(s.Context(), "home/2"); return err })
		request := s.a.next()
		request.queue(at(1, 10, 0))
		id := request.GetAcquire().RequestId
		first, second := bundled("home/1", 7, id, true), bundled("home/2", 8, id, false)
		first.Grant.Recalled, second.Grant.Recalled = true, true
		s.a.push(at(1, 10, 2), first, second)
		s.is(<-outcome, nil)
	})
}

func TestNoPartOfABundleIsAskedForAgainWithoutTheRest(t *testing.T) {
	playBetweenCells(t, func(s *scene) {
		const withdrawnRequest = 99
		s.a.push(at(2, 20, 2), repeat(bundled("home/1", 7, 0, true)), repeat(bundled("home/2", 8, withdrawnRequest, false)))
		for range 2 {
			release := s.a.next().GetRelease()
			s.holds(release.GetToPool() && !release.GetUnseen(), "got %v", release)
		}
		s.told()
	})
}

func TestNoWorkStartsOnWhatCameWithTheAnswerToAWithdrawnRequest(t *testing.T) {
	for name, asked := range map[string]bool{"pushed": false, "the answer to another request": true} {
		t.Run(name, func(t *testing.T) {
			work := func(context.Context, *client.Lease) { t.Error("work began on part of the bundle") }
			play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
				queue := func(ctx context.Context, key string) uint64 {
					start(func() error { _, err := s.session.Request(ctx, key); return err })
					request := s.a.next()
					request.queue(at(2, 20, 0))
					return request.GetAcquire().RequestId
				}
				ctx, giveUp := context.WithCancel(s.Context())
				withdrawn, other := queue(ctx, "home/1"), uint64(0)
				if asked {
					other = queue(s.Context(), "home/2")
				}
				// The cell has yet to confirm a renewal, so the answers wait.
				s.a.push(at(2, 20, 2), bundled("home/1", 7, withdrawn, true), bundled("home/2", 8, other, false))
				giveUp()
				synctest.Wait()
				s.a.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 20})
				time.Sleep(time.Second)
				s.holds(len(s.session.Leases()) == 0, "part of the bundle is held")
			})
		})
	}
}

func TestWhatIsPushedWithAnAnswerWaitsForIt(t *testing.T) {
	for _, withdrawn := range []bool{false, true} {
		playAlone(t, func(s *scene) {
			ctx, giveUp := context.WithCancel(s.Context())
			defer giveUp()
			outcome := start(func() error { _, err := s.session.Acquire(ctx, "home/1"); return err })
			request := s.a.next()
			request.queue(at(2, 20, 0))
			// The cell has yet to confirm a renewal, so the answer waits.
			s.a.push(at(2, 20, 2), bundled("home/1", 7, request.GetAcquire().RequestId, true), bundled("home/2", 8, 0, false))
			s.told()
			if withdrawn {
				giveUp()
				first, second := s.a.next(), s.a.next()
				s.holds(first.GetRelease().GetFence()+second.GetRelease().GetFence() == 8, "the pushed record is not given back")
				s.told()
				return
			}
			s.a.confirm(&kestrelv1.Confirmation{Cell: 2, Attachment: 20})
			time.Sleep(time.Second)
			s.is(<-outcome, nil)
			s.told(client.Granted, client.Granted)
			mates := s.session.Leases()[0].Mates()
			s.holds(!mates[0].Pushed() && mates[1].Pushed(), "the wrong lease counts as pushed")
		})
	}
}

func TestARecalledBundleIsKeptForWorkThatHasDeletedItsRecordOrTriedTo(t *testing.T) {
	for _, refused := range []bool{false, true} {
		var mateEnds, finish chan struct{}
		work := func(ctx context.Context, lease *client.Lease) {
			if <-ctx.Done(); lease.Key() == "home/1" {
				<-mateEnds
				return
			}
			_ = lease.Delete(context.Background())
			<-finish
		}
		play(t, client.Controller{Work: work}, []string{"a:1"}, func(s *scene) {
			mateEnds, finish = make(chan struct{}), make(chan struct{})
			pair := s.inheritPair()
			first, second := bundled("home/1", 7, 0, true), bundled("home/2", 8, 0, false)
			first.Grant.Recalled, second.Grant.Recalled = true, true
			s.a.push(at(1, 10, 4), first, second)
			deletion := s.a.next()
			close(mateEnds)
			if synctest.Wait(); refused {
				deletion.fail(kestrelv1.Failure_VERSION_MISMATCH)
			} else {
				deletion.succeed(0)
			}
			during := pair[0].Err()
			close(finish)
			synctest.Wait()
			s.is(during, client.ErrRecalled)
			s.is(pair[0].Err(), client.ErrReleased)
			s.is(pair[1].Err(), client.ErrReleased)
		})
	}
}

func TestACreatedBundleHasJustTheLeasesThatWereAskedFor(t *testing.T) {
	for _, whole := range []bool{true, false} {
		playAlone(t, func(s *scene) {
			var leases []*client.Lease
			outcome := start(func() (err error) {
				leases, err = s.session.CreateBundle(s.Context(), "chain", map[string][]byte{"home/1": nil, "home/2": nil})
				return err
			})
			request := s.a.next()
			request.queue(at(1, 10, 0))
			id := request.GetAcquire().RequestId
			if !whole {
				s.a.push(at(1, 10, 3), bundled("home/handed", 6, 0, true), bundled("home/1", 7, id, false))
				s.is(<-outcome, client.ErrUnknown)
				release := s.a.next().GetRelease()
				s.holds(release.GetKey() == "home/1" && release.ToPool, "the node got %v", release)
				return
			}
			s.a.push(at(1, 10, 3), bundled("home/handed", 6, 0, true), bundled("home/1", 7, id, true), bundled("home/2", 8, id, false))
			s.is(<-outcome, nil)
			s.holds(len(leases) == 2 && leases[0].Key() == "home/1" && leases[1].Key() == "home/2", "it returned %d leases", len(leases))
		})
	}
}

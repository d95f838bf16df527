package client_test

import (
	"context"
	"net"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// List takes a while. The host "full" has a core reserved, and the cell of the host "dead" never answers.
func (n *scriptedNode) List(ctx context.Context, r *kestrelv1.ListRequest) (*kestrelv1.ListResponse, error) {
	time.Sleep(100 * time.Millisecond)
	page := &kestrelv1.ListResponse{}
	if strings.HasSuffix(r.Prefix, "/dead/") {
		<-ctx.Done()
	} else if strings.HasSuffix(r.Prefix, "/full/") {
		page.Records = []*kestrelv1.Record{{Key: r.Prefix + "1,cores=1", Owner: "rival@site"}}
	}
	return page, ctx.Err()
}

var oneCore = map[string]int64{"cores": 1}

func (s *scene) hostOfOneCore(id string) client.Host {
	host, err := client.NewHost(id, map[string]float64{"cores_capacity": 1}, map[string]string{"reserve_in": "home"})
	s.is(err, nil)
	return host
}

// reserve starts a reservation, and grants its record.
func (s *scene) reserve(host string) <-chan error {
	outcome := start(func() error {
		_, err := s.session.Reserve(s.Context(), s.hostOfOneCore(host), oneCore, nil)
		return err
	})
	create := s.a.next()
	grant := &kestrelv1.Grant{Key: create.GetAcquire().Key, Fence: 7}
	create.answer(&kestrelv1.OperationResult{Acquire: &kestrelv1.AcquireResponse{Grant: grant, Cursor: at(1, 10, 0), Fresh: true}})
	return outcome
}

func TestTheControllerLearnsOfAReservationOnlyIfItFits(t *testing.T) {
	var worked atomic.Int32
	play(t, client.Controller{Work: func(context.Context, *client.Lease) { worked.Add(1) }}, []string{"a:1"}, func(s *scene) {
		outcome := s.reserve("full")
		s.holds(len(s.session.Leases()) == 0, "an unchecked reservation is listed")
		s.a.next().succeed(1)
		s.is(<-outcome, client.ErrHeld)
		s.told()
		s.holds(worked.Load() == 0, "work ran for a reservation that was refused")

		outcome = s.reserve("free")
		s.told()
		s.is(<-outcome, nil)
		s.told(client.Granted)
		s.holds(worked.Load() == 1 && len(s.session.Leases()) == 1, "the reservation was not disclosed")
	})
}

func TestAReservationThatIsLostBeforeItsCheckFails(t *testing.T) {
	playAlone(t, func(s *scene) {
		outcome := s.reserve("free")
		s.a.say(&kestrelv1.RenewResponse{Confirmations: []*kestrelv1.Confirmation{{Cell: 1, Attachment: 10, Ended: true}}})
		s.is(<-outcome, client.ErrRefused)
		s.told()
	})
}

func TestAReservationWhoseCellDiesMidwayFailsInTimeAndIsUndoneLater(t *testing.T) {
	playAlone(t, func(s *scene) {
		began := time.Now()
		s.is(<-s.reserve("dead"), client.ErrRefused)
		s.holds(time.Since(began) < 15*time.Second, "the call took %v", time.Since(began))
		s.holds(s.a.next().mutation().Delete, "the record is not deleted")
	})
}

// muteConn loses all that is written to it once mute is set.
type muteConn struct {
	net.Conn
	mute *atomic.Bool
}

func (c muteConn) Write(data []byte) (int, error) {
	if c.mute.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// call makes a public call with some valid arguments, and awaits its outcome, or the first item if it yields any.
func (s *scene) call(method reflect.Value, lease *client.Lease) {
	samples := []any{
		"home/other", []byte("value"), client.Fence(7), oneCore, s.hostOfOneCore("free"), client.Controller{Name: "other"},
		map[string][]byte{"home/other": nil}, []client.Mutation{{Lease: lease}}, []client.HostReport{{ID: "host"}}, []string{"host"},
	}
	args := []reflect.Value{reflect.ValueOf(s.Context())}
	for i := 1; i < method.Type().NumIn(); i++ {
		args = append(args, reflect.Zero(method.Type().In(i)))
		for _, sample := range samples {
			if reflect.TypeOf(sample) == args[i].Type() {
				args[i] = reflect.ValueOf(sample)
			}
		}
	}
	invoke := method.Call
	if method.Type().IsVariadic() {
		invoke = method.CallSlice
	}
	switch result := invoke(args)[0]; {
	case result.Kind() != reflect.Func:
	case result.Type().NumIn() == 0:
		result.Call(nil)
	default:
		for range result.Seq2() {
			break
		}
	}
}

func TestEveryPublicCallEndsInTimeIfNothingAnswers(t *testing.T) {
	for i, kind := range []reflect.Type{reflect.TypeFor[*client.Client](), reflect.TypeFor[*client.Session](), reflect.TypeFor[*client.Lease]()} {
		for method := range kind.Methods() {
			if method.Type.NumIn() < 2 || method.Type.In(1) != reflect.TypeFor[context.Context]() {
				continue
			}
			t.Run(kind.Elem().Name()+"."+method.Name, func(t *testing.T) {
				var mute atomic.Bool
				network := func(ctx context.Context, addr string, dial dialer) (net.Conn, error) {
					conn, err := dial(ctx, addr)
					return muteConn{conn, &mute}, err
				}
				controller := map[string]client.Controller{"WaitStandby": {Pool: "pool", Capacity: 1}}[method.Name]
				playThrough(t, controller, []string{"a:1"}, network, func(s *scene) {
					lease, began := s.inherit(), time.Now()
					mute.Store(true)
					s.call(reflect.ValueOf([]any{s.client, s.session, lease}[i]).Method(method.Index), lease)
					took := time.Since(began)
					s.holds(took > 0 && took <= 15*time.Second, "the call took %v", took)
					_ = s.client.Close()
					time.Sleep(time.Minute)
				})
			})
		}
	}
}

func TestNoUncheckedReservationIsLeftForASuccessor(t *testing.T) {
	playAlone(t, func(s *scene) {
		s.a.locked(func() { s.a.drains = make([]error, 1000) })
		drainsSent := func() (sent int) {
			s.a.locked(func() { sent = 1000 - len(s.a.drains) })
			return sent
		}
		s.is(<-s.reserve("free"), nil)
		outcome := s.reserve("full")
		drained := start(func() error { return s.session.DrainTo(s.Context(), "next") })
		deletion := s.a.next()
		time.Sleep(time.Second)
		s.holds(drainsSent() == 0, "the drain has overtaken the reservation's deletion")
		deletion.succeed(1)
		s.is(<-outcome, client.ErrHeld)
		s.isUnknown(<-drained)
		s.holds(drainsSent() > 0, "the drain was not sent")
		_, err := s.session.Reserve(s.Context(), s.hostOfOneCore("free"), oneCore, nil)
		s.is(err, client.ErrInvalid)
	})
}

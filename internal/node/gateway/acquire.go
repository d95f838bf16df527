package gateway

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/apiwire"
)

// errUndated is for an acquire that fell foul of the date which its node gave it. A caller that sends no dates need not know
// of ask_again either, and would give up on a refusal.
var errUndated = failure.New(kestrelv1.Failure_UNKNOWN, "the request has no renewal to tell it from those that its session has cancelled; cancel it, and ask again")

func (g *Server) acquire(who caller, request *kestrelv1.AcquireRequest, finish finisher) (*route.Operation, error) {
	home, err := who.home(request.GetKey())
	if err != nil {
		refusal := failure.Of(err)
		if refusal.Detail.Reason == kestrelv1.Failure_DENIED {
			refusal.Detail.RefusedPrefix = who.DeniedPrefix(request.Key)
		}
		return nil, refusal
	}
	if err := cmp.Or(checkAcquire(request), g.checkReservation(request)); err != nil {
		return nil, err
	}
	created, err := g.creation(who, request)
	if err != nil {
		return nil, err
	}
	s, err := g.session(who)
	if err != nil {
		return nil, err
	}
	requestID := cmp.Or(request.RequestId, rand.Uint64()|1)
	body := who.operation()
	// Only the router's own attempts need the same ID. A copy through another node is known by its request's.
	who.signUnder(body, requestID, s.opening.Load())
	body.Renewal = s.renewal.Load()
	date := cmp.Or(request.Renewal, body.Renewal)
	body.Kind = &wire.Operation_Acquire{Acquire: &wire.Acquire{
		Key: request.Key, Queue: request.Queue, Bundle: request.Bundle, Controller: s.certified.Load(),
		Existing: request.IfExists, Recall: request.Recall, Create: created, Heir: s.hasCapacity(), Date: date, KeepFence: request.KeepFence,
		Unnumbered: request.RequestId == 0, Request: requestID ^ who.mask, SharesLease: request.SharesLease,
		Capacities: request.Create.GetCapacities(),
	}}
	if request.RecallFor != 0 {
		body.GetAcquire().RecallFor = request.RecallFor ^ who.mask
	}
	return s.attaching(&route.Operation{Body: body, Home: home}, true, func(l *link, result *wire.Result, err error) {
		var response *kestrelv1.AcquireResponse
		if err = failure.OfResult(result, err, request.Key); err == nil {
			err = checkMemoryForValue(who.share, result.Grant.GetValue())
		} else if request.Renewal == 0 && created == nil && result.GetCode() == wire.Code_CANCELLED && result.AskAgain {
			err = errUndated
		}
		if err == nil {
			response = &kestrelv1.AcquireResponse{RequestId: requestID, Cursor: s.cursor(l.cell, result.Attachment, result.Newest), Fresh: result.Fresh}
			response.Epoch = max(result.Epoch, result.Grant.GetEpoch())
			if result.Grant != nil {
				response.Grant = s.askedGrant(result.Grant)
			}
			if result.Grant != nil && request.RequestId == 0 && body.Opening == s.opening.Load() {
				s.answers = append(s.answers, answer{&wire.Answered{Key: request.Key, Acquire: requestID ^ who.mask}, time.Now()})
			}
		} else if request.RequestId == 0 && failure.Of(err).Detail.Reason == kestrelv1.Failure_UNKNOWN {
			// This caller could not cancel the request itself. One that chose the ID must, because it
			// may have had the grant as an event and believe in the lease.
			cancel := cancellation(who, request.Key, requestID, date)
			cancel.GetCancel().Operation = body.Id
			s.insist(cancel, home)
		}
		s.after = append(s.after, func() { finish(&kestrelv1.OperationResult{Acquire: response}, err) })
	}), nil
}

// askedGrant is a grant in the answer to its acquire. The certificate of that call covers the key,
// whatever prefixes another connection has given the session since, and the caller will use the value.
func (s *session) askedGrant(grant *wire.Grant) *kestrelv1.Grant {
	public := s.grant(grant)
	public.Value, public.Version, public.Recalled, public.RequestId = grant.Value, grant.Version, grant.Recalled, grant.Acquire^s.who.mask
	public.Aliases = grant.Aliases
	return public
}

func checkAcquire(request *kestrelv1.AcquireRequest) error {
	several := len(request.Create.GetMates()) > 0
	switch {
	case (request.Queue || several) && request.RequestId == 0:
		// Its grant can come as an event, after which the node may no longer cancel it.
		return failure.Invalid("an acquire that may queue, or that creates several records, needs a request ID")
	case request.Create != nil && (request.Queue || request.IfExists || request.Recall):
		return failure.Invalid("an acquire that creates a record cannot also queue for, recall or require one")
	case request.KeepFence != 0 && (request.Create != nil || request.Queue || request.Bundle != ""):
		return failure.Invalid("an acquire that keeps a lease cannot also create, queue for or label the record")
	case request.RecallFor != 0 && (request.Create != nil || request.Queue || request.Bundle != "" || request.KeepFence != 0):
		return failure.Invalid("an acquire that recalls for another cannot also create, queue for, label or keep the record")
	case request.SharesLease && !request.Recall:
		return failure.Invalid("only a recall can share the lease of another acquire")
	case several && request.Bundle == "":
		return failure.Invalid("records that are created together need a bundle")
	case request.Recall && (!request.Queue || request.Bundle != ""):
		return failure.Invalid("a recall waits in the queue, and takes the record with the bundle that it has")
	}
	return failure.OfInput(limits.Name("bundle", request.Bundle))
}

// checkReservation refuses capacities that say nothing of the record that is to be created.
func (g *Server) checkReservation(request *kestrelv1.AcquireRequest) error {
	capacities := request.Create.GetCapacities()
	if len(capacities) == 0 {
		return nil
	}
	_, amounts := reservation.Of(request.Key)
	if amounts == nil || len(request.Create.Mates) > 0 {
		return failure.Invalid("capacities are for one record with a key like HOME/reserved/HOST/NONCE,cores=2")
	}
	for name := range amounts {
		if capacity, given := capacities[name]; !given || math.IsNaN(capacity) {
			return failure.Invalid("the reservation has an amount of %q, but no capacity", name)
		}
	}
	if len(capacities) > len(amounts) {
		return failure.Invalid("the reservation has a capacity of something that its key has no amount of")
	}
	return g.needsFormat8("a reservation with capacities")
}

// creation lists the records that an acquire is to create, which are held to the limits of a batch.
func (g *Server) creation(who caller, request *kestrelv1.AcquireRequest) (records []*wire.Mutation, err error) {
	if request.Create == nil {
		return nil, nil
	}
	batch := &kestrelv1.BatchRequest{Mutations: []*kestrelv1.Mutation{{Key: request.Key, Value: request.Create.Value, Expiry: request.Create.Expiry, Aliases: request.Create.Aliases}}}
	for _, mate := range request.Create.Mates {
		batch.Mutations = append(batch.Mutations, &kestrelv1.Mutation{Key: mate.Key, Value: mate.Value, Aliases: mate.Aliases})
	}
	for _, m := range batch.Mutations {
		records = append(records, &wire.Mutation{Key: m.Key, Value: m.Value, Expiry: apiwire.Expiry(request.Create.Expiry), Aliases: apiwire.AliasChange(m.Aliases)})
	}
	_, err = g.checkBatch(who, batch)
	return records, err
}

func cancellation(who caller, key string, requestID, date uint64) *wire.Operation {
	body := who.operation()
	body.Kind = &wire.Operation_Cancel{Cancel: &wire.Cancel{Key: key, Acquire: requestID ^ who.mask, Date: date}}
	return body
}

func (g *Server) cancel(who caller, request *kestrelv1.CancelRequest, finish finisher) (*route.Operation, error) {
	home, err := who.homeToLeave(request.GetKey())
	if err != nil {
		return nil, err
	}
	if who.session == 0 || request.RequestId == 0 {
		return nil, failure.Invalid("a cancel needs the acquire's session and request ID")
	}
	body := cancellation(who, request.Key, request.RequestId, request.Renewal)
	if s, err := g.session(who); err == nil {
		body.GetCancel().Date = cmp.Or(request.Renewal, s.renewal.Load())
		body.GetCancel().Operation = who.operationID(request.RequestId, s.opening.Load())
	} else if err := who.MayUseKey(request.Key); err != nil {
		// Only an open session can have asked under wider prefixes.
		return nil, err
	}
	return simple(body, home, request.Key, finish), nil
}

func (s *session) hasCapacity() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.capacity > 0
}
